//! Gives a stopped test reach a history, for `scripts/bench-history`.
//!
//! `backdate CHARTER ARCHIVE NODES` does what only a thief of every disk in `NODES` could. With the
//! stations' shares it signs every epoch from the archive's newest to now, and every page. With the
//! witnesses' identities it settles the last page in their log, which would otherwise start on the first.

use std::path::{Path, PathBuf};
use std::{env, thread};

use anyhow::{Context, Result, bail};
use basin_adversary::sim::Loot;
use basin_archive::{Archive, now_ms};
use basin_node::keys::load_identity;
use basin_node::{CharterFile, Store};
use basin_protocol::Action;
use basin_protocol::consensus::{Phase, Settled, Span, Vote};
use basin_protocol::keys::Vault;
use basin_protocol::log::{Deed, Entry, Log, Output, Post, Record};
use basin_protocol::roster::Rosters;
use basin_protocol::statement::{Signatures, Statement};
use basin_reading::{
    Epoch, Grade, Member, Outcome, Page, Reading, Score, Scorecard, Signature, SignedPage,
};
use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use sha2::Sha512;

const THREADS: usize = 4;
const BATCH_EPOCHS: usize = 10_000;

struct Thief {
    rosters: Rosters,
    archive: Archive,
    nodes: PathBuf,
}

type Signer<'a> = &'a (dyn Fn(&[u8]) -> Signature + Sync);

fn main() -> Result<()> {
    let arguments: Vec<PathBuf> = env::args().skip(1).map(PathBuf::from).collect();
    let [charter, archive, nodes] = &arguments[..] else {
        bail!("usage: backdate CHARTER ARCHIVE NODES");
    };
    let rosters = CharterFile::load_rosters(charter)?;
    let archive = Archive::open(archive, rosters.charter().reach, rosters.schedule())?;
    let thief = Thief { rosters, archive, nodes: nodes.clone() };
    let secret = thief.steal_key()?;
    let public = VerifyingKey::from(&secret);
    let sign =
        |text: &[u8]| Signature::from_bytes(&raw_sign::<Sha512>(&secret, text, &public).to_bytes());

    let witness = &thief.rosters.newest().witnesses[0];
    let (mut store, saved) = Store::open(&thief.state_of(witness))?;
    let mut log = Log::new(witness.key, true, None, &saved, now_ms());
    let first_epoch = log.state().founding.context("the reach has no key")?.first_epoch;
    let end = thief.sign_readings(&sign)?;
    let last_page = thief.sign_pages(&sign, first_epoch, end)?;
    let head = Post::Head(Box::new(thief.settle(&log, last_page)?));
    for output in log.post(now_ms(), &thief.rosters, head) {
        if let Output::Save(Action::Put(label, value)) = output {
            store.put(&label, &value)?;
        }
    }
    println!(
        "signed {} epochs, in {} pages",
        end - first_epoch,
        (end - first_epoch) / Page::EPOCHS
    );
    store.close()
}

impl Thief {
    fn state_of(&self, member: &Member) -> PathBuf {
        self.home_of(member, format!("data/{}/state", self.archive.reach()))
    }

    fn home_of(&self, member: &Member, file: impl AsRef<Path>) -> PathBuf {
        self.nodes.join(&member.name).join(file)
    }

    fn steal_key(&self) -> Result<ExpandedSecretKey> {
        let mut loot = Loot::default();
        for station in &self.rosters.newest().stations {
            let (_, saved) = Store::open(&self.state_of(station))?;
            Vault::open(&saved).shares().for_each(|held| loot.take(&held.sharing, &held.share));
        }
        Ok(ExpandedSecretKey {
            scalar: loot.key().context("too few shares")?,
            hash_prefix: [0; 32],
        })
    }

    fn reading(&self, epoch: Epoch, level_mm: i32) -> Reading {
        Reading::new(self.archive.reach(), self.archive.schedule(), epoch, level_mm)
    }

    /// Returns the epoch after the last.
    fn sign_readings(&self, sign: Signer) -> Result<Epoch> {
        let first = self.archive.newest(0..=Epoch::MAX).context("the archive is empty")? + 1;
        let end = self.archive.open_epoch();
        let signed = |&epoch: &Epoch| {
            let level_mm = 3000 + (epoch % 500) as i32;
            let signature = sign(self.reading(epoch, level_mm).message().as_bytes());
            (epoch, Outcome::Signed { level_mm, signature })
        };
        let fill = |epochs: &[Epoch]| {
            let mut batches = epochs.chunks(BATCH_EPOCHS);
            batches.try_for_each(|it| {
                self.archive.record(&Vec::from_iter(it.iter().map(signed))).map(drop)
            })
        };
        let epochs = Vec::from_iter(first..end);
        thread::scope(|scope| {
            let parts = epochs.chunks(epochs.len().div_ceil(THREADS).max(1));
            let workers: Vec<_> = parts.map(|part| scope.spawn(|| fill(part))).collect();
            workers.into_iter().try_for_each(|it| it.join().expect("signing does not panic"))
        })?;
        Ok(end)
    }

    /// Returns the last.
    fn sign_pages(&self, sign: Signer, first: Epoch, end: Epoch) -> Result<Page> {
        let grade =
            |it: &Member| Grade { name: it.name.clone(), key: it.key, score: Score::default() };
        let stations: Vec<_> = self.rosters.newest().stations.iter().map(|it| grade(it)).collect();
        let mut last: Option<Page> = None;
        for first_epoch in (first..=end - Page::EPOCHS).step_by(Page::EPOCHS as usize) {
            let last_epoch = first_epoch + Page::EPOCHS - 1;
            let (mut missed, mut readings) = (Vec::new(), Vec::new());
            for (epoch, outcome) in
                (first_epoch..).zip(self.archive.outcomes(first_epoch..=last_epoch))
            {
                match outcome.context("the archive has a gap")?.level_mm() {
                    Some(level_mm) => readings.push(self.reading(epoch, level_mm)),
                    None => missed.push(epoch),
                }
            }
            let page = Page {
                reach: self.archive.reach(),
                first_epoch,
                last_epoch,
                previous: last.map_or([0; 32], |before| before.digest()),
                missed,
                undecided: Vec::new(),
                readings: Page::hash_readings(readings),
                scorecard: Scorecard { opinions: 0, stations: stations.clone() },
            };
            let signed = SignedPage { signature: sign(page.message().as_bytes()), page };
            self.archive.record_page(&signed)?;
            last = Some(signed.page);
        }
        last.context("the history is shorter than a page")
    }

    fn settle(&self, log: &Log, page: Page) -> Result<Settled<Record>> {
        let (roster, slot) = (self.rosters.newest(), log.next_slot());
        let (generation, deed) = (roster.generation, Deed::Page(Box::new(page), Vec::new()));
        let entry = Entry { slot, generation, time_ms: now_ms(), deed };
        let value =
            Record { state: log.state().clone().after(&entry, roster, &self.rosters), entry };
        let (span, votes) = (Span::one(slot), Signatures::default());
        let mut settled = Settled { span, round: now_ms(), generation, value, votes };
        let vote = Vote(Phase::Precommit, settled.ballot());
        for (seat, witness) in (0..).zip(&roster.witnesses) {
            let identity = load_identity(&self.home_of(witness, "identity.key"))?;
            settled.votes.0.insert(seat, vote.sign(roster.scope, &identity));
        }
        Ok(settled)
    }
}
