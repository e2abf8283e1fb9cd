//! Stand-ins for stations and witnesses: real archives and servers, filled by hand.

use std::net::TcpListener;
use std::time::Duration;

use axum::Router;
use basin_archive::wire::{OutcomeJson, Verdict};
use basin_archive::{Archive, Limits, Server, Status, listen, now_ms};
use basin_reading::{
    Epoch, GroupKey, Member, NodeKey, Outcome, ReachId, Reading, Roster, Schedule, Scorecard,
    Signature, SignedRoster, SignedScorecard,
};
use basin_relay::client::{Client, Events};
use basin_relay::{Config, ReachConfig, Relay};
use ed25519_dalek::{Signer, SigningKey};
use tempfile::TempDir;
use tokio::task::JoinHandle;

pub const REACH: ReachId = ReachId(7);
pub const PATIENCE: Duration = Duration::from_secs(30);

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

fn sign(key: &SigningKey, message: &[u8]) -> Signature {
    Signature::from_bytes(&key.sign(message).to_bytes())
}

/// Signs as a reach's stations would together.
pub struct Group {
    secret: SigningKey,
    pub schedule: Schedule,
}

impl Group {
    /// The present epoch has just begun, and outlasts any test.
    pub fn unhurried() -> Self {
        let period_ms = 3_600_000;
        Self::on(Schedule { period_ms, phase_ms: (now_ms() - 2000) % period_ms })
    }

    pub fn on(schedule: Schedule) -> Self {
        Self { secret: SigningKey::from_bytes(&[200; 32]), schedule }
    }

    pub fn impostor(&self) -> Self {
        Self { secret: SigningKey::from_bytes(&[201; 32]), schedule: self.schedule }
    }

    pub fn key(&self) -> GroupKey {
        GroupKey::from_bytes(self.secret.verifying_key().as_bytes()).unwrap()
    }

    pub fn now(&self) -> Epoch {
        self.schedule.epoch_at(now_ms())
    }

    pub fn reading(&self, epoch: Epoch) -> (Epoch, Outcome) {
        self.reading_of(epoch, (epoch % 5000) as i32)
    }

    pub fn reading_of(&self, epoch: Epoch, level_mm: i32) -> (Epoch, Outcome) {
        let message = Reading::new(REACH, self.schedule, epoch, level_mm).message();
        (epoch, Outcome::Signed { level_mm, signature: sign(&self.secret, message.as_bytes()) })
    }

    pub fn readings(&self, epochs: impl Iterator<Item = Epoch>) -> Vec<(Epoch, Outcome)> {
        epochs.map(|epoch| self.reading(epoch)).collect()
    }

    pub fn verdict(&self, epoch: Epoch) -> Verdict {
        OutcomeJson::new(REACH, self.schedule, epoch, Some(self.reading(epoch).1)).verdict
    }

    pub fn scorecard(&self, epoch: Epoch) -> SignedScorecard {
        let scorecard = Scorecard { reach: REACH, epoch, stations: Vec::new() };
        SignedScorecard { signature: sign(&self.secret, scorecard.message().as_bytes()), scorecard }
    }

    pub fn sign_roster(&self, roster: Roster) -> SignedRoster {
        SignedRoster { signature: sign(&self.secret, roster.message().as_bytes()), roster }
    }
}

pub fn first_roster(first_epoch: Epoch, stations: &[Node], witnesses: &[Node]) -> Roster {
    let [stations, witnesses] =
        [stations, witnesses].map(|nodes| nodes.iter().map(|node| node.member.clone()).collect());
    let (generation, from_epoch, sharing_digest) = (1, first_epoch, [0; 32]);
    Roster {
        reach: REACH,
        generation,
        first_epoch,
        from_epoch,
        stations,
        witnesses,
        sharing_digest,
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
    pub identity: SigningKey,
    listener: TcpListener,
    task: Option<Task>,
    _dir: TempDir,
}

impl Node {
    pub fn new(number: u8, schedule: Schedule) -> Self {
        let (dir, identity) = (TempDir::new().unwrap(), SigningKey::from_bytes(&[number; 32]));
        let listener = listen("127.0.0.1:0").unwrap();
        let http = listener.local_addr().unwrap().to_string();
        let key = NodeKey(identity.verifying_key().to_bytes());
        let member = Member { name: format!("n{number}"), key, peer: http.clone(), http };
        let archive = Archive::open(dir.path(), REACH, schedule).unwrap();
        Self { member, archive, identity, listener, task: None, _dir: dir }
    }

    pub fn serve(&mut self) {
        self.serve_with(Limits::node(1), |server| server);
    }

    pub fn serve_with(&mut self, limits: Limits, adapt: impl FnOnce(Server) -> Server) {
        let (identity, listener) = (self.identity.clone(), self.listener.try_clone().unwrap());
        let server =
            Server::new([self.archive.clone()], limits).signer(move |m| sign(&identity, m));
        let server = adapt(server);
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

    pub fn close(&self, epochs: std::ops::RangeInclusive<Epoch>) {
        self.archive.publish_status(Status { closed: vec![epochs], ..Status::default() });
    }
}

/// A full reach, none of it serving yet, and a relay's configuration for it.
pub struct Rig {
    pub group: Group,
    pub roster: Roster,
    pub stations: Vec<Node>,
    pub witnesses: Vec<Node>,
    pub config: Config,
    _dir: TempDir,
}

impl Rig {
    pub fn new(group: Group, past_epochs: u64) -> Self {
        let stations: Vec<_> = (1..=30).map(|number| Node::new(number, group.schedule)).collect();
        let witnesses: Vec<_> = (101..=104).map(|n| Node::new(n, group.schedule)).collect();
        let roster = first_roster(group.now() - past_epochs, &stations, &witnesses);
        let dir = TempDir::new().unwrap();
        let reach = ReachConfig {
            reach: REACH,
            period_ms: group.schedule.period_ms,
            phase_ms: group.schedule.phase_ms,
            contacts: Vec::new(),
            founders: roster.stations.iter().cloned().map(Into::into).collect(),
            witnesses: roster.witnesses.iter().cloned().map(Into::into).collect(),
        };
        let config = Config {
            name: "relay1".into(),
            http: "127.0.0.1:0".into(),
            listen: None,
            data_dir: dir.path().join("data"),
            pin_dir: dir.path().join("pins"),
            residents: None,
            pid_file: dir.path().join("pid"),
            reaches: vec![reach],
        };
        Self { group, roster, stations, witnesses, config, _dir: dir }
    }

    /// Starts these stations and witnesses, with the true key and roster.
    pub fn start(&mut self, stations: std::ops::Range<usize>, witnesses: std::ops::Range<usize>) {
        let signed = self.group.sign_roster(self.roster.clone());
        for node in self.stations[stations].iter_mut().chain(&mut self.witnesses[witnesses]) {
            node.archive.publish_roster(self.group.key(), signed.clone());
            node.serve();
        }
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

    pub async fn until_holding(&self, (epoch, outcome): (Epoch, Outcome)) {
        eventually("an outcome arrives", async || self.archive.outcome(epoch).is_some()).await;
        assert_eq!(self.archive.outcome(epoch), Some(outcome));
    }

    pub async fn until_generation(&self, generation: u64) {
        let newest = || self.archive.keyed().map(|keyed| keyed.newest().roster.generation);
        eventually("a roster arrives", async || newest() == Some(generation)).await;
    }
}
