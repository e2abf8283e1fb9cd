//! Orders that are handed in (O2), and a node's word that it is ready for a step (O5).

use basin_reading::Epoch;

use super::fitness::{clock_fault, hears_the_stations};
use super::{Node, Turn, of_log};
use crate::enactment::Review;
use crate::log::Post;
use crate::orders::{BadList, List, Order, Ready};
use crate::restart::Slots;
use crate::roster::{BadRoster, Change, Waiver};
use crate::statement::{Signed, decode};
use crate::view::{Knowledge, View};
use crate::vote::Span;
use crate::wire::{self, Message, ToWitness};

/// After so many epochs without a reading, the stations count as dark.
const DARK_EPOCHS: u64 = 12;

impl Node {
    pub(super) fn on_order(&mut self, turn: &mut Turn, bytes: &[u8]) -> Result<(), String> {
        match decode(bytes).map_err(|_| "that is not an order")? {
            Order::Amend(it) => self.add_rosters(turn, None, &[it]).map_err(|bad| bad.to_string()),
            Order::List(_) if self.witness.is_none() => Err("only a witness takes a list".into()),
            Order::List(list) => self.on_list(turn, list).map_err(|bad| bad.to_string()),
            Order::Recover(request) => self.on_recovery_request(turn, &request),
            Order::Found(waiver) => self.on_waiver(turn, waiver),
        }
    }

    /// A list that is held or adopted already is no error, so a sender may repeat itself.
    fn on_list(&mut self, turn: &mut Turn, list: Signed<List>) -> Result<(), BadList> {
        let Knowledge { log, rosters, .. } = &mut self.known;
        let (orders, held) = (log.state().orders, log.higher_list().map(|(it, _)| &it.statement));
        let is_adopted = orders.list.is_some_and(|it| it.digest == list.statement.digest());
        if is_adopted || held == Some(&list.statement) {
            return Ok(());
        }
        list.check_adoption(rosters, orders.number, self.now_ms)?;
        let given = list.statement.number;
        if let Some(rival) = held.filter(|it| it.number >= given) {
            return Err(BadList::Number { given, last: rival.number });
        }
        of_log(turn, log.post(self.now_ms, rosters, Post::List(list)));
        self.stir();
        Ok(())
    }

    /// K2. Once there is a key it has nothing left to do.
    fn on_waiver(&mut self, turn: &mut Turn, waiver: Signed<Waiver>) -> Result<(), String> {
        let Knowledge { log, rosters, .. } = &mut self.known;
        let charter = rosters.charter();
        let checked = waiver.check(charter.scope, &charter.settings.authority);
        checked.map_err(|_| BadRoster::Signature.to_string())?;
        if log.state().founding.is_none() {
            of_log(turn, log.post(self.now_ms, rosters, Post::Waiver(waiver)));
            self.stir();
        }
        Ok(())
    }

    pub(super) fn announce_readiness(&mut self, turn: &mut Turn) {
        let (view, Knowledge { me, rosters, log, .. }) = (turn.view(&self.known), &self.known);
        if !self.announcer.is_awaited(self.now_ms, rosters, log) || !self.is_ready(view) {
            return;
        }
        let can_spare = || {
            let change = review(view).change_to_spare_for(view.epoch());
            change.is_some_and(|it| self.health.fitness.can_spare_for(view, &it))
        };
        let ready = Ready {
            author: *me,
            roster: rosters.newest().scope,
            epoch: view.epoch(),
            whole_before: match &self.station {
                Some(it) => {
                    let vault = it.holder().vault();
                    let has_a_share =
                        log.state().sharings.iter().any(|it| vault.share_of(it).is_some());
                    Ready::of_a_station(has_a_share, it.has_a_level(view.epoch()))
                }
                None if can_spare() => self.observations.vouched_before,
                None => Ready::SPARES_NOBODY,
            },
            wire_versions: (wire::VERSIONS.0, self.announcer.installed.unwrap_or(wire::VERSIONS.1)),
        };
        if let Some(signed) = self.announcer.announce(rosters, ready) {
            turn.send(
                rosters.newest().witness_keys(),
                &Message::ToWitness(ToWitness::Ready(signed)),
            );
        }
    }

    fn is_ready(&self, view: View) -> bool {
        let roster = view.known.rosters.newest();
        let can_work = match &self.station {
            Some(station) => {
                station.holder().has_posted_a_key(roster, &view.known.log)
                    || view.known.log.makes_me_an_heir()
            }
            None => {
                can_vote(view)
                    && (hears_the_stations(view, roster) || are_stations_dark(view))
                    && !self.health.fitness.is_at_an_old_address(view, roster)
            }
        };
        can_work && view.known.recovery.greeting.has_heard_witnesses(roster)
    }
}

pub(super) fn changes_in_turn(view: View) -> Vec<Change> {
    review(view).changes_in_turn()
}

fn review(View { known, now, .. }: View<'_>) -> Review<'_> {
    let Knowledge { rosters, log, .. } = known;
    Review { rosters, log, state: log.state(), time_ms: now.unix_ms, ready: &[] }
}

/// A newcomer has no votes that it could have forgotten (C5). But it raises the quorum, so its clock
/// must do for the log. That of a seated witness counts only where a living one is to go.
fn can_vote(view: View) -> bool {
    let roster = view.known.rosters.newest();
    let next = Span::one(roster.from_epoch.max(view.epoch() + 1));
    let is_a_newcomer = roster.witness_seat(&view.known.me).is_none();
    let is_able = match is_a_newcomer {
        true => clock_fault(view, roster).is_none(),
        false => view.may_vote(Slots::Epochs(next)),
    };
    is_able && view.is_on_time(roster)
}

/// Then no reading is at stake, and a dead witness must still be replaceable. A greeting tells nothing
/// of epochs under a page, so those count as signed until they have been fetched.
fn are_stations_dark(view: View) -> bool {
    let may_be_signed = |epoch: Epoch| match view.ledger.outcome(epoch) {
        Some(outcome) => outcome.level_mm().is_some(),
        None => view.known.log.state().page.is_some_and(|(_, last)| epoch <= last),
    };
    !(view.epoch().saturating_sub(DARK_EPOCHS - 1)..=view.epoch()).any(may_be_signed)
}
