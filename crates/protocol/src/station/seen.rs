//! The reports that a station has checked in the open epoch. It scores the gauges by them (K7).

use std::collections::BTreeMap;

use basin_reading::Epoch;

use super::takes_part;
use crate::agreement::{Instance, Reports};
use crate::statement::Digest;
use crate::view::View;

/// By epoch and roster, since R3 allows two rosters and their seats may differ.
#[derive(Default)]
pub struct SeenReports(BTreeMap<Epoch, BTreeMap<Digest, (Instance, Reports)>>);

impl SeenReports {
    /// The open epoch will be closed, even if no report of it is shown.
    pub fn open(&mut self, view: View) {
        self.of(view, &Instance::new(view.epoch(), &view.known.rosters));
    }

    /// `None` if the station does not score this epoch.
    pub fn of(&mut self, view: View, instance: &Instance) -> Option<&mut Reports> {
        takes_part(view, instance.epoch).then(|| {
            let held = self.0.entry(instance.epoch).or_default().entry(instance.roster.scope);
            &mut held.or_insert_with(|| (instance.clone(), Reports::default())).1
        })
    }

    /// Takes the epochs that are over, each under the roster of which it has seen the most reports.
    pub fn close_before(&mut self, open: Epoch) -> Vec<(Instance, Reports)> {
        let over = self.0.extract_if(..open, |_, _| true).map(|(_, held)| held.into_values());
        over.filter_map(|held| held.max_by_key(|(_, reports)| reports.authors().len())).collect()
    }
}
