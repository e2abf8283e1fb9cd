//! One reach as the pool runs it. Its driver is built at the start, and anew if the clock steps back.
//!
//! A fault of a reach's disk stays in that reach. While the disk stalls, the reach is as if paused. If a write
//! fails, the reach is as if killed, and starts again from its disk a little later. The process ends
//! only once all its reaches have failed.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use basin_archive::Status;
use basin_protocol::{Role, Setup};
use basin_reading::warning::Warning;
use basin_transport::Transport;
use tracing::{error, warn};

use super::Served;
use super::threads::Running;
use crate::config::opener::RETRY;
use crate::confirmation::Confirmations;
use crate::driver::{Driver, Gauge, Mail, Reach, Seeking, on_a_disk_thread};
use crate::network::Links;
use crate::parking::Seat;
use crate::pool::{Needs, Standing, Task, Turn};
use crate::sensor::Sensor;
use crate::store::Disk;
use crate::{clock, lock};

/// While a station waits for its relays at a start.
const LOOK_EVERY: Duration = Duration::from_millis(10);
const LONGEST_PATIENCE: Duration = Duration::from_millis(5);

pub struct ReachTask<'a> {
    node: &'a Running<'a>,
    served: Served,
    links: Links,
    seeking: Option<Seeking>,
    /// What the next driver is built from, while there is none.
    parts: Option<(Mail, Option<Gauge>)>,
    driver: Option<Box<Driver>>,
    opened: Option<Receiver<Result<(Setup, Disk)>>>,
    /// Set from a failure until the next driver is built.
    retry_at: Option<Instant>,
    was_spent: bool,
    has_asked_to_found: bool,
}

impl<'a> ReachTask<'a> {
    pub fn new(
        node: &'a Running<'a>,
        served: &Served,
        mail: Mail,
        sensor: Option<Box<dyn Sensor>>,
    ) -> Result<Self> {
        let gauge = sensor.map(|sensor| Gauge { sensor, samples: served.samples.clone() });
        Ok(Self {
            node,
            served: served.clone(),
            links: node.plan.connect(&node.identity, served, &node.network)?,
            seeking: node.plan.seeking(served, &node.network, node.hooks.seek),
            parts: Some((mail, gauge)),
            driver: None,
            opened: None,
            retry_at: None,
            was_spent: false,
            has_asked_to_found: false,
        })
    }

    /// L4. Under half of the members cannot found a reach, so they take no other's place. Nor does a
    /// witness that joins a founded reach, as a rule, since it has the key by then.
    fn waits_to_found(&mut self) -> bool {
        let (Served { archive, ringer, .. }, foundings) = (&self.served, &self.node.foundings);
        if archive.earliest_epoch().is_some() {
            if std::mem::take(&mut self.has_asked_to_found) {
                lock(foundings).finish(archive.reach(), Instant::now());
            }
            return false;
        }
        self.has_asked_to_found = self.has_asked_to_found
            || self.links.with(|it, _| 2 * it.peer_keys().count() > it.round_trips().count());
        self.has_asked_to_found && !lock(foundings).ask(archive.reach(), ringer, Instant::now())
    }

    /// The saved state, once a disk thread has read it.
    fn open(&mut self) -> Result<Option<(Setup, Disk)>> {
        if let Some(opened) = self.opened.take() {
            let result = opened.try_recv();
            if matches!(result, Err(TryRecvError::Empty)) {
                self.opened = Some(opened);
                return Ok(None);
            }
            return result.context("a disk thread has panicked")?.map(Some);
        }
        if self.retry_at.is_none_or(|at| at <= Instant::now()) {
            let opening = self.node.plan.opening(&self.served, Arc::clone(&self.node.identity));
            let after_a_failure = self.retry_at.map(|_| self.node.plan.clone());
            self.opened = Some(on_a_disk_thread(&self.served.ringer, move || {
                if let Some(plan) = after_a_failure {
                    plan.home().claim(&opening.rosters)?;
                    opening.archive.reopen()?;
                }
                opening.open()
            })?);
        }
        Ok(None)
    }

    /// Stops this reach for a while, or returns the error if the process has nothing left to do.
    fn fail(&mut self, why: anyhow::Error) -> Result<()> {
        if let Some(driver) = self.driver.take() {
            self.parts = Some(driver.abandon());
        }
        let (archive, plan) = (&self.served.archive, self.node.plan);
        let mut failed = lock(&self.node.failed);
        let is_news = failed.insert(archive.reach());
        // The deletion of old history may yet make room.
        let awaits_room = plan.kept_history.is_some() && is_a_full_disk(&why);
        // Some may not be open yet.
        let reaches = plan.upkeep.reaches().len().max(plan.means.map_or(0, |it| it.reaches));
        if self.parts.is_none() || failed.len() == reaches && !awaits_room {
            return Err(why);
        }
        self.served.tell_of_a_stop(&why, is_news, Status { is_cut_off: true, ..Status::default() });
        self.retry_at = Some(Instant::now() + RETRY);
        Ok(())
    }

    /// It reads no packet meanwhile, so its peers find it silent. A disk thread that ends wakes it.
    fn rest(&self) -> Needs {
        let retry_at = self.retry_at.filter(|_| self.opened.is_none());
        Needs {
            urgent_at: retry_at.unwrap_or_else(|| Instant::now() + RETRY),
            lets_packets_gather: true,
            bulk_at: None,
            standing: Standing::Served,
            founding: None,
        }
    }

    fn build(&mut self, setup: Setup, disk: Disk) -> Result<Box<Driver>> {
        let (Running { plan, hooks, failed, .. }, links) = (self.node, self.links.clone());
        let Served { place, rosters, ringer, archive, .. } = &self.served;
        let (mail, gauge) = self.parts.take().context("the reach has failed before")?;
        lock(failed).remove(&archive.reach());
        self.retry_at = None;
        if setup.pinned_key.is_some() {
            self.seeking.iter_mut().for_each(Seeking::wait_for_the_relays);
        }
        let setup = Setup { now: clock::now(), ..setup };
        let mut reach = Reach::new(&hooks.machine, setup, disk, gauge, links.clone(), ringer);
        let seat = |parking| Seat::new(parking, archive, *place, ringer);
        reach.seat = plan.parking.as_ref().map(seat);
        let confirmations =
            (plan.role == Role::Witness).then(|| Confirmations::open(&plan.dir_of(rosters)));
        Driver::start(reach, links, mail, confirmations).map(Box::new)
    }

    /// Only a station that has departed ends the node here.
    fn work(&mut self, mut turn: Turn, has_packets: bool) -> Result<Option<Needs>> {
        if self.driver.as_mut().map_or(Ok(false), |it| it.reach.must_wait_for_its_disk())? {
            return Ok(Some(self.rest()));
        }
        if let Some(driver) = self.driver.take_if(|it| it.reach.is_ahead_of_the_clock()) {
            self.parts = Some(driver.close()?);
            let reach = self.served.archive.reach();
            warn!(%reach, "the clock has stepped back by more than a period: starting afresh");
        }
        // Without bulk messages it gets no founder's key, and so votes for no plan.
        let waits = self.waits_to_found();
        turn.may_do_bulk &= !waits;
        if self.driver.is_none()
            && let Some((setup, disk)) = self.open()?
        {
            self.driver = Some(self.build(setup, disk)?);
        }
        let Some(driver) = &mut self.driver else { return Ok(Some(self.rest())) };
        if self.seeking.as_mut().is_some_and(Seeking::holds_the_start) {
            driver.hear_the_relays()?;
            return Ok(Some(Needs { urgent_at: Instant::now() + LOOK_EVERY, ..self.rest() }));
        }
        let mut needs = driver.turn(turn, has_packets)?;
        self.node.plan.parking.iter().for_each(|it| it.review(self.node.scheduler));
        needs.bulk_at.take_if(|_| waits);
        self.seeking.iter_mut().for_each(Seeking::review);
        // The first thread then looks whether any reach still needs this witness (R4).
        let is_spent = self.served.archive.status().is_spent;
        if std::mem::replace(&mut self.was_spent, is_spent) != is_spent {
            self.node.bell.ringer().ring();
        }
        Ok((!driver.reach.has_departed()).then_some(needs))
    }
}

impl Served {
    /// Publishes this status, with the warning that the reach has stopped. Only news goes into the log.
    pub(super) fn tell_of_a_stop(&self, why: &anyhow::Error, is_news: bool, status: Status) {
        let reach = self.archive.reach();
        let warning = Warning::Stopped { reach, why: format!("{why:#}").into() };
        if is_news {
            error!("{warning}");
        }
        self.archive.publish_status(Status { warnings: vec![warning], ..status });
    }
}

fn is_a_full_disk(why: &anyhow::Error) -> bool {
    why.chain().any(|cause| {
        let error = match cause.downcast_ref() {
            Some(basin_archive::StoreError::Io { error, .. }) => Some(error),
            _ => cause.downcast_ref::<io::Error>(),
        };
        error.is_some_and(|it| it.kind() == io::ErrorKind::StorageFull)
    })
}

impl AsFd for ReachTask<'_> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.links.as_fd()
    }
}

impl Task for ReachTask<'_> {
    fn turn(&mut self, turn: Turn, has_packets: bool) -> Result<Option<Needs>> {
        self.work(turn, has_packets).or_else(|why| self.fail(why).map(|()| Some(self.rest())))
    }

    fn close(self) -> Result<()> {
        self.driver.map(|it| it.close()).transpose()?;
        self.links.with(Transport::close);
        Ok(())
    }

    /// A reading takes about ten hops to a witness, each of which waits half of this on average.
    fn patience(&self) -> Duration {
        Duration::from_micros(self.served.archive.schedule().period_ms).min(LONGEST_PATIENCE)
    }
}
