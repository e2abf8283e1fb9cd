//! Stand-ins for stations and witnesses: real archives and servers, filled by hand.

use std::convert::Infallible;
use std::net::TcpListener;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use basin_api::client::{Client, Events};
use basin_api::wire::{OutcomeJson, Verdict};
use basin_archive::{Archive, Keyed, Status, now_ms};
use basin_node::CharterFile;
use basin_protocol::Identity;
use basin_protocol::orders::rehearsal::enact;
use basin_protocol::roster::{Amendment, Change, KnownRoster, Rosters};
use basin_protocol::statement::encode;
use basin_protocol::voucher::voucher_of;
use basin_reading::{
    Epoch, Grade, GroupKey, Member, NodeKey, Outcome, Page, ReachId, Reading, Roster, Schedule,
    Score, Scorecard, Settings, SignedPage, SignedVoucher,
};
use basin_relay::{Config, Relay};
use basin_server::{Limits, Server, listen};
use bytes::Bytes;
use futures_util::stream::{self, StreamExt};
use tempfile::TempDir;
use tokio::task::JoinHandle;

use crate::panel::{Panel, Word};
use crate::proofs;

pub const REACH: ReachId = ReachId(7);
pub const PATIENCE: Duration = Duration::from_secs(30);
pub const AUTHORITY: u8 = 250;

pub fn client() -> Client {
    Client::new(PATIENCE)
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, wait).await.unwrap_or_else(|_| panic!("never happened: {what}"));
}

pub async fn next(events: &mut Events) -> (Epoch, Verdict) {
    let event = events.next(PATIENCE).await.unwrap();
    let outcome: OutcomeJson = event.json().unwrap();
    assert_eq!(event.id, outcome.epoch.to_string());
    (outcome.epoch, outcome.verdict)
}

pub fn identity(number: u8) -> Identity {
    Identity::from_seed(&[number; 32].into())
}

/// Sends the same bytes over and over, and then nothing.
pub fn babbler(text: &'static str, times: usize) -> Router {
    Router::new().fallback(async move || {
        let chunks = stream::repeat(Ok::<_, Infallible>(Bytes::from(text.repeat(100))));
        Body::from_stream(chunks.take(times).chain(stream::pending()))
    })
}

/// Signs as a reach's stations would together.
pub struct Group {
    secret: Identity,
    pub reach: ReachId,
    pub schedule: Schedule,
}

/// Outcomes in order, and the pages that close them.
pub struct History {
    pub outcomes: Vec<(Epoch, Outcome)>,
    pub pages: Vec<SignedPage>,
}

impl Group {
    /// The present epoch has just begun, and outlasts any test.
    pub fn unhurried() -> Self {
        let period_ms = 3_600_000;
        Self::on(Schedule { period_ms, phase_ms: (now_ms() - 2000) % period_ms })
    }

    pub fn on(schedule: Schedule) -> Self {
        Self { secret: identity(200), reach: REACH, schedule }
    }

    pub fn impostor(&self) -> Self {
        Self { secret: identity(201), ..Self::on(self.schedule) }
    }

    /// Another reach, even under the same key.
    pub fn neighbour(&self) -> Self {
        Self { reach: ReachId(8), ..Self::on(self.schedule) }
    }

    pub fn key(&self) -> GroupKey {
        GroupKey::from_bytes(&self.secret.key().0).unwrap()
    }

    pub fn now(&self) -> Epoch {
        self.schedule.epoch_at(now_ms())
    }

    pub fn reading(&self, epoch: Epoch) -> (Epoch, Outcome) {
        self.reading_of(epoch, (epoch % 5000) as i32)
    }

    pub fn reading_of(&self, epoch: Epoch, level_mm: i32) -> (Epoch, Outcome) {
        let message = Reading::new(self.reach, self.schedule, epoch, level_mm).message();
        (epoch, Outcome::Signed { level_mm, signature: self.secret.sign(message.as_bytes()) })
    }

    pub fn readings(&self, epochs: impl Iterator<Item = Epoch>) -> Vec<(Epoch, Outcome)> {
        epochs.map(|epoch| self.reading(epoch)).collect()
    }

    pub fn json(&self, (epoch, outcome): (Epoch, Outcome)) -> OutcomeJson {
        OutcomeJson::new(self.reach, self.schedule, epoch, Some(outcome))
    }

    pub fn verdict(&self, epoch: Epoch) -> Verdict {
        self.json(self.reading(epoch)).verdict
    }

    pub fn sign_page(&self, page: Page) -> SignedPage {
        SignedPage { signature: self.secret.sign(page.message().as_bytes()), page }
    }

    pub fn vouch_for(&self, roster: &KnownRoster) -> Arc<SignedVoucher> {
        let voucher = voucher_of(roster);
        Arc::new(SignedVoucher {
            signature: self.secret.sign(voucher.message().as_bytes()),
            voucher,
        })
    }

    /// From the reach's first epoch on, with every page that is due.
    pub fn history(&self, epochs: Range<Epoch>, missed: &[Epoch]) -> History {
        let outcome =
            |it| if missed.contains(&it) { (it, Outcome::Missed) } else { self.reading(it) };
        let (outcomes, mut pages): (Vec<_>, Vec<SignedPage>) =
            (epochs.map(outcome).collect(), vec![]);
        for closed in outcomes.chunks_exact(Page::EPOCHS as usize) {
            let signed = closed.iter().filter_map(|&it| self.json(it).signed_reading());
            let score = Score { off_mm: 300, ..Score::default() };
            let stations = vec![Grade { name: "n1".into(), key: NodeKey([1; 32]), score }];
            pages.push(self.sign_page(Page {
                reach: self.reach,
                first_epoch: closed[0].0,
                last_epoch: closed[closed.len() - 1].0,
                previous: pages.last().map_or([0; 32], |before| before.page.digest()),
                missed: closed.iter().map(|it| it.0).filter(|it| missed.contains(it)).collect(),
                undecided: Vec::new(),
                readings: Page::hash_readings(signed.map(|signed| signed.reading)),
                scorecard: Scorecard { opinions: 16, stations },
            }));
        }
        History { outcomes, pages }
    }
}

/// Stops its task when dropped.
pub struct Task(JoinHandle<()>);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Until it is told to serve, it accepts connections and never answers.
pub struct Node {
    pub member: Member,
    pub archive: Archive,
    pub identity: Identity,
    listener: TcpListener,
    task: Option<Task>,
    _dir: TempDir,
}

impl Node {
    pub fn new(number: u8, schedule: Schedule) -> Self {
        let (dir, identity) = (TempDir::new().unwrap(), identity(number));
        let listener = listen("127.0.0.1:0").unwrap();
        let (http, key) = (listener.local_addr().unwrap().to_string(), identity.key());
        let member = Member { name: format!("n{number}"), key, peer: http.clone(), http };
        let archive = Archive::open(dir.path(), REACH, schedule).unwrap();
        Self { member, archive, identity, listener, task: None, _dir: dir }
    }

    /// Serving, with a key that nothing proves.
    pub fn keyed(number: u8, group: &Group, first_epoch: Epoch) -> Self {
        let (mut node, proof) = (Self::new(number, group.schedule), "proof".into());
        node.archive.publish_key(Keyed { key: group.key(), first_epoch, proof });
        node.serve();
        node
    }

    /// Gives it a charter whose four witnesses answer, at first with right clocks and no votes.
    pub fn meet_witnesses(&self) -> Panel {
        self.learn(&Rig::new(Group::on(self.archive.schedule()), 0).rosters);
        let panel = Panel::default();
        panel.say([Word::default(); 4]);
        panel.attend(&self.archive);
        panel
    }

    pub fn serve(&mut self) {
        self.serve_with(Limits::node(1), |server| server);
    }

    pub fn serve_with(&mut self, limits: Limits, adapt: impl FnOnce(Server) -> Server) {
        let listener = self.listener.try_clone().unwrap();
        let server = adapt(Server::new([self.archive.clone()], limits));
        self.task = Some(Task(tokio::spawn(async { server.serve(listener).await.unwrap() })));
    }

    /// Answers every request with this router instead of the API.
    pub fn serve_instead(&mut self, router: Router) {
        self.listener.set_nonblocking(true).unwrap();
        let listener = tokio::net::TcpListener::from_std(self.listener.try_clone().unwrap());
        let serve = async { axum::serve(listener.unwrap(), router).await.unwrap() };
        self.task = Some(Task(tokio::spawn(serve)));
    }

    pub fn fall_silent(&mut self) {
        self.task = None;
    }

    pub fn record(&self, outcomes: &[(Epoch, Outcome)]) {
        self.archive.record(outcomes).unwrap();
    }

    /// As its owner says once it has heard from the others.
    pub fn catch_up(&self) {
        self.archive.publish_status(Status { caught_up: true, ..Status::default() });
    }

    pub fn hold(&self, history: &History) {
        self.record(&history.outcomes);
        history.pages.iter().for_each(|signed| self.archive.record_page(signed).unwrap());
    }

    /// As a witness does: the proof first.
    pub fn miss(&self, epochs: std::ops::RangeInclusive<Epoch>, proof: Bytes) {
        self.archive.record_missed(vec![(epochs.clone(), proof)]).unwrap();
        self.record(&epochs.map(|epoch| (epoch, Outcome::Missed)).collect::<Vec<_>>());
    }

    pub fn learn(&self, rosters: &Rosters) {
        for known in rosters.since(0) {
            let amendment = known.amendment.as_ref().map(|it| encode(it).into());
            self.archive.publish_roster(known.shared(), amendment);
        }
    }
}

/// A reach, none of it serving yet, and a relay's configuration for it.
pub struct Rig {
    pub group: Group,
    pub first_epoch: Epoch,
    pub rosters: Rosters,
    /// Those who do a witness's work.
    pub witnesses: Vec<Node>,
    pub config: Config,
    _dir: TempDir,
}

impl Rig {
    /// Four witnesses, and 30 stations that nobody can reach.
    pub fn new(group: Group, past_epochs: u64) -> Self {
        Self::of(group, past_epochs, 4)
    }

    pub fn of(group: Group, past_epochs: u64, witnesses: u8) -> Self {
        let hidden = |number| {
            let (name, key) = (format!("n{number}"), identity(number).key());
            Arc::new(Member { name, key, peer: "-".into(), http: "-".into() })
        };
        let stations = (1..=30).map(hidden).collect();
        let nodes: Vec<_> = (1..=witnesses).map(|it| Node::new(100 + it, group.schedule)).collect();
        let witnesses = nodes.iter().map(|node| Arc::new(node.member.clone())).collect();
        let authority = identity(AUTHORITY).key();
        let charter = Roster {
            reach: REACH,
            schedule: group.schedule,
            generation: 0,
            previous: [0; 32],
            from_epoch: 0,
            settings: Settings { delta_ms: 10, tolerance_mm: Some(0), authority },
            stations,
            witnesses,
            annex: Default::default(),
        };
        let dir = TempDir::new().unwrap();
        let config = Config {
            name: "relay1".into(),
            http: "127.0.0.1:0".into(),
            listen: None,
            data_dir: dir.path().join("data"),
            pin_dir: dir.path().join("pins"),
            residents: None,
            report_days: None,
            flood_report_days: None,
            memory_mib: None,
            peers: Vec::new(),
            pid_file: dir.path().join("pid"),
            charters: vec![dir.path().join("r07.toml")],
        };
        CharterFile::save(&charter, &config.charters[0]).unwrap();
        let (first_epoch, rosters) = (group.now() - past_epochs, Rosters::new(charter, 0));
        Self { group, first_epoch, rosters, witnesses: nodes, config, _dir: dir }
    }

    /// The witnesses enact the next roster. Nobody is told.
    pub fn amend(&mut self, from_epoch: Epoch, change: Change) -> Amendment {
        let authority = identity(AUTHORITY);
        let newest = self.rosters.newest();
        let amendment = enact(newest, from_epoch, change, &authority, self.quorum(newest));
        self.rosters.add(amendment.as_ref().unwrap(), 0).unwrap();
        amendment.unwrap()
    }

    /// The first few of a roster's witnesses.
    pub fn signers(&self, roster: &KnownRoster, count: usize) -> Vec<&Identity> {
        let identities = self.witnesses.iter().map(|witness| &witness.identity);
        identities.filter(|it| roster.witness_seat(&it.key()).is_some()).take(count).collect()
    }

    fn quorum(&self, roster: &KnownRoster) -> Vec<&Identity> {
        self.signers(roster, roster.witness_quorum().settling())
    }

    pub fn proof_of_missed(&self, epochs: std::ops::RangeInclusive<Epoch>) -> Bytes {
        let roster = self.rosters.at(*epochs.start());
        proofs::missed(roster, epochs, &self.quorum(roster))
    }

    /// Starts these witnesses, with the true rosters and key.
    pub fn start(&mut self, witnesses: Range<usize>) {
        self.start_unheard(witnesses.clone());
        self.witnesses[witnesses].iter().for_each(Node::catch_up);
    }

    /// The same, but they have yet to hear from the others.
    pub fn start_unheard(&mut self, witnesses: Range<usize>) {
        let (key, first_epoch, roster) =
            (self.group.key(), self.first_epoch, self.rosters.newest());
        let proof = proofs::key(roster, key, first_epoch, &self.quorum(roster));
        for node in &mut self.witnesses[witnesses] {
            node.learn(&self.rosters);
            node.archive.publish_key(Keyed { key, first_epoch, proof: proof.clone() });
            node.serve();
        }
    }

    /// This witness passes on the others' true answers about the present, though they serve nothing.
    pub fn hear_the_others(&self, witness: usize) -> Panel {
        let panel = Panel::default();
        panel.say([Word::default(); 16]);
        panel.attend(&self.witnesses[witness].archive);
        panel
    }

    pub fn relay(&self) -> RunningRelay {
        let relay = Relay::open(&self.config).unwrap();
        let (http, archive) = (relay.address().unwrap().to_string(), relay.archives().remove(0));
        let task = Task(tokio::spawn(async { relay.serve().await.unwrap() }));
        RunningRelay { http, archive, _task: task }
    }
}

pub struct RunningRelay {
    pub http: String,
    pub archive: Archive,
    _task: Task,
}

impl RunningRelay {
    pub async fn is_healthy(&self) -> bool {
        client().get(&self.http, "/healthz").await.unwrap().status == 200
    }

    pub fn metric(&self, name: &str) -> u64 {
        self.archive.status().metrics.get(name).copied().unwrap_or(0)
    }

    pub async fn until_keyed(&self) {
        eventually("the key arrives", async || self.archive.keyed().is_some()).await;
    }

    pub async fn until_holding(&self, (epoch, outcome): (Epoch, Outcome)) {
        eventually("an outcome arrives", async || self.archive.outcome(epoch).is_some()).await;
        assert_eq!(self.archive.outcome(epoch), Some(outcome));
    }

    pub async fn until_holding_all(&self, History { outcomes, pages }: &History) {
        for &outcome in outcomes {
            self.until_holding(outcome).await;
        }
        for signed in pages {
            let held = || self.archive.page(signed.page.first_epoch);
            eventually("a page arrives", async || held().is_some()).await;
            assert_eq!(held().as_ref(), Some(signed));
        }
    }

    pub async fn until_generation(&self, generation: u64) {
        let newest = || self.archive.roster_at(Epoch::MAX).unwrap().generation;
        eventually("a roster arrives", async || newest() == generation).await;
    }
}
