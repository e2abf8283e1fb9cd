//! An exhaustive model of how one epoch closes (C3 to C6, R3). It shares no code with the protocol.
//!
//! A witness that restarts sits the present round out, so disks are lost between rounds. Any message may
//! be lost. Liars vote for everything, and may cite any quorum of prevotes. Stations are left out, since
//! they only help. A loss is *seen* if the witness keeps its mark, and otherwise it is *put back*.
#![cfg(test)]

use std::collections::BTreeSet;

const ROUNDS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Value {
    Level,
    Missed,
    Undecided,
}
use Value::{Level, Missed, Undecided};

/// A lock is its round and its value.
type Lock = Option<(usize, Value)>;

/// The round of the lock that a leader cites, and what it proposes.
type Motion = (Option<usize>, Value);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Witness {
    /// A bit for each roster that seats it. The first is the epoch's own.
    seats: u8,
    lock: Lock,
    tentative: Lock,
    /// The lock that its mark names, and that it no longer holds.
    lost: Lock,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    honest: Vec<Witness>,
    /// What a quorum has prevoted in each past round.
    prevoted: Vec<Option<Value>>,
    settled: BTreeSet<Value>,
    losses: usize,
}

#[derive(Clone, Copy)]
struct Model {
    /// How many witnesses each roster seats. Each adds or removes one, and the liars are in all.
    sizes: &'static [usize],
    liars: usize,
    losses: usize,
    are_losses_seen: bool,
    /// The rule that the protocol has: a lock on `undecided` leaves the lock on a level in place.
    keeps_locks_apart: bool,
    /// C4: how many oaths of others free a witness from its lock on a level, once the epoch is undecided.
    freeing_oaths: usize,
}

fn reassuring(witnesses: usize) -> usize {
    (2 * witnesses + 1) / 3
}

impl Model {
    fn of(sizes: &'static [usize], liars: usize, losses: usize) -> Self {
        let freeing_oaths = reassuring(sizes[0]);
        Self { sizes, liars, losses, are_losses_seen: true, keeps_locks_apart: true, freeing_oaths }
    }

    fn put_back(self) -> Self {
        Self { are_losses_seen: false, ..self }
    }

    fn quorum(self, roster: usize) -> usize {
        self.sizes[roster] - 1
    }

    fn start(self) -> State {
        let mut seats = vec![1_u8; self.sizes[0] - self.liars];
        for (roster, pair) in (1..).zip(self.sizes.windows(2)) {
            seats.iter_mut().for_each(|it| *it |= (*it >> (roster - 1) & 1) << roster);
            match pair[1] > pair[0] {
                true => seats.push(1 << roster),
                false => seats[0] &= !(1 << roster),
            }
        }
        let honest = seats.into_iter().map(|seats| Witness { seats, ..Witness::default() });
        State { honest: honest.collect(), ..State::default() }
    }

    /// C4, C5.
    fn prevotes(witness: Witness, value: Value, cited: Option<usize>) -> bool {
        let held = if value == Missed { witness.lock } else { witness.lock.max(witness.tentative) };
        let is_locked = held
            .is_some_and(|(round, it)| Some(round) > cited && (it == Level) != (value == Level));
        let has_forgotten = witness.lost.is_some_and(|(_, it)| value != Undecided && it != value);
        !is_locked && !has_forgotten
    }

    /// How many of these honest witnesses prevote the value, beside so many liars that do.
    fn votes(self, state: &State, of: &[Witness], liars: usize, motion: Motion) -> usize {
        let (cited, value) = motion;
        let count = |cited| of.iter().filter(|it| Self::prevotes(**it, value, cited)).count();
        let is_closed = value == Missed && state.settled.contains(&Undecided);
        let are_freed = is_closed && count(cited) + liars >= self.freeing_oaths;
        count(if are_freed { Some(ROUNDS) } else { cited })
    }

    /// C5: a witness that has lost a lock takes the newest of enough others that remember theirs.
    fn restore(self, state: &State, at: usize, next: &mut Vec<State>) {
        let mut locks = BTreeSet::new();
        for bits in 0..1_u32 << state.honest.len() {
            let answers =
                (0..).zip(&state.honest).filter(|it| bits >> it.0 & 1 == 1).map(|it| it.1);
            let remember = answers.clone().all(|it| it.lost.is_none() && it.seats & 1 == 1);
            if remember && answers.clone().count() + self.liars >= reassuring(self.sizes[0]) {
                locks.insert(answers.map(|it| it.lock).max().flatten());
            }
        }
        for lock in locks {
            let mut state = state.clone();
            (state.honest[at].lock, state.honest[at].lost) = (lock, None);
            next.push(state);
        }
    }

    /// A quorum has prevoted the value. Any of the honest see that, lock and precommit.
    fn lock(self, state: &State, value: Value, roster: usize, next: &mut Vec<State>) {
        let lock = Some((state.prevoted.len(), value));
        for lockers in 0..1_u32 << state.honest.len() {
            let (mut state, mut votes) = (state.clone(), self.liars);
            for (_, it) in (0..).zip(&mut state.honest).filter(|(at, _)| lockers >> at & 1 == 1) {
                votes += usize::from(it.seats >> roster & 1);
                match value == Undecided && self.keeps_locks_apart {
                    true => it.tentative = lock,
                    false => (it.lock, it.lost) = (lock, None),
                }
            }
            state.settled.extend((votes >= self.quorum(roster)).then_some(value));
            state.prevoted.push(Some(value));
            next.push(state);
        }
    }

    fn steps(self, state: &State) -> Vec<State> {
        let mut next = Vec::new();
        if state.prevoted.is_empty() {
            [Level, Missed].into_iter().for_each(|it| self.lock(state, it, 0, &mut next));
            return next;
        }
        let cited =
            (0..).zip(&state.prevoted).filter_map(|(round, it)| Some((Some(round), (*it)?)));
        let weakened = cited.clone().filter(|it| it.1 == Missed).map(|it| (it.0, Undecided));
        for (cited, value) in cited.chain(weakened).chain([(None, Missed), (None, Undecided)]) {
            // R3: only the epoch's own witnesses swear.
            for roster in 0..if value == Missed { 1 } else { self.sizes.len() } {
                let seated = state.honest.iter().filter(|it| it.seats >> roster & 1 == 1);
                let votes =
                    self.votes(state, &Vec::from_iter(seated.copied()), self.liars, (cited, value));
                if votes + self.liars >= self.quorum(roster) {
                    self.lock(state, value, roster, &mut next);
                }
            }
        }
        for at in (0..state.honest.len()).filter(|_| state.losses < self.losses) {
            let (mut state, Witness { seats, lock, lost, .. }) = (state.clone(), state.honest[at]);
            let lost = lock.max(lost).filter(|it| self.are_losses_seen && it.1 != Undecided);
            state.honest[at] = Witness { seats, lost, ..Witness::default() };
            next.push(State { losses: state.losses + 1, ..state });
        }
        for at in (0..state.honest.len()).filter(|at| state.honest[*at].lost.is_some()) {
            self.restore(state, at, &mut next);
        }
        next
    }

    fn reaches(self, is_it: impl Fn(&State) -> bool) -> bool {
        let (mut seen, mut open) = (BTreeSet::new(), vec![self.start()]);
        while let Some(mut state) = open.pop() {
            state.honest.sort_unstable();
            if is_it(&state) {
                return true;
            }
            if state.prevoted.len() < ROUNDS && seen.insert(state.clone()) {
                open.extend(self.steps(&state));
            }
        }
        false
    }

    fn denies_a_reading(self) -> bool {
        self.reaches(|it| it.settled.contains(&Level) && it.settled.contains(&Missed))
    }

    /// A permit of a closed epoch could be signed after the next epoch's.
    fn breaks_the_order(self) -> bool {
        self.reaches(|it| it.settled.contains(&Level) && it.settled.len() > 1)
    }

    /// Whether some honest quorum cannot settle `missed` on an epoch that is closed as undecided.
    fn can_stay_undecided(self, is_excused: impl Fn(&State) -> bool) -> bool {
        self.reaches(|state| {
            let all_but = |out: usize| {
                let up = (0..).zip(&state.honest).filter(|it| self.liars > 0 || it.0 != out);
                self.votes(state, &Vec::from_iter(up.map(|it| *it.1)), 0, (None, Missed))
            };
            state.settled.contains(&Undecided)
                && !is_excused(state)
                && (0..state.honest.len()).any(|out| all_but(out) < self.quorum(0))
        })
    }

    /// Whether some honest quorum of the newest roster cannot close the epoch in one round. Its leader
    /// cites a lock only where one of them is locked on a level.
    fn can_stop(self, is_excused: impl Fn(&Witness) -> bool) -> bool {
        let roster = self.sizes.len() - 1;
        self.reaches(|state| {
            let seated =
                Vec::from_iter(state.honest.iter().filter(|it| it.seats >> roster & 1 == 1));
            let quorums = (0..1_u32 << seated.len())
                .filter(|it| it.count_ones() as usize == self.quorum(roster))
                .map(|bits| Vec::from_iter((0..seated.len()).filter(|at| bits >> at & 1 == 1)));
            quorums.map(|it| Vec::from_iter(it.into_iter().map(|at| *seated[at]))).any(|quorum| {
                let has_a_level = quorum.iter().any(|it| matches!(it.lock, Some((_, Level))));
                let newest = quorum.iter().map(|it| it.lock.max(it.tentative)).max().flatten();
                let cited = newest.filter(|_| has_a_level);
                let value = if matches!(cited, Some((_, Level))) { Level } else { Undecided };
                let agrees = |it: &Witness| Self::prevotes(*it, value, cited.map(|it| it.0));
                !quorum.iter().all(agrees) && !quorum.iter().any(&is_excused)
            })
        })
    }
}

/// The sizes that a swap passes through, two at a time, and the faults that they bear.
const STEPS: [(&[usize], usize); 4] = [(&[4, 5], 1), (&[5, 4], 1), (&[5, 6], 2), (&[6, 5], 2)];

#[test]
fn two_of_five_that_lie_or_are_put_back_break_no_order_and_deny_no_reading() {
    for (sizes, faults) in [(&[4][..], 1), (&[5], 2)].into_iter().chain(STEPS) {
        for liars in 0..=faults {
            let model = Model::of(sizes, liars, faults - liars).put_back();
            assert!(!model.breaks_the_order(), "{sizes:?}, {liars} lying");
        }
    }
    assert!(Model::of(&[5], 2, 1).put_back().denies_a_reading());
    assert!(Model::of(&[4], 1, 1).put_back().denies_a_reading());
}

#[test]
fn losses_that_are_seen_can_break_the_order_but_deny_no_reading() {
    for sizes in [&[4][..], &[5], &[4, 5]] {
        assert!(!Model::of(sizes, 1, 3).denies_a_reading(), "{sizes:?}");
        assert!(Model::of(sizes, 1, 2).breaks_the_order(), "{sizes:?}");
    }
}

/// Liars can help to restore a witness that has lost its lock, and so get its oath.
#[test]
fn a_seen_loss_beside_all_the_liars_allowed_denies_a_reading_whether_or_not_oaths_free_a_lock() {
    for model in [Model::of(&[5], 2, 1), Model::of(&[5, 4], 1, 1)] {
        assert!(model.denies_a_reading());
        assert!(Model { freeing_oaths: usize::MAX, ..model }.denies_a_reading());
    }
}

/// A round on `undecided` has failed after its prevotes, and then one on the level has.
fn has_swung_back(state: &State) -> bool {
    let mut since = state.prevoted.iter().skip_while(|it| **it == Some(Level));
    since.any(|it| *it == Some(Level))
}

#[test]
fn five_witnesses_leave_no_epoch_undecided_beside_a_faulty_one_unless_the_rounds_swing_back() {
    for (sizes, liars) in [(&[5], 0), (&[5], 1), (&[6], 0), (&[6], 1)] {
        let model = Model::of(sizes, liars, 0);
        assert!(!model.can_stay_undecided(has_swung_back), "{sizes:?}, {liars} lying");
        assert!(model.can_stay_undecided(|_| false), "{sizes:?}, {liars} lying");
        assert!(Model { freeing_oaths: usize::MAX, ..model }.can_stay_undecided(has_swung_back));
    }
}

/// The locked witness hears two oaths. It cannot tell a silent liar from a liar that swears beside an
/// honest witness that has lost its lock on a permitted level.
#[test]
fn four_witnesses_must_choose_between_an_undecided_epoch_and_a_false_missed() {
    assert!(Model::of(&[4], 1, 0).can_stay_undecided(has_swung_back));
    let eased = |losses| Model { freeing_oaths: 2, ..Model::of(&[4], 1, losses) };
    assert!(!eased(0).can_stay_undecided(has_swung_back) && eased(1).denies_a_reading());
}

#[test]
fn a_proof_of_undecided_must_not_free_a_lock_by_itself() {
    assert!(Model { freeing_oaths: 0, ..Model::of(&[5], 1, 2) }.denies_a_reading());
}

#[test]
fn a_lock_on_undecided_must_not_take_the_place_of_a_lock_on_a_level() {
    assert!(Model { keeps_locks_apart: false, ..Model::of(&[4], 1, 1) }.denies_a_reading());
}

#[test]
fn a_second_change_of_witnesses_must_wait_until_the_epoch_is_closed() {
    assert!(Model::of(&[4, 5, 4], 1, 0).denies_a_reading());
}

/// One that has lost a lock on `missed` votes for no level, since a client may have been told `missed`.
#[test]
fn any_quorum_of_the_newest_roster_closes_the_epoch_unless_one_has_lost_a_lock_on_missed() {
    for sizes in [&[4][..], &[5], &[5, 4]] {
        let model = Model::of(sizes, 1, 2);
        assert!(!model.can_stop(|it| matches!(it.lost, Some((_, Missed)))), "{sizes:?}");
        assert!(model.can_stop(|_| false), "{sizes:?}");
    }
}
