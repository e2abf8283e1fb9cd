//! Stands in for four witnesses and all their stations, so that one machine can give a relay a nation's work.
//!
//! `mock_witnesses DIR REACHES HTTP` writes `DIR/relay.toml` for a relay at that address, prints `ready`,
//! and then serves each reach's 30 reports and its reading at every tick. The relay starts with two days
//! of the first two reaches. Every river has just crossed its flood stage again and again, so the feed is full.
#![allow(clippy::unwrap_used, dead_code)]

#[path = "../tests/relay/panel.rs"]
mod panel;
#[path = "../tests/relay/proofs.rs"]
mod proofs;
#[path = "../tests/relay/rig.rs"]
mod rig;

use std::fs;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use basin_archive::{Archive, Keyed, Status, now_ms};
use basin_node::CharterFile;
use basin_protocol::Identity;
use basin_protocol::roster::Rosters;
use basin_reading::{
    Epoch, Member, Page, Present, ReachId, Report, Roster, Schedule, SignedPresent, SignedReport,
};
use basin_server::{Limits, Server, listen};
use rayon::prelude::*;

use crate::rig::{Group, Rig, identity};

const PERIOD_MS: u64 = 5000;
const TWO_DAYS_EPOCHS: u64 = 480 * Page::EPOCHS;
const RESTLESS_EPOCHS: u64 = 20;
const LEVELS_MM: [i32; 2] = [1000, 6000];

static STATIONS: LazyLock<Vec<Identity>> = LazyLock::new(|| (1..=30).map(identity).collect());
static WITNESSES: LazyLock<Vec<Identity>> = LazyLock::new(|| (101..=104).map(identity).collect());

struct Reach {
    group: Group,
    rosters: Rosters,
    /// One for each witness.
    archives: Vec<Archive>,
}

#[tokio::main]
async fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [dir, count, http] = &arguments[..] else {
        panic!("usage: mock_witnesses DIR REACHES HTTP")
    };
    let (dir, count): (_, u16) = (Path::new(dir), count.parse().unwrap());
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    configure_relay(dir, count, http);

    let listeners = [(); 4].map(|()| listen("127.0.0.1:0").unwrap());
    let mut charter = Roster::clone(&Rig::new(Group::unhurried(), 0).rosters.charter().shared());
    for (witness, listener) in charter.witnesses.iter_mut().zip(&listeners) {
        let http = listener.local_addr().unwrap().to_string();
        *witness = Arc::new(Member { http, ..Member::clone(witness) });
    }
    let found = |number| {
        let phase_ms = PERIOD_MS * u64::from(number - 1) / u64::from(count);
        let schedule = Schedule { period_ms: PERIOD_MS, phase_ms };
        Reach::found(dir, Roster { reach: ReachId(number), schedule, ..charter.clone() })
    };
    let reaches: Vec<_> = (1..=count).into_par_iter().map(found).collect();
    for (seat, listener) in listeners.into_iter().enumerate() {
        let archives = reaches.iter().map(|it| it.archives[seat].clone());
        for archive in archives.clone() {
            tokio::spawn(tell_the_time(archive));
        }
        tokio::spawn(Server::new(archives, Limits::node(count.into())).serve(listener));
    }
    println!("ready");
    tokio::task::JoinSet::from_iter(reaches.into_iter().map(Reach::keep_signing)).join_all().await;
}

fn configure_relay(dir: &Path, count: u16, http: &str) {
    let paths = "data_dir = 'data'\npin_dir = 'pins'\npid_file = 'pid'\ncharters = ['charters']";
    let relay =
        format!("name = 'relay1'\nhttp = '{http}'\nresidents = 'residents.toml'\n{paths}\n");
    let mut residents =
        String::from("title = 'Mock basin'\nalerts = { sender = 'mock', status = 'Test' }\n");
    for number in 1..=count {
        residents += &format!(
            "[[reaches]]\nreach = '{}'\nname = 'Bridge {number}'\nriver = 'River {}'\n\
             stages = [{{ name = 'Flood', level_mm = 5500, severity = 'Severe' }}]\n",
            ReachId(number),
            number.div_ceil(100),
        );
    }
    fs::create_dir_all(dir.join("charters")).unwrap();
    fs::write(dir.join("relay.toml"), relay).unwrap();
    fs::write(dir.join("residents.toml"), residents).unwrap();
}

impl Reach {
    fn found(dir: &Path, charter: Roster) -> Self {
        let (reach, schedule) = (charter.reach, charter.schedule);
        CharterFile::save(&charter, &dir.join(format!("charters/{reach}.toml"))).unwrap();
        let (rosters, mut group) = (Rosters::new(charter, 0), Group::on(schedule));
        group.reach = reach;
        let restless = group.now() - RESTLESS_EPOCHS..group.now();
        let first_epoch = restless.start - if reach.0 <= 2 { TWO_DAYS_EPOCHS } else { 0 };
        let mut history = group.history(first_epoch..restless.start, &[]);
        history
            .outcomes
            .extend(restless.map(|it| group.reading_of(it, LEVELS_MM[it as usize % 2])));
        let open = |owner: String| {
            let dir = dir.join(owner).join(reach.to_string());
            let archive = Archive::open(&dir, reach, schedule).unwrap();
            archive.record(&history.outcomes).unwrap();
            history.pages.iter().for_each(|it| archive.record_page(it).unwrap());
            archive
        };
        open("data".into());
        let (key, roster) = (group.key(), rosters.newest());
        let proof = proofs::key(roster, key, first_epoch, &Vec::from_iter(&WITNESSES[..3]));
        let archives = Vec::from_iter((1..=4).map(|it| open(format!("w{it}"))));
        for archive in &archives {
            archive.publish_roster(roster.shared(), None);
            archive.publish_key(Keyed { key, first_epoch, proof: proof.clone() });
            archive.publish_voucher(group.vouch_for(roster));
            archive.publish_status(Status { caught_up: true, ..Status::default() });
        }
        Self { group, rosters, archives }
    }

    async fn keep_signing(self) {
        let level_mm = LEVELS_MM[usize::from(self.group.reach.0.is_multiple_of(10))];
        for epoch in self.archives[0].newest(0..=Epoch::MAX).unwrap() + 1.. {
            let text = Report {
                charter: self.rosters.charter().scope.0,
                epoch,
                level_mm,
                scale: Default::default(),
            }
            .message();
            let report = |by: &Identity| SignedReport {
                station: by.key(),
                level_mm,
                signature: by.sign(text.as_bytes()),
            };
            let reports = Vec::from_iter(STATIONS.iter().map(report));
            let reading = self.group.reading_of(epoch, level_mm);
            let left_ms = self.group.schedule.tick_ms(epoch).saturating_sub(now_ms());
            tokio::time::sleep(Duration::from_millis(left_ms)).await;
            for archive in &self.archives {
                archive.publish_reports(epoch, &reports);
                archive.record(&[reading]).unwrap();
            }
        }
    }
}

async fn tell_the_time(archive: Archive) {
    let mut question = archive.question();
    while question.changed().await.is_ok() {
        let Some(nonce) = *question.borrow_and_update() else { continue };
        let present =
            Present { clock_ms: now_ms(), unvoted_from: archive.open_epoch(), generation: 0 };
        for witness in &WITNESSES[..3] {
            let signature = witness.sign(present.message(archive.reach(), nonce).as_bytes());
            let answer =
                SignedPresent { witness: witness.key(), present, path: Vec::new(), signature };
            archive.record_answer(nonce, answer);
        }
    }
}
