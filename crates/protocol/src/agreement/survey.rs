//! Making a warrant without a leader, in case the fast agreement fails.
//!
//! Each station lists its view, and is sent the reports that its list lacks. Two honest views that
//! disagree about a station thus both learn that it equivocates, and leave it out. What remains of
//! all honest views is part of one set of reports, with all the honest ones in every part. Each
//! station then signs the bounds that its own part vouches for.
//!
//! **Why that gives a warrant.** Trimming the possible liars from a part leaves at least what
//! trimming them from the whole set leaves, and that includes the whole set's median. So the bounds
//! of all honest stations share a level, and each of them holds enough bounds to show it.

use std::collections::BTreeMap;

use basin_reading::Signature;

use super::reports::{Reports, View, lacking, levels_of};
use super::warrant::{Proof, Warrant};
use super::{Round, Weights};
use crate::context::Cx;
use crate::offence::Offence;
use crate::seats::{Seat, Seats};
use crate::statement::Statement;
use crate::statistic::{Bounds, weighted_median};
use crate::wire::{Report, Step};

#[derive(Default)]
pub struct Survey {
    /// This station's view as it listed it.
    view: Option<View>,
    listers: Seats,
    /// Lists that have not been answered yet.
    lists: BTreeMap<Seat, Vec<(Seat, i32)>>,
    suppliers: Seats,
    bounders: Seats,
    bounds: BTreeMap<Seat, (Bounds, Signature)>,
}

impl Survey {
    pub fn take_list(
        &mut self,
        round: &Round,
        from: Seat,
        list: Vec<(Seat, i32)>,
    ) -> Result<(), Offence> {
        if list.len() > round.roster.stations.len() {
            return Err(Offence::Malformed);
        }
        if self.listers.insert(from) {
            self.lists.insert(from, list);
        }
        Ok(())
    }

    pub fn take_reports(
        &mut self,
        round: &Round,
        reports: &mut Reports,
        from: Seat,
        supplied: Vec<(Seat, Report)>,
    ) -> Result<(), Offence> {
        if self.suppliers.insert(from) {
            reports.add_second_hand(round.roster, supplied)
        } else {
            Ok(())
        }
    }

    pub fn take_bounds(
        &mut self,
        round: &Round,
        from: Seat,
        bounds: Bounds,
        signature: Signature,
    ) -> Result<(), Offence> {
        if self.bounders.insert(from) {
            let key = &round.roster.stations[usize::from(from)].key;
            if !Statement::Bounds(round.ballot(), bounds).is_signed_by(
                round.roster.reach,
                key,
                &signature,
            ) {
                return Err(Offence::Forged);
            }
            self.bounds.insert(from, (bounds, signature));
        }
        Ok(())
    }

    /// Rule 6, at 2Δ.
    pub fn list(&mut self, cx: &mut Cx, round: &Round, reports: &mut Reports) {
        let view = self.view.insert(reports.view(round.roster));
        round.broadcast(cx, Step::List(levels_of(view)));
    }

    /// Rule 6, from 3Δ on. It waits so long because the fast agreement usually spares it the bytes.
    pub fn supply(&mut self, cx: &mut Cx, round: &Round) {
        let Some(view) = &self.view else { return };
        for (seat, list) in std::mem::take(&mut self.lists) {
            let reports = lacking(view, &list, round.roster);
            if !reports.is_empty() {
                round.send(cx, seat, Step::Reports(reports));
            }
        }
    }

    /// Rule 6, at 4Δ.
    pub fn bound(&self, cx: &mut Cx, round: &Round, reports: &mut Reports) {
        reports.view(round.roster);
        if let Some(bounds) = self.own_bounds(cx, round, reports) {
            let signature = cx.sign(Statement::Bounds(round.ballot(), bounds));
            round.broadcast(cx, Step::Bounds { bounds, signature });
        }
    }

    fn own_bounds(&self, cx: &Cx, round: &Round, reports: &Reports) -> Option<Bounds> {
        let quorum = round.roster.quorum();
        let levels: Vec<i32> =
            self.consistent(reports).into_iter().map(|(_, level_mm)| level_mm).collect();
        let possible_liars = levels.len().checked_sub(quorum.honest_alone())?;
        let in_time = Bounds::trimmed(&levels, &levels, possible_liars);
        // These two hold on any network. They count every report here, not only the view's, or the
        // bounds of honest stations might not meet.
        let (lows, highs) = reports.spans();
        let outvoted = Bounds::trimmed(&lows, &highs, quorum.outvoted_on_any_network());
        let tolerated = Bounds::tolerated(&lows, &highs, cx.charter.tolerance_mm, quorum);
        in_time.and(outvoted).and(tolerated).around(reports.levels())
    }

    /// The listed view without the stations that are known to equivocate.
    fn consistent(&self, reports: &Reports) -> Vec<(Seat, i32)> {
        let listed = self.view.as_ref().map(levels_of).unwrap_or_default();
        listed.into_iter().filter(|(seat, _)| !reports.is_equivocator(*seat)).collect()
    }

    /// A warrant for the level nearest to this station's weighted median, among those that enough
    /// bounds contain.
    pub fn warrant(&self, round: &Round, reports: &Reports, weights: &Weights) -> Option<Warrant> {
        let best_mm = weighted_median(weights.apply(&self.consistent(reports))).unwrap_or(0);
        let ends = self.bounds.values().flat_map(|(bounds, _)| [bounds.low_mm, bounds.high_mm]);
        let mut candidates: Vec<i32> = ends.chain([best_mm]).collect();
        candidates.sort_unstable_by_key(|level_mm| (level_mm.abs_diff(best_mm), *level_mm));
        let needed = round.roster.quorum().one_honest();
        candidates.into_iter().find_map(|level_mm| {
            let containing =
                self.bounds.iter().filter(|(_, (bounds, _))| bounds.contains(level_mm));
            let proof: Vec<_> = containing
                .map(|(seat, (bounds, sig))| (*seat, *bounds, *sig))
                .take(needed)
                .collect();
            (proof.len() == needed).then_some(Warrant { level_mm, proof: Proof::Bounds(proof) })
        })
    }
}
