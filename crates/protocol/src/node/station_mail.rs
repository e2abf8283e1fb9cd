//! Handing a station the witnesses' messages, and the node what those prove.

use basin_reading::NodeKey;

use super::{Node, Turn};
use crate::consensus::{Settled, Span};
use crate::history::Outcomes;
use crate::log::{self, Post};
use crate::offence::{Offence, require};
use crate::station::Station;
use crate::verdict::{Precommits, Verdict};
use crate::view::{Effect, View};
use crate::wire::{Conflict, ShownPermit, ToStation};

impl Node {
    fn as_station<'a>(
        &'a mut self,
        turn: &Turn<'a>,
    ) -> Result<(&'a mut Station, View<'a>), Offence> {
        Ok((self.station.as_mut().ok_or(Offence::Malformed)?, turn.view(&self.known)))
    }

    pub(super) fn for_station(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        message: ToStation,
    ) -> Result<(), Offence> {
        let ((station, view), mut effects) = (self.as_station(turn)?, Vec::new());
        match message {
            ToStation::Begun { epoch, generation, begun } => {
                station.on_begun(view, (epoch, generation), &begun)?
            }
            ToStation::Leftovers { epoch, generation, reports } => {
                station.on_leftovers(view, (epoch, generation), &reports)?
            }
            ToStation::Proposal(shown, precommits) => {
                effects = station.on_proposal(view, from, *shown, precommits)?
            }
            ToStation::AskPrevotes(epoch) => effects = station.on_ask_for_prevotes(view, epoch),
            ToStation::AskWaited(epoch) => {
                effects.extend(station.on_ask_whether_it_has_waited(view, from, epoch))
            }
            ToStation::Conflict(Conflict::Rival(rival)) => {
                effects = Station::on_rival(view, rival)?
            }
            ToStation::Conflict(Conflict::Signed { epoch, level_mm, signature }) => {
                let signed = vec![(epoch, level_mm, signature)];
                self.on_outcomes(turn, from, Outcomes { signed, ..Outcomes::default() }, false)?;
            }
            ToStation::Conflict(Conflict::Paged(head)) => {
                self.on_log(turn, from, log::Message::Post(Box::new(Post::Head(head.clone()))))?;
                let (station, view) = self.as_station(turn)?;
                station.on_paged(view, &head)?;
            }
            ToStation::Signing { permit, call } => {
                let shown = permit.map(|it| self.unpack_permit(turn, from, it)).transpose()?;
                let (station, view) = self.as_station(turn)?;
                station.on_call(view, from, call, shown);
            }
        }
        self.apply_and_answer_calls(turn, effects);
        Ok(())
    }

    /// Takes in all that a permit has beside its precommits, and returns its level with those.
    /// The precommits of data formats 3 to 6 fit no proposal, so it is done with them here.
    fn unpack_permit(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        shown: ShownPermit,
    ) -> Result<(i32, Option<Precommits>), Offence> {
        let whole = match shown {
            ShownPermit::Precommits(precommits) => {
                return Ok((precommits.level_mm, Some(precommits)));
            }
            ShownPermit::Whole(whole) => *whole,
        };
        let Settled { span, round, generation, .. } = whole;
        let level_mm = whole.value.level_mm().ok_or(Offence::Malformed)?;
        let precommits = whole.value.grounded().map(|_| Precommits {
            level_mm,
            round,
            generation,
            votes: whole.votes.clone(),
        });
        let (station, view) = self.as_station(turn)?;
        match whole.value {
            Verdict::Level(shown) => {
                require(span == Span::one(shown.proposal.epoch), Offence::Malformed)?;
                let effects = station.on_proposal(view, from, *shown, None)?;
                self.apply(turn, effects);
            }
            Verdict::Decided { decides: None, .. } => {
                let own = station.old_decides.permit(view, whole)?;
                turn.actions.extend(own.map(|it| self.known.history.keep_precommits(it)));
            }
            _ => {
                let outcomes = Outcomes { settled: vec![whole], ..Outcomes::default() };
                self.on_outcomes(turn, from, outcomes, false)?;
            }
        }
        Ok((level_mm, precommits))
    }

    /// Each step sees what the one before has saved, so a share follows its proposal and its permit (S4).
    pub(super) fn apply_and_answer_calls(&mut self, turn: &mut Turn, effects: Vec<Effect>) {
        self.apply(turn, effects);
        for step in [Station::prepare_answers, Station::answer_calls] {
            let effects = self.station.as_mut().map(|it| step(it, turn.view(&self.known)));
            self.apply(turn, effects.unwrap_or_default());
        }
    }
}
