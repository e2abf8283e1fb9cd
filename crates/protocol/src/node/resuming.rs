//! A node's part in `basin recover`: the survey, the countersignature, and taking hold (O12-O14).

use basin_reading::warning::Warning;
use basin_reading::{NodeKey, Page};

use super::{Node, Turn, of_log};
use crate::consensus::Settled;
use crate::disaster_recovery::{Answer, Question, Request, judge};
use crate::history::is_of_a_dropped_roster;
use crate::log::Post;
use crate::machine::{Action, Severity};
use crate::offence::Offence;
use crate::roster::Recovery;
use crate::statement::{Signed, decode};
use crate::station::Station;
use crate::verdict::Verdict;
use crate::view::Knowledge;
use crate::wire::Message;

/// A sound log settles a page in half that time.
const STUCK_EPOCHS: u64 = 2 * Page::EPOCHS;

impl Node {
    pub(super) fn on_recovery_request(
        &mut self,
        turn: &mut Turn,
        bytes: &[u8],
    ) -> Result<(), String> {
        self.witness.as_ref().ok_or("only a witness takes part in a recovery")?;
        let epoch = turn.view(&self.known).epoch();
        let Knowledge { me, rosters, log, peers, .. } = &mut self.known;
        match decode(bytes).map_err(|_| "that is not an order")? {
            Request::Survey => {
                if let Some(question) = self.survey.begin(log, epoch) {
                    let stations = peers.iter().filter(|(_, peer)| !peer.is_witness);
                    turn.send(stations.map(|(key, _)| *key).collect(), &Message::Survey(question));
                }
            }
            Request::Countersign(amendment, consent) => {
                let judged = judge((me, rosters, log), &amendment, &consent, self.now_ms);
                turn.actions.push(log.countersign(judged.map_err(|it| it.to_string())?));
            }
            Request::Entry(entry) => {
                let id = entry.id();
                if log.state().entries().any(|named| named == id) {
                    of_log(turn, log.post(self.now_ms, rosters, Post::Entry(*entry)));
                }
            }
        }
        self.stir();
        Ok(())
    }

    pub(super) fn on_survey(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        question: Question,
    ) -> Result<(), Offence> {
        let station = self.station.as_ref().ok_or(Offence::Malformed)?;
        let (secrets, view) =
            ((station.identity(), station.holder().vault()), turn.view(&self.known));
        let answer =
            Answer::to(question, secrets, (&self.known.rosters, &self.known.log), view.epoch());
        self.serve(turn, from, &Message::Surveyed(Box::new(answer)));
        Ok(())
    }

    pub(super) fn on_surveyed(&mut self, from: NodeKey, answer: Answer) -> Result<(), Offence> {
        self.stir();
        self.survey.on_answer(&self.known.rosters, from, answer)
    }

    /// The node has just learned of a recovery.
    pub(super) fn take_hold(&mut self, turn: &mut Turn) {
        let number = self.known.rosters.newest().recovery();
        if self.has_countersigned_the_last_recovery() {
            self.known.recovery.resume();
        }
        self.drop_other_branches(turn);
        // The page that a station has found true may be of a dropped branch.
        self.station.iter_mut().for_each(Station::on_recovery);
        let text = format!("recovery {number} has taken hold, and the log resumes from it");
        turn.actions.push(Action::Notice(Severity::Warning, text));
    }

    /// A witness that is reinstalled later learns of the recovery again, and has forgotten anew.
    fn has_countersigned_the_last_recovery(&self) -> bool {
        let number = self.known.rosters.newest().recovery();
        self.known.log.countersigned().is_some_and(|it| it.number == number)
    }

    /// At a start: the recovery may have come in the file of rosters, or a crash between its saving and the mark's.
    pub(super) fn finish_taking_hold(&mut self) {
        let Some((roster, recovery)) = self.known.rosters.last_recovery() else { return };
        let slot = Recovery::first_slot(recovery.number);
        let may_be_unfinished =
            self.has_countersigned_the_last_recovery() && self.known.log.next_slot() <= slot + 1;
        if may_be_unfinished {
            self.known.recovery.make_whole_as_of(slot, roster.from_epoch);
        }
    }

    /// Also at each start, since the rosters may be newer than the disk, and a crash can undo an erasure.
    /// No peer would take a proof of a dropped roster, or count an answer that has one.
    pub(super) fn drop_other_branches(&mut self, turn: &mut Turn) {
        let Knowledge { rosters, log, history, .. } = &mut self.known;
        if rosters.newest().recovery() == 0 {
            return;
        }
        turn.actions.extend(history.drop_unproved(rosters));
        of_log(turn, log.resume(self.now_ms, rosters));
    }

    /// An honest peer's archive may still hold such a proof of `missed` or `undecided`, and its answer must count.
    pub(super) fn is_dropped_by_a_recovery(&self, proof: &Settled<Verdict>) -> bool {
        proof.value.level_mm().is_none()
            && proof.span.first < self.known.log.state().orders.resumed_from
            && is_of_a_dropped_roster(proof, &self.known.rosters)
    }

    /// For a witness's status, from which the operator collects it.
    pub(super) fn countersignature(&self) -> Option<(&'static str, String)> {
        let (approval, scope) =
            (self.known.log.countersigned()?.approval, self.known.rosters.charter().scope);
        let signed = Signed::new(approval, scope, self.witness.as_ref()?.identity());
        Some(("countersignature", serde_json::to_string(&signed).ok()?))
    }

    pub(super) fn warning_of_a_stuck_log(&self) -> Option<Warning> {
        let Knowledge { me, rosters, log, .. } = &self.known;
        if let Some(awaited) = log.awaited_recovery(rosters) {
            return Some(Warning::Countersigned(awaited.number));
        }
        rosters.newest().witness_seat(me)?;
        let idle_ms = self.now_ms.abs_diff(log.head()?.value.entry.time_ms);
        let is_stuck = log.key().is_some() && idle_ms > STUCK_EPOCHS * rosters.schedule().period_ms;
        is_stuck.then_some(Warning::LogStuck)
    }
}
