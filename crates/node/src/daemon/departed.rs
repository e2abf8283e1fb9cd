//! A node that has left and destroyed its identity. All that remains to it is to serve its archives.

use std::num::NonZero;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use basin_archive::Status;
use basin_protocol::roster::Rosters;
use basin_protocol::{Identity, Role};
use basin_reading::Epoch;
use basin_reading::warning::Warning;
use tracing::{info, warn};

use super::reaches::{Reaches, Serve};
use super::{Hooks, Plan, Served, add_published_rosters};
use crate::config::opener::RETRY;
use crate::mail::Bell;
use crate::process::Signals;
use crate::store::Store;
use crate::{driver, keys};

pub struct Departed<'a> {
    pub plan: &'a Plan,
    pub hooks: &'a Hooks,
    pub signals: &'a Signals,
    /// It had left before this start, so no machine has published what its stores hold.
    pub has_restarted: bool,
}

impl Departed<'_> {
    /// Until it is told to stop. A witness gives each reach a thread, so that none waits for another's disk.
    pub fn run(&self, reaches: &mut Reaches, serve: Serve, bell: &Bell) -> Result<()> {
        info!("{}", Warning::Departed);
        thread::scope(|scope| {
            let mut threads = Vec::new();
            loop {
                // An order that nobody takes is answered "busy", and its sender tries another node.
                reaches.unstarted.clear();
                while let Some(served) = reaches.served.get(threads.len()).cloned() {
                    threads.push(match self.plan.role {
                        Role::Station => self.leave(&served).map(|()| None)?,
                        Role::Witness => {
                            let work = move || self.keep_trying(&served);
                            match thread::Builder::new().spawn_scoped(scope, work) {
                                Ok(thread) => Some(thread),
                                Err(why) => {
                                    warn!("a reach waits for a thread: {why}");
                                    break;
                                }
                            }
                        }
                    });
                }
                if self.signals.must_stop() {
                    threads.iter().flatten().for_each(|it| it.thread().unpark());
                    return Ok(());
                }
                bell.wait(
                    reaches.next_look().or((threads.len() < reaches.served.len()).then_some(RETRY)),
                );
                reaches.try_again(serve);
            }
        })
    }

    fn keep_trying(&self, served: &Served) {
        let mut is_news = true;
        while let Err(why) = self.leave(served)
            && !self.signals.must_stop()
        {
            served.tell_of_a_stop(&why, std::mem::take(&mut is_news), outside());
            thread::park_timeout(RETRY);
        }
    }

    fn leave(&self, served: &Served) -> Result<()> {
        if self.has_restarted {
            self.publish_saved(served)?;
        }
        self.erase_secrets(&served.rosters)?;
        // Even in a closed reach, since it may have been away for the last readings (O16).
        self.follow_from_outside(served)?;
        let last_roster = served.archive.roster_at(Epoch::MAX).filter(|it| !it.is_open());
        let has_served_to_the_end =
            last_roster.is_some_and(|it| it.members().any(|it| it.name == self.plan.name));
        served.archive.publish_status(Status {
            is_off_duty: self.plan.role == Role::Station && !has_served_to_the_end,
            warnings: vec![Warning::Departed],
            ..outside()
        });
        Ok(())
    }

    /// Only a machine can read the rosters and the key's proof from the store. A node that has
    /// destroyed its identity makes one for that alone, under a key that nobody knows.
    fn publish_saved(&self, served: &Served) -> Result<()> {
        let nobody = Arc::new(Identity::from_seed(&keys::random_seed()?));
        let mut opening = self.plan.opening(served, nobody);
        // Or it would put its own rosters in the place of a recovery that came after it had left (O14).
        add_published_rosters(Arc::make_mut(&mut opening.rosters), &served.archive);
        let (setup, _) = opening.open()?;
        driver::publish_saved((self.hooks.machine)(setup), &served.archive);
        Ok(())
    }

    /// K6: without its identity a node has no use for a secret, and hears of no erasure. Its disk may be old.
    fn erase_secrets(&self, rosters: &Rosters) -> Result<()> {
        let (mut store, mut saved) = Store::open(&self.plan.dir_of(rosters).join("state"))?;
        if self.plan.role == Role::Witness {
            let pin_path = keys::pin_path(&self.plan.identity, rosters.charter().reach);
            store.pin_spares(&pin_path, &mut saved)?;
        }
        saved.keys().filter(|label| label.is_secret()).try_for_each(|label| store.erase(label))?;
        store.sync()
    }

    fn follow_from_outside(&self, served: &Served) -> Result<()> {
        let (archive, mut rosters) = (served.archive.clone(), Rosters::clone(&served.rosters));
        add_published_rosters(&mut rosters, &archive);
        let key = keys::load_pin(&keys::pin_path(&self.plan.identity, archive.reach()))?;
        let dir = self.plan.leavers_pins(&rosters);
        match self.plan.backfill_bytes_per_s.map(NonZero::new) {
            Some(Some(bytes_per_s)) => archive.pace_copying(bytes_per_s),
            Some(None) => archive.limit_copying(Duration::ZERO),
            None => {}
        }
        (self.hooks.keep_whole)(archive, rosters, key, self.plan.relays.clone(), &dir)
    }
}

fn outside() -> Status {
    Status { is_outside: true, ..Status::default() }
}
