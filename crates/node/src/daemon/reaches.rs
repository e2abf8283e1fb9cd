//! The reaches that a node has opened. A witness gains more on SIGHUP, and when a faulty disk comes back.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use basin_protocol::Role;
use basin_reading::NodeKey;
use tracing::{info, warn};

use super::{Plan, Served, member};
use crate::Charters;
use crate::WitnessConfig;
use crate::config::opener::{LOOK_FOR_REACHES_EVERY, Opener};
use crate::driver::Mail;
use crate::pool::Scheduler;
use crate::process::Needs;

pub struct Reaches {
    pub served: Vec<Served>,
    /// Those that nothing runs yet.
    pub unstarted: Vec<(Served, Mail)>,
    opener: Opener<(Served, Mail)>,
}

/// Has the HTTP server answer for these reaches from now on.
pub type Serve<'a> = &'a dyn Fn(&[Served]);

impl Reaches {
    pub fn open(plan: &Plan, own: Option<NodeKey>, scheduler: &Arc<Scheduler>) -> Result<Self> {
        let (copy, scheduler) = (plan.clone(), Arc::clone(scheduler));
        let identity = plan.identity.clone();
        let pinned = move |reach| {
            let path = crate::keys::pin_path(&identity, reach);
            crate::keys::load_pin(&path).ok()?.zip(crate::keys::load_first_epoch(&path))
        };
        let mut opener = Opener::new(&plan.data_dir, pinned, move |file, rosters| {
            own.iter().try_for_each(|it| member::check(copy.home(), it, &rosters))?;
            copy.open(file, rosters, &scheduler)
        });
        let opened = opener.open_new(&plan.charters)?;
        let mut reaches = Self { served: Vec::new(), unstarted: Vec::new(), opener };
        reaches.add(opened, &|_| ());
        Ok(reaches)
    }

    /// Opens the reaches that a witness's configuration has gained. Nothing else in it is read again.
    pub fn reload(&mut self, plan: &Plan, serve: Serve) {
        if plan.role == Role::Station {
            return info!("SIGHUP is ignored: a station reads its configuration only as it starts");
        }
        match WitnessConfig::load(&plan.config_path).and_then(|it| {
            require_room_for(&it.charters).and_then(|()| self.opener.open_new(&it.charters))
        }) {
            Ok(opened) => {
                info!(new_reaches = opened.len(), "reloaded");
                self.add(opened, serve);
            }
            Err(error) => warn!("nothing is reloaded: {error:#}"),
        }
    }

    /// How soon [`Reaches::try_again`] is due, if any reach is lacking.
    pub fn next_look(&self) -> Option<Duration> {
        self.opener.lacks_a_reach().then_some(LOOK_FOR_REACHES_EVERY)
    }

    pub fn try_again(&mut self, serve: Serve) {
        if let Some(opened) = self.opener.try_again() {
            self.add(opened, serve);
        }
    }

    fn add(&mut self, opened: Vec<(Served, Mail)>, serve: Serve) {
        self.served.extend(opened.iter().map(|(served, _)| served.clone()));
        self.unstarted.extend(opened);
        let archives = Vec::from_iter(self.served.iter().map(|it| it.archive.clone()));
        let fault = self.opener.report(&archives);
        archives.iter().for_each(|it| it.set_process_fault(fault.clone()));
        serve(&self.served);
    }

    /// R4: it is a witness that none of its reaches will need again.
    pub fn is_spent(&self) -> bool {
        !self.served.is_empty()
            && !self.opener.lacks_a_reach()
            && self.served.iter().all(|it| it.archive.status().is_spent)
    }
}

pub fn require_room_for(charters: &[PathBuf]) -> Result<()> {
    Needs::of_a_witness(Charters::count(charters)).check()
}
