//! What each step of the adopted list waits for (O3-O5, O8, O11).

use std::collections::BTreeMap;
use std::sync::Arc;

use basin_reading::{Epoch, Member, NodeKey, Page, Roster};

use super::readiness::needs_word_of;
use crate::consensus::round_ms;
use crate::log::{Log, State};
use crate::orders::{Enactment, OrdersReport, Ready, Step, StepState, Wait};
use crate::roster::{BadRoster, Change, Rosters};
use crate::seats::Seats;
use crate::statement::Signed;

/// The adopted list as one witness sees it at one moment, under the newest roster.
#[derive(Clone, Copy)]
pub struct Review<'a> {
    pub rosters: &'a Rosters,
    pub log: &'a Log,
    pub state: &'a State,
    pub time_ms: u64,
    /// The caller checks their signatures.
    pub ready: &'a [Signed<Ready>],
}

pub(super) fn wait_unless(is_met: bool, wait: impl FnOnce() -> Wait) -> Result<(), Wait> {
    if is_met { Ok(()) } else { Err(wait()) }
}

pub(super) fn names<'a>(members: impl IntoIterator<Item = &'a Arc<Member>>) -> Vec<String> {
    members.into_iter().map(|it| it.name.clone()).collect()
}

impl Review<'_> {
    pub fn report(&self) -> OrdersReport {
        let stations = self.rosters.newest().stations.iter();
        OrdersReport {
            number: self.state.orders.number,
            digest: self.state.orders.list.map(|it| it.digest),
            is_live: self.is_live(),
            steps: self.states(),
            held: self.log.higher_list().map(|(it, _)| it.statement.number),
            with_old_shares: names(stations.filter(|it| self.shares_with_a_leaver(&it.key))),
        }
    }

    /// The changes that wait for no other step.
    pub fn changes_in_turn(&self) -> Vec<Change> {
        let Some(list) = self.log.list().filter(|_| self.is_live()) else { return Vec::new() };
        let is_in_turn =
            |it: &StepState| it.is_pending() && !matches!(it, StepState::Waiting(Wait::Step(_)));
        let steps = list.statement.steps.iter().zip(self.states());
        steps.filter(|(_, state)| is_in_turn(state)).map(|(it, _)| it.change.clone()).collect()
    }

    /// The removal or move of a witness for which the words of this epoch speak. One word cannot speak for
    /// several, since a reach that can spare a dead witness may need a living one. So they take turns,
    /// in the list's order (O5).
    pub fn change_to_spare_for(&self, epoch: Epoch) -> Option<Change> {
        const EPOCHS_A_TURN: u64 = 3;
        let mut changes = Review { ready: &[], ..*self }.changes_in_turn();
        changes.retain(|change| match change {
            Change::RemoveWitness(it) | Change::Readdress { member: it, .. } => {
                self.rosters.newest().witness_seat(it).is_some()
            }
            _ => false,
        });
        let (roster, adoption) =
            (self.rosters.newest(), self.log.entry(self.state.orders.list?.entry)?);
        let first = roster.from_epoch.max(roster.schedule.epoch_at(adoption.time_ms));
        let turn =
            (epoch.saturating_sub(first) / EPOCHS_A_TURN).checked_rem(changes.len() as u64)?;
        Some(changes.swap_remove(turn as usize))
    }

    /// One for each step that is ready, in the list's order.
    pub(super) fn enactments(&self) -> impl Iterator<Item = Enactment> {
        let states = self.states();
        let indices = |is_wanted: fn(&StepState) -> bool| -> Seats {
            states.iter().zip(0..).filter(|(it, _)| is_wanted(it)).map(|(_, at)| at).collect()
        };
        let skipped = indices(|it| matches!(it, StepState::Skipped(_)));
        let ready = indices(|it| *it == StepState::Ready);
        ready.iter().filter_map(move |index| self.enactment(index, skipped))
    }

    fn enactment(&self, index: u8, skipped: Seats) -> Option<Enactment> {
        let (list, roster) = (self.log.list()?, self.rosters.newest());
        let step = list.statement.steps.get(usize::from(index))?;
        let heirs = self.heirs_behind((step, index));
        let needed = self.ready.iter().filter(|Signed { statement: it, .. }| {
            it.is_good(roster, self.time_ms)
                && (needs_word_of(&step.change, roster, &it.author)
                    || heirs.iter().any(|heir| heir.key == it.author))
        });
        let by_author = BTreeMap::from_iter(needed.map(|it| (it.statement.author, *it)));
        Some(Enactment {
            roster: crate::roster::digest(&self.next_roster(step).ok()?),
            from_epoch: self.date_of(step),
            change: step.change.clone(),
            warrant: list.warrant(index)?,
            ready: by_author.into_values().collect(),
            skipped,
            exposes_a_disk: !self.unguarded_leavers(step).is_empty(),
        })
    }

    /// The first tick that is a period and three rounds away, whichever is more. That leaves everybody
    /// time to learn of the roster, though faulty leaders waste two rounds (O4).
    pub(super) fn date(&self) -> Epoch {
        let roster = self.rosters.newest();
        let notice_ms = roster.schedule.period_ms.max(3 * round_ms(roster));
        let first = roster.schedule.epoch_at(self.time_ms.saturating_add(notice_ms - 1)) + 1;
        // While the last roster's date is still to come, a step waits, and is not inapplicable.
        first.max(roster.from_epoch.saturating_add(1))
    }

    /// A reach closes where a page ends, so that pages prove all of its history complete (O16).
    fn date_of(&self, step: &Step) -> Epoch {
        match (&step.change, self.state.first_unpaged()) {
            (Change::Close, Some(first)) => {
                first + self.date().saturating_sub(first).max(1).next_multiple_of(Page::EPOCHS)
            }
            _ => self.date(),
        }
    }

    pub(super) fn next_roster(&self, step: &Step) -> Result<Roster, BadRoster> {
        // The authority has shrunk the reach, so a dropped seat comes back only for its share's sake (K9).
        if let Change::Reseat { .. } = step.change {
            let lost = step.change.lost_station(self.rosters).ok_or(BadRoster::NoSuchMember)?;
            let mut sharings = self.log.bequeathed(step);
            if !sharings.any(|it| self.rosters.holder_of(it.keep(), lost).is_some()) {
                return Err(BadRoster::ShareIsErased);
            }
        }
        step.apply(self.rosters.newest(), self.date_of(step), |it| {
            self.rosters.last_listing(it).is_some()
        })
    }

    fn is_live(&self) -> bool {
        self.state.orders.list.is_some_and(|it| it.is_live(self.rosters.newest(), self.time_ms))
    }

    pub(super) fn has_expired(&self, index: u8, at_ms: u64) -> bool {
        self.log.list().is_some_and(|Signed { statement: list, .. }| {
            list.steps.get(usize::from(index)).is_some_and(|it| list.expiry_ms(it) <= at_ms)
        }) || self.gives_way_to_a_closing_ms(index).is_some_and(|it| it <= at_ms)
    }

    fn last_record_ms(&self) -> u64 {
        self.log.head().map_or(0, |it| it.value.entry.time_ms)
    }

    /// Whether a step has expired since the last record, while its list lives on. The steps that follow
    /// it wait for a record after its expiry, since it may have been settled elsewhere until then (O2).
    pub(super) fn has_a_fresh_lapse(&self) -> bool {
        let is_fresh = |(state, index): (&StepState, u8)| {
            *state == StepState::Lapsed && !self.has_expired(index, self.last_record_ms())
        };
        self.is_live() && self.states().iter().zip(0..).any(is_fresh)
    }

    pub(super) fn states(&self) -> Vec<StepState> {
        let steps = self.log.list().map_or(&[][..], |it| &it.statement.steps);
        let mut states = Vec::new();
        for (step, index) in steps.iter().zip(0..) {
            states.push(self.enacted(index).unwrap_or_else(|| self.pending(step, index, &states)));
        }
        // A thief must not stay on while other steps take their turns (O3).
        let is_a_vacate = |step: &Step| matches!(step.change, Change::Vacate(_));
        let ready = steps.iter().zip(&mut states).filter(|(_, it)| **it == StepState::Ready);
        let (vacates, others): (Vec<_>, Vec<_>) = ready.partition(|(step, _)| is_a_vacate(step));
        if !vacates.is_empty() {
            others.into_iter().for_each(|(_, it)| *it = StepState::Waiting(Wait::Vacate));
        }
        states
    }

    /// It goes by the rosters, which may arrive before their records.
    fn enacted(&self, index: u8) -> Option<StepState> {
        let adoption = self.log.entry(self.state.orders.list?.entry)?;
        let mut made = self.rosters.since(adoption.generation).iter().flat_map(|it| &it.amendment);
        let it = made.find(|it| it.origin() == Some((self.state.orders.number, index)))?;
        Some(StepState::Enacted { generation: it.generation, from_epoch: it.from_epoch })
    }

    fn pending(&self, step: &Step, index: u8, earlier: &[StepState]) -> StepState {
        let is_finished = |index: &u8| match earlier.get(usize::from(*index)) {
            Some(StepState::Enacted { .. } | StepState::Skipped(_)) => true,
            _ => self.has_expired(*index, self.last_record_ms()),
        };
        let awaited = step.conditions.after.iter().find(|it| !is_finished(it));
        let is_spent =
            self.state.orders.list.is_some_and(|it| it.enacted.with(it.skipped).contains(index));
        match (awaited, self.next_roster(step)) {
            (None, Err(why)) => StepState::Skipped(why.to_string()),
            _ if is_spent => StepState::Skipped("it was not applicable in its turn".into()),
            _ if !self.is_live() || self.has_expired(index, self.time_ms) => StepState::Lapsed,
            (Some(awaited), _) => StepState::Waiting(Wait::Step(*awaited)),
            (None, Ok(next)) => self
                .judge((step, index), &next)
                .map_or_else(StepState::Waiting, |()| StepState::Ready),
        }
    }

    /// The date comes last, so that the operator is told of a wait that will not end by itself.
    fn judge(&self, (step, index): (&Step, u8), next: &Roster) -> Result<(), Wait> {
        let roster = self.rosters.newest();
        // A waiver names the charter's stations, and is signed by the charter's authority (K2).
        let outdates_waivers = step.change.changes_a_station()
            || matches!(step.change, Change::Authority(_) | Change::Close);
        wait_unless(!outdates_waivers || self.state.founding.is_some(), || Wait::Founding)?;
        let heard = self.log.heard_of_the_lost(self.rosters, step);
        let heard = names(heard.iter().filter_map(|it| Some(self.rosters.last_listing(it)?.1)));
        wait_unless(heard.is_empty(), || Wait::Silence(heard))?;
        match &step.change {
            // K9: no sharing or erasure can be waited for, and the operator has accepted the lost disk.
            Change::SwapCalibrated { incoming, .. } | Change::Reseat { incoming, .. }
                if self.log.bequeathed(step).next().is_some() =>
            {
                self.judge_newcomer(incoming)?;
            }
            Change::SwapStation { .. } | Change::SwapCalibrated { .. } | Change::Resize(_) => {
                self.judge_old_shares(step)?;
                step.change.new_stations().try_for_each(|it| self.judge_newcomer(it))?;
                self.judge_leavers(step)?;
                wait_unless(self.are_all_dealt_to(), || Wait::Sharing)?;
                step.change.resize().map_or(Ok(()), |_| self.judge_shares())?;
            }
            Change::AddWitness(witness) => {
                self.judge_newcomer(witness)?;
                self.judge_quorum(step, next, None)?;
            }
            Change::RemoveWitness(leaver) => {
                self.judge_quorum(step, next, None)?;
                self.judge_history(step, next)?;
                self.judge_parts(step, leaver)?;
            }
            Change::Readdress { member, .. } if roster.witness_seat(member).is_some() => {
                self.judge_quorum(step, next, Some(*member))?;
            }
            Change::WireVersion(version) => self.judge_version(step, *version)?,
            _ => {}
        }
        let waits_for_gauges = self.waits_for_gauges((step, index), next);
        if waits_for_gauges {
            self.judge_gauges((step, index), next)?;
        }
        let has_come = roster.from_epoch <= roster.schedule.epoch_at(self.time_ms);
        wait_unless(has_come, || Wait::Date(roster.from_epoch))?;
        self.judge_notice(next, waits_for_gauges)
    }

    pub(super) fn word_of(&self, author: &NodeKey) -> Option<&Ready> {
        let mut words = self.ready.iter().map(|it| &it.statement);
        words.find(|it| it.author == *author && it.is_good(self.rosters.newest(), self.time_ms))
    }

    fn judge_newcomer(&self, newcomer: &Member) -> Result<(), Wait> {
        wait_unless(self.word_of(&newcomer.key).is_some(), || Wait::Newcomer(newcomer.name.clone()))
    }

    /// Each swap ends the plan under way. Swaps in a row would otherwise take away the holders of
    /// the last sharing faster than a new one is made.
    fn are_all_dealt_to(&self) -> bool {
        let holders = self.state.sharings.last().and_then(|it| self.rosters.get(it.generation));
        let mut seated = self.rosters.newest().stations.iter().filter(|it| !it.is_vacant());
        holders.is_some_and(|holders| {
            seated.all(|it| holders.station_seat(&it.key).is_some())
                && !self.rosters.since(holders.generation + 1).iter().any(|it| it.is_a_resize())
        })
    }

    /// A witness is out while it moves. One or two witnesses have none to spare, and move all the same.
    fn judge_quorum(&self, step: &Step, next: &Roster, mover: Option<NodeKey>) -> Result<(), Wait> {
        let others = next.witnesses.iter().filter(|it| Some(it.key) != mover);
        let adds_one = next.witnesses.len() > self.rosters.newest().witnesses.len();
        let spares = |word: &Ready| {
            word.whole_before != Ready::SPARES_NOBODY
                && self.change_to_spare_for(word.epoch).as_ref() == Some(&step.change)
        };
        let counts = |word: &Ready| adds_one || spares(word);
        let (ready, silent): (Vec<_>, Vec<_>) =
            others.partition(|it| self.word_of(&it.key).is_some_and(counts));
        let is_a_quorum = ready.len() >= next.witness_quorum().settling();
        wait_unless(is_a_quorum || silent.is_empty(), || Wait::Witnesses(names(silent)))
    }

    /// Whoever is excused, those that speak the version must be able to settle, and to sign unless the
    /// reach is dark anyway. Each witness judges that by what it hears, since a leader could leave words out.
    fn judge_version(&self, step: &Step, version: u32) -> Result<(), Wait> {
        let roster = self.rosters.newest();
        let speaks = |it: &&Arc<Member>| self.word_of(&it.key).is_some_and(|it| it.speaks(version));
        let can_sign =
            roster.stations.iter().filter(speaks).count() >= roster.quorum().honest_alone();
        let can_work = (can_sign || self.log.is_dark(roster))
            && roster.witnesses.iter().filter(speaks).count() >= roster.witness_quorum().settling();
        let is_excused = |key| can_work && step.conditions.excused.contains(key);
        let awaited = names(
            roster.members().filter(|it| !speaks(it) && !it.is_vacant() && !is_excused(&it.key)),
        );
        wait_unless(awaited.is_empty(), || Wait::Version(awaited))
    }
}
