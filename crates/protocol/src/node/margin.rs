//! Which links are close to Δ. Nothing in the protocol depends on it.
//!
//! The measure is how far from the tick a station's report comes, by this witness's clock. That
//! includes all that Δ must cover: the gauge, the link, processing and the difference between clocks.

use std::collections::{BTreeMap, VecDeque};

use basin_reading::warning::Warning;
use basin_reading::{Epoch, NodeKey, Roster};

use crate::view::View;

/// A link is slow if half of so many epochs were.
const RECENT_EPOCHS: u64 = 12;

/// For each station: the recent epochs that it has reported in, and each report's delay.
#[derive(Default)]
pub struct Margins(BTreeMap<NodeKey, VecDeque<(Epoch, u64)>>);

impl Margins {
    pub fn on_report(&mut self, view: View, station: NodeKey, epoch: Epoch) {
        let roster = view.known.rosters.at(epoch);
        if epoch.abs_diff(view.epoch()) > 1 || roster.station_seat(&station).is_none() {
            return;
        }
        let delays = self.0.entry(station).or_default();
        if delays.back().is_none_or(|(last, _)| *last < epoch) {
            delays.push_back((epoch, view.now.unix_ms.abs_diff(roster.schedule.tick_ms(epoch))));
        }
    }

    pub fn forget(&mut self, now: Epoch) {
        self.0.retain(|_, delays| {
            delays.retain(|(epoch, _)| epoch + RECENT_EPOCHS > now);
            !delays.is_empty()
        });
    }

    pub fn warning(&self, roster: &Roster) -> Option<Warning> {
        // Δ is two hops.
        let allowed_ms = roster.settings.delta_ms / 2;
        let close_ms = allowed_ms * 4 / 5;
        let is_slow = |station| {
            let delays = self.0.get(station).into_iter().flatten();
            delays.filter(|(_, delay_ms)| *delay_ms > close_ms).count() as u64 >= RECENT_EPOCHS / 2
        };
        let slow = roster.stations.iter().filter(|it| is_slow(&it.key));
        let names = Vec::from_iter(slow.map(|it| it.name.as_str())).join(", ");
        (!names.is_empty()).then(|| Warning::SlowReports {
            close_ms,
            allowed_ms,
            stations: names.into(),
        })
    }
}
