//! One machine with its disk, and the carrying out of its actions.
//!
//! "Save, then send" is kept here. The store is synced before any later action that the outside
//! could see, and a write that fails ends the process before that action is reached.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use basin_archive::Archive;
use basin_protocol::machine::Severity;
use basin_protocol::{Action, Event, Ledger, Machine, Status};
use basin_reading::{Epoch, Outcome};
use tracing::{error, info, warn};

use crate::mail::Post;
use crate::network::Network;
use crate::sensor::{Reply, Sample, Sensor};
use crate::store::Store;
use crate::{clock, keys};

/// How stale the status may be when nothing has been saved.
const STATUS_INTERVAL: Duration = Duration::from_millis(250);

pub type Ruling = Result<(), String>;

pub struct Reach {
    machine: Box<dyn Machine>,
    store: Store,
    archive: Archive,
    pin_path: PathBuf,
    gauge: Option<Gauge>,
    wake_at_ms: u64,
    status: Freshness,
    published_at: Instant,
}

pub struct Gauge {
    pub sensor: Box<dyn Sensor>,
    pub samples: Post<Sample>,
}

/// How the published status compares with the machine's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Freshness {
    Current,
    MayDiffer,
    /// Relays learn of a witness's closings from its status, so this cannot wait.
    Outdated,
}

impl Reach {
    pub fn new(
        machine: Box<dyn Machine>,
        store: Store,
        archive: Archive,
        pin_path: PathBuf,
        gauge: Option<Gauge>,
    ) -> Self {
        let (status, published_at) = (Freshness::Outdated, Instant::now());
        Self { machine, store, archive, pin_path, gauge, wake_at_ms: 0, status, published_at }
    }

    pub fn archive(&self) -> Archive {
        self.archive.clone()
    }

    pub fn wake_at_ms(&self) -> u64 {
        self.wake_at_ms
    }

    /// Hands the machine an event, and does all that it asks.
    pub fn handle(&mut self, event: Event, network: &mut Network) -> Result<Option<Ruling>> {
        let (now_ms, is_wake) = (clock::now_ms(), matches!(event, Event::Wake));
        self.machine.stir(&*keys::random_seed()?);
        let actions = self.machine.handle(now_ms, event, &ArchiveLedger(&self.archive));
        // A machine that keeps asking for a time gone by must not spin the processor.
        self.wake_at_ms = self.machine.wake_at_ms().max(if is_wake { now_ms + 1 } else { 0 });
        self.status = self.status.max(Freshness::MayDiffer);
        let mut ruling = None;
        let has_acted = !actions.is_empty();
        for action in actions {
            ruling = self.act(action, network)?.or(ruling);
        }
        self.sync(network)?;
        if has_acted {
            network.flush();
        }
        Ok(ruling)
    }

    fn act(&mut self, action: Action, network: &mut Network) -> Result<Option<Ruling>> {
        if !matches!(action, Action::Put(..) | Action::Erase(_) | Action::Notice(..)) {
            self.sync(network)?;
        }
        let reach = self.archive.reach();
        match action {
            Action::Sample(epoch) => self.sample(epoch),
            Action::Send { to, bytes, lane } => {
                network.transport.send(reach, &to, &bytes, lane, Instant::now());
            }
            Action::Put(label, value) => self.store.put(&label, &value)?,
            Action::Erase(label) => self.store.erase(&label)?,
            Action::Record(outcomes) => self.record(&outcomes, network)?,
            Action::Pin(key) => keys::save_pin(&self.pin_path, &key)?,
            Action::Roster(key, roster) => self.archive.publish_roster(key, *roster),
            Action::Scorecard(signed) => self.archive.publish_scorecard(*signed),
            Action::Peers(peers) => {
                network.transport.set_peers(reach, &peers, Instant::now());
                network.look_up_soon();
            }
            Action::Ration(peer) => network.transport.ration(peer, Instant::now()),
            Action::Ruling(ruling) => return Ok(Some(ruling)),
            Action::Notice(Severity::Info, text) => info!(%reach, "{text}"),
            Action::Notice(Severity::Warning, text) => warn!(%reach, "{text}"),
            Action::Notice(Severity::Alarm, text) => error!(%reach, "{text}"),
        }
        Ok(None)
    }

    /// Messages from before the write need not wait for the disk.
    fn sync(&mut self, network: &mut Network) -> Result<()> {
        if self.store.needs_sync() {
            network.flush();
            self.store.sync()?;
            self.status = Freshness::Outdated;
        }
        Ok(())
    }

    fn record(&mut self, outcomes: &[(Epoch, Outcome)], network: &mut Network) -> Result<()> {
        network.flush();
        self.archive.record(outcomes).context("cannot write to the archive")?;
        self.status = Freshness::Outdated;
        Ok(())
    }

    fn sample(&mut self, epoch: Epoch) {
        if let Some(Gauge { sensor, samples }) = &mut self.gauge {
            let reply = Reply { epoch, post: samples.clone() };
            sensor.sample(self.archive.schedule().tick_ms(epoch), reply);
        }
    }

    pub fn publish_status(&mut self, now: Instant) {
        match self.status {
            Freshness::Current => return,
            Freshness::MayDiffer if now < self.published_at + STATUS_INTERVAL => return,
            Freshness::MayDiffer | Freshness::Outdated => {}
        }
        let Status { caught_up, stations_heard, closed, metrics, warnings, documents } =
            self.machine.status();
        self.archive.publish_status(basin_archive::Status {
            caught_up,
            stations_heard,
            closed,
            metrics,
            warnings,
            documents,
        });
        (self.status, self.published_at) = (Freshness::Current, now);
    }

    pub fn close(self) -> Result<()> {
        self.store.close()
    }
}

struct ArchiveLedger<'a>(&'a Archive);

impl Ledger for ArchiveLedger<'_> {
    fn outcome(&self, epoch: Epoch) -> Option<Outcome> {
        self.0.outcome(epoch)
    }

    fn newest_gap(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        self.0.newest_gap(epochs)
    }

    fn newest(&self) -> Option<Epoch> {
        self.0.newest()
    }
}
