//! The leader's part of the fast agreement, and the deputy's: gathering every honest report into
//! one proposal.

use std::collections::BTreeMap;

use super::reports::{Reports, View, lacking, levels_of};
use super::{Round, Weights};
use crate::context::Cx;
use crate::offence::Offence;
use crate::seats::{Seat, Seats};
use crate::statement::Statement;
use crate::statistic::statistic;
use crate::wire::{Proposal, Report, Step};

#[derive(Default)]
pub struct Leader {
    /// It has told the others whose reports it has, so that their views can leave those out.
    listed: bool,
    /// Stations that have sent their view, and the views that still await the proposal.
    viewed: Seats,
    views: BTreeMap<Seat, Vec<(Seat, i32)>>,
    /// Its one try is over. The proposal is missing if the reports gave no level.
    finished: bool,
    proposed: Option<(Proposal, View)>,
    /// The last time at which it looked at the clock.
    now_ms: u64,
}

impl Leader {
    pub fn wake_at_ms(&self, round: &Round) -> u64 {
        let times = [round.tick_ms + round.delta_ms / 2, round.at_ms(1), round.at_ms(2)];
        times.into_iter().find(|at_ms| !self.finished && *at_ms > self.now_ms).unwrap_or(u64::MAX)
    }

    pub fn take_view(
        &mut self,
        round: &Round,
        reports: &mut Reports,
        from: Seat,
        levels: Vec<(Seat, i32)>,
        unlisted: Vec<(Seat, Report)>,
    ) -> Result<(), Offence> {
        if levels.len() > round.roster.stations.len() {
            return Err(Offence::Malformed);
        }
        if !self.viewed.insert(from) {
            return Ok(());
        }
        self.views.insert(from, levels);
        if self.finished {
            return Ok(());
        }
        let known: Seats = reports.widest_view(round.roster).into_keys().collect();
        let news = unlisted.into_iter().filter(|(seat, _)| !known.contains(*seat));
        reports.add_second_hand(round.roster, news.collect())
    }

    pub fn advance(
        &mut self,
        cx: &mut Cx,
        round: &Round,
        reports: &mut Reports,
        weights: &Weights,
    ) {
        self.now_ms = cx.now_ms;
        if !self.finished {
            if let Some(view) = self.complete_view(cx, round, reports) {
                self.propose(cx, round, view, weights);
            } else if round.leads()
                && !self.listed
                && cx.now_ms >= round.tick_ms + round.delta_ms / 2
            {
                self.listed = true;
                round.broadcast(cx, Step::Have(reports.view(round.roster).into_keys().collect()));
            }
        }
        let Some((proposal, view)) = &self.proposed else { return };
        for (seat, listed) in std::mem::take(&mut self.views) {
            let reports = lacking(view, &listed, round.roster);
            if !reports.is_empty() {
                round.send(cx, seat, Step::Proposal(Proposal { reports, ..proposal.clone() }));
            }
        }
    }

    /// Rule 2: enough reports to speak for themselves, or every report that an honest station has.
    fn complete_view(&self, cx: &Cx, round: &Round, reports: &mut Reports) -> Option<View> {
        let enough = round.roster.quorum().honest_majority();
        let all_viewed =
            cx.now_ms >= round.at_ms(1) && reports.heard().without(self.viewed).is_empty();
        let quorate = reports.reporters().len() >= round.roster.quorum().honest_alone();
        let due = (all_viewed && quorate) || cx.now_ms >= round.at_ms(2);
        if !quorate || !(due || reports.reporters().len() >= enough) {
            return None;
        }
        Some(reports.widest_view(round.roster)).filter(|view| due || view.len() >= enough)
    }

    fn propose(&mut self, cx: &mut Cx, round: &Round, view: View, weights: &Weights) {
        self.finished = true;
        let levels = levels_of(&view);
        let level_mm =
            statistic(weights.apply(&levels), cx.charter.tolerance_mm, round.roster.quorum());
        let Some(level_mm) = level_mm else { return };
        let term = round.term.joined.saturating_add(u64::from(!round.leads()));
        let signature = cx.sign(Statement::Propose(round.ballot(), term, level_mm));
        let proposal = Proposal { term, level_mm, signature, levels, reports: Vec::new() };
        round.broadcast(cx, Step::Proposal(proposal.clone()));
        self.proposed = Some((proposal, view));
    }
}
