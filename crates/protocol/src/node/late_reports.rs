//! A witness takes the reports that a station has kept through an outage (A9).
//!
//! They change no outcome, and go only to the archive. A station forgets them on the witnesses' answers, so
//! a witness answers only once they are on its disk. A liar can give it no more than an honest station
//! could: one short message an epoch, and no epoch twice.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, SignedReport};

use super::{Node, Turn};
use crate::agreement::Report;
use crate::enactment::scale_in_doubt_from;
use crate::identity::verify_all;
use crate::machine::Action;
use crate::offence::{Offence, require};
use crate::statement::Statement;
use crate::wire::{LateReports, Message};

/// What a witness has had from each station since it started.
pub type Senders = BTreeMap<NodeKey, Sender>;

#[derive(Default)]
pub struct Sender {
    heard_in: Epoch,
    taken: Taken,
    /// The last epoch of the message that awaits its answer.
    unanswered: Option<Epoch>,
}

/// The first and last epoch of each stretch that a station has sent. They need not come in order: a disk that
/// was away brings an earlier record than the one that stood in for it.
#[derive(Default)]
struct Taken(Vec<(Epoch, Epoch)>);

impl Taken {
    /// Beyond so many, the nearest two become one. Those are mostly two messages of one record.
    const MOST: usize = 32;

    fn has(&self, epoch: Epoch) -> bool {
        self.0.iter().any(|(first, last)| (*first..=*last).contains(&epoch))
    }

    fn add(&mut self, stretch: (Epoch, Epoch)) {
        self.0.insert(self.0.partition_point(|it| *it < stretch), stretch);
        let gap = |at: &usize| self.0[*at].0.saturating_sub(self.0[at - 1].1);
        if let Some(at) = (1..self.0.len()).min_by_key(gap).filter(|_| self.0.len() > Self::MOST) {
            let (_, last) = self.0.remove(at);
            self.0[at - 1].1 = last.max(self.0[at - 1].1);
        }
    }
}

impl Node {
    pub(super) fn on_late_reports(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        late: &LateReports,
    ) -> Result<(), Offence> {
        let (rosters, open) = (&self.known.rosters, turn.view(&self.known).epoch());
        require(
            self.witness.is_some() && late.is_well_formed(rosters.schedule()),
            Offence::Malformed,
        )?;
        let last = late.reports.last().map_or(0, |(epoch, _)| *epoch);
        let sender = self.late_senders.entry(from).or_default();
        // Unanswered, the station keeps what a calibration has voided or may yet void, and signs it again (O11).
        let is_on_scale =
            |(epoch, it): &(Epoch, Report)| it.scale == rosters.at(*epoch).annex.scale;
        let can_judge = late.generation <= rosters.newest().generation
            && last < open
            && late.reports.iter().all(is_on_scale)
            && scale_in_doubt_from(rosters, &self.known.log).is_none_or(|it| last < it);
        let Some(founding) = self.known.log.state().founding.filter(|_| can_judge) else {
            return Ok(());
        };
        if sender.heard_in == open || !turn.ledger.has_saved_late_reports(&from) {
            return Ok(());
        }
        sender.heard_in = open;
        // Its own clock may be far ahead, so the age counts from an epoch that is known to have come.
        let newest = turn.ledger.newest(0..=open).unwrap_or(0);
        let oldest = newest.saturating_sub(LateReports::MAX_AGE_MS / rosters.schedule().period_ms);
        let is_new = |epoch| founding.first_epoch <= epoch && !sender.taken.has(epoch);
        let was_lately_seated = rosters
            .last_listing(&from)
            .is_some_and(|(it, _)| rosters.at(oldest).generation <= it.generation);
        let is_needed = |epoch| oldest <= epoch || turn.ledger.signed_mm(epoch).is_none();
        let (mut news, mut signed) = (Vec::new(), Vec::new());
        for &(epoch, report @ Report { level_mm, signature, .. }) in &late.reports {
            let roster = rosters.at(epoch);
            let is_its_own = was_lately_seated && roster.station_seat(&from).is_some();
            if is_new(epoch) && is_its_own && is_needed(epoch) {
                signed.push((report.measured(epoch).bytes(roster.charter_scope), signature));
                news.push((epoch, SignedReport { station: from, level_mm, signature }));
            }
        }
        let signed = signed.iter().map(|(bytes, signature)| (from, bytes.as_slice(), *signature));
        require(verify_all(signed), Offence::Forged)?;
        sender.taken.add((late.reports.first().map_or(0, |it| it.0), last));
        sender.unanswered = Some(last);
        turn.actions.extend((!news.is_empty()).then_some(Action::LateReports(news)));
        Ok(())
    }

    pub(super) fn answer_late_reports(&mut self, turn: &mut Turn) {
        // Neither a leaver nor any station of a closed reach is a peer (O16).
        self.late_senders.retain(|station, _| self.known.rosters.last_listing(station).is_some());
        for (station, sender) in &mut self.late_senders {
            let is_saved = |_: &mut Epoch| turn.ledger.has_saved_late_reports(station);
            if let Some(last) = sender.unanswered.take_if(is_saved) {
                turn.send(vec![*station], &Message::LateReportsSaved(last));
            }
        }
    }
}
