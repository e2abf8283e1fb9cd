//! Whether a witness does what a quorum needs of it, beyond being allowed to vote.
//!
//! Its word that it is ready (O5), its health report and so its metrics, `basin fleet` and
//! `basin may-restart` all go by this.

use std::collections::BTreeMap;

use basin_reading::warning::Warning;
use basin_reading::{NodeKey, Roster, WitnessQuorum};

use crate::roster::Change;
use crate::view::View;

/// Claims of the time can wait so long on a busy machine, however small Δ is.
const QUEUEING_MS: u64 = 250;

#[derive(Default)]
pub(super) struct Fitness {
    /// When each peer's link last came up, by the monotonic clock.
    connected_ms: BTreeMap<NodeKey, u64>,
    pub is_disk_slow: bool,
}

impl Fitness {
    pub fn on_connected(&mut self, view: View, peer: NodeKey) {
        self.connected_ms.insert(peer, view.now.monotonic_ms);
        self.connected_ms.retain(|key, _| view.known.peers.contains_key(key));
    }

    /// After a failed write or a step back of the clock, the machine is built anew over links that are
    /// up already. It never hears them come up, so the driver tells their ages.
    pub fn on_link_ages(&mut self, view: View, ages_ms: Vec<(NodeKey, u64)>) {
        for (peer, age_ms) in ages_ms {
            self.connected_ms.entry(peer).or_insert(view.now.monotonic_ms.saturating_sub(age_ms));
        }
    }

    /// Why a quorum of this roster must not count on the witness.
    pub fn fault(&self, view: View, roster: &Roster) -> Option<Warning> {
        clock_fault(view, roster)
            .or(self.is_at_an_old_address(view, roster).then_some(Warning::NotMoved))
            .or(self.is_disk_slow.then_some(Warning::DiskSlow))
    }

    /// A living witness may move or leave only if this one and the others that it hears are a working
    /// quorum without it. A reach of one or two has none to spare anyway.
    pub fn can_spare_for(&self, view: View, change: &Change) -> bool {
        let roster = view.known.rosters.newest();
        let hears = |key: &NodeKey| view.known.clocks.hears(view.now, key);
        let can_do_without = |away: &NodeKey, seats: usize| {
            let others = roster.witnesses.iter().filter(|it| it.key != *away);
            let heard = others.clone().filter(|it| hears(&it.key)).count();
            let needed = WitnessQuorum::of(seats).settling().min(others.count());
            !hears(away) || (heard >= needed && self.fault(view, roster).is_none())
        };
        match change {
            Change::RemoveWitness(it) => can_do_without(it, roster.witnesses.len() - 1),
            Change::Readdress { member, .. } => {
                roster.witness_seat(member).is_some()
                    && can_do_without(member, roster.witnesses.len())
            }
            _ => false,
        }
    }

    /// Links outlive a move, until any hiccup ends them. From the move's date a station dials only
    /// the new address, so only a link that has come up since shows that the witness is there.
    pub fn is_at_an_old_address(&self, view: View, roster: &Roster) -> bool {
        let View { now, known, .. } = view;
        let listings =
            known.rosters.since(0).iter().rev().filter(|it| it.generation <= roster.generation);
        let listings = listings.map_while(|it| {
            Some((&it.witnesses[usize::from(it.witness_seat(&known.me)?)].peer, it.from_epoch))
        });
        let mut pairs = listings.clone().zip(listings.skip(1));
        let Some(((_, date), _)) = pairs.find(|(later, earlier)| later.0 != earlier.0) else {
            return false;
        };
        let moved_ms = roster.schedule.tick_ms(date).saturating_sub(roster.settings.delta_ms);
        let is_since = |ms: &&u64| {
            now.unix_ms.saturating_sub(now.monotonic_ms.saturating_sub(**ms)) >= moved_ms
        };
        let links = roster.stations.iter().filter_map(|it| self.connected_ms.get(&it.key));
        hears_the_stations(view, roster)
            && links.filter(is_since).count() < roster.quorum().honest_alone()
    }
}

/// The log's rounds go by the clock, and last 8Δ (C3). So a witness that is a few Δ from the others
/// is never in their round for long enough. It takes an honest witness's clock to show that.
pub(super) fn clock_fault(View { now, known, .. }: View, roster: &Roster) -> Option<Warning> {
    let others = roster.witnesses.iter().filter(|it| known.clocks.hears(now, &it.key));
    let clocks_ms = others.filter_map(|it| known.clocks.shown_ms(now, &it.key));
    let allowed_ms = QUEUEING_MS.max(2 * roster.settings.delta_ms);
    let far_ms = clocks_ms.filter(|it| it.abs_diff(now.unix_ms) > allowed_ms);
    let (later, earlier): (Vec<_>, Vec<_>) = far_ms.partition(|it| *it > now.unix_ms);
    let findings = [(later, Warning::ClockBehind), (earlier, Warning::ClockAhead)];
    let needed = roster.witness_quorum().one_honest();
    findings.into_iter().find(|(clocks, _)| clocks.len() >= needed).map(|(_, fault)| fault)
}

/// Stations dial a witness, so this shows that they can reach it.
pub(super) fn hears_the_stations(View { now, known, .. }: View, roster: &Roster) -> bool {
    let heard = roster.stations.iter().filter(|it| known.clocks.hears(now, &it.key));
    heard.count() >= roster.quorum().honest_alone()
}
