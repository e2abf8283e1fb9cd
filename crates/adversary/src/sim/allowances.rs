//! The judge's own account of what each honest station can pay for being late (A2).
//!
//! It charges for every late report, even if the witness had enough others and did not wait. So its
//! balance is never above the witness's, and a report that it finds paid for had to be awaited.

use std::collections::BTreeMap;

use basin_protocol::agreement::Instance;
use basin_reading::Epoch;

use super::history::Pair;
use super::{NodeId, Role, World};

/// All amounts are in whole waits, from Δ to the last call.
const SAVED: f64 = 6.0;
const EARNED: f64 = 1.0 / 64.0;
/// For a wait that outlasts the balance.
const FINE: f64 = 4.0 * EARNED;
const EPOCHS_AWAITED: u64 = 2;

/// By station and witness.
#[derive(Default)]
pub(super) struct Allowances {
    spent: BTreeMap<Pair, f64>,
    /// The price of each report that has come, until its epoch is over.
    prices: BTreeMap<(Epoch, Pair), f64>,
    /// The last epoch in which the witness heard the station, or was down, after which it awaits all.
    heard: BTreeMap<Pair, Epoch>,
}

impl World {
    /// An honest witness is about to handle a station's own report.
    pub(super) fn note_report(&mut self, pair @ (station, witness): Pair, epoch: Epoch) {
        if !self.node(station).honest || epoch.abs_diff(self.epoch()) > 1 {
            return;
        }
        let instance = Instance { epoch, roster: self.rosters.at(epoch).clone() };
        let delta_ms = instance.roster.delta_ms();
        let timely_ms = instance.tick_ms() + delta_ms;
        // A clock that is ahead makes no report late until Δ/2 after the true tick.
        let now_ms = self.node(witness).machine_ms(self.now_us).min(self.now_ms() + delta_ms / 2);
        let share =
            now_ms.saturating_sub(timely_ms) as f64 / (instance.last_call_ms() - timely_ms) as f64;
        let Allowances { spent, prices, .. } = &mut self.wiretap.allowances;
        let price = *prices.entry((epoch, pair)).or_insert(share.min(1.0).powi(4));
        if price > (SAVED - spent.get(&pair).unwrap_or(&0.0)).max(0.0) {
            let record = self.history.epochs.get_mut(&epoch);
            record.into_iter().for_each(|it| _ = it.overdrawn.insert(station));
        }
    }

    /// At the tick after this epoch.
    pub(super) fn settle_allowances(&mut self, epoch: Epoch) {
        let (stations, witnesses) = (self.honest(Role::Station), self.honest(Role::Witness));
        let has_begun = self.first_epoch().is_some_and(|first| first <= epoch);
        let Some(record) = self.history.epochs.get(&epoch) else { return };
        let Allowances { spent, prices, heard } = &mut self.wiretap.allowances;
        let pairs = |station: &NodeId| Vec::from_iter(witnesses.iter().map(|it| (*station, *it)));
        for pair @ (_, witness) in stations.iter().flat_map(pairs) {
            let (price, heard) = (prices.get(&(epoch, pair)), heard.entry(pair).or_insert(epoch));
            let is_awaited = has_begun && epoch <= *heard + EPOCHS_AWAITED;
            if price.is_some() || record.down.contains(&witness) || !has_begun {
                *heard = epoch;
            }
            let (spent, owed) = (spent.entry(pair).or_default(), *price.unwrap_or(&1.0));
            let cost = owed + if owed > (SAVED - *spent).max(0.0) { FINE } else { 0.0 };
            if is_awaited && !record.dead.contains(&witness) {
                *spent = (*spent + cost).min(SAVED + FINE);
            }
            *spent = (*spent - price.map_or(0.0, |_| EARNED)).max(0.0);
        }
        prices.retain(|(it, _), _| *it > epoch);
    }
}
