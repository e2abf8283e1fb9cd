//! An exhaustive model of the stations' wait, and of the unanimous permit that spares it (A6, A7, C2).
//! It shares no code with the protocol.
//!
//! One witness is honest and timely. All others lie, so each of two levels has a proposal and an ordinary
//! permit from the start, which the liars show to anybody at any time. Each level needs the share of one
//! timely honest station, and station `n` is asked for level `n`. A unit of time is Δ/2. A message takes
//! one unit at most, and may overtake any other.
//!
//! A station that holds a unanimous permit signs without an echo to that witness. Both stations have
//! promised to speak up by a set time unless they hold one, which matters only where the witness dies.
//! At that time they may put the promise off, once.
#![cfg(test)]

use std::collections::BTreeSet;

const DELTA: u8 = 2;

/// A condition of the rule, which a test may leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Condition {
    EveryWitnessOfTheRoster,
    EveryWitnessThatItDials,
    PrecommitsAndNotPrevotes,
    RoundZero,
    OpenEpoch,
    RosterKnownBeforeTheTick,
    NoPrecommitBesideARival,
    NoPrecommitUnderAPage,
    ProposalSavedWithThePrecommit,
    ProposalShownToAll,
    AskingAsPromised,
    PromiseThatIsEarlyEnough,
    PuttingOffReplacesTheTime,
    PuttingOffTooLateIsAQuestion,
}
use Condition::*;

/// What happens beside the lies. In each scene the wait alone leaves one reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Scene {
    Plain,
    /// Level 0 is permitted under a roster that does not seat the honest witness. That is the roster before
    /// (R3), or the last that the station knows, of whose witnesses the liars have stolen all keys.
    FormerWitnesses,
    /// Level 0 is of a roster that the liars reveal during the epoch, and level 1 of the one before.
    LateRoster,
    /// The witness is parked or restarts, and stations lose their disks, any number of times.
    Restarts,
    /// Before any share, the witness loses its disk or is put back from a copy.
    LostDisk,
    /// The liars settle a page over the epoch, and the witness drops its proposals.
    Page,
    /// The epoch goes to later rounds and may be undecided, while the stations' clocks call it open.
    SlowClocks,
    /// The witness dies 3Δ after the first share.
    Death,
}
use Scene::*;

const SCENES: [Scene; 8] =
    [Plain, FormerWitnesses, LateRoster, Restarts, LostDisk, Page, SlowClocks, Death];

/// Each is to or from one station.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Message {
    Echo { with_prevotes: bool },
    AskProposal,
    PutOff,
    AskPrevotes,
    Rival,
    Paged,
    RosterToStation,
    RosterToWitness,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Station {
    /// From its echo on: how many more instants it must see out.
    wait: Option<u8>,
    has_sent_prevotes: bool,
    is_warned: bool,
    has_signed: bool,
    roster_known_for: Option<u8>,
}

/// The honest witness. The arrays are by level.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Witness {
    holds: [bool; 2],
    has_saved: [bool; 2],
    prevoted: Option<usize>,
    precommitted: Option<usize>,
    precommitted_later: [bool; 2],
    /// The time until it sends the level that it has precommitted to every station (A8).
    joins_in: Option<u8>,
    dies_in: Option<u8>,
    /// It leaves out the stations that have not spoken, since their promise was early enough.
    trusts_promises: bool,
    has_asked: [bool; 2],
    has_put_off: [bool; 2],
    knows_the_roster: bool,
    is_paged: bool,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    stations: [Station; 2],
    witness: Witness,
    is_past: bool,
    /// The time until the stations speak up.
    promised_in: Option<u8>,
    /// By how much they will then put the promise off, and whether they have.
    puts_off_by: Option<u8>,
    is_put_off: bool,
    /// Each with its station, and whether it must arrive before more time passes.
    mail: BTreeSet<(Message, usize, bool)>,
}

impl State {
    fn send(&mut self, message: Message, station: usize) {
        self.mail.insert((message, station, false));
    }

    fn echo(&mut self, station: usize, with_prevotes: bool) {
        let it = &mut self.stations[station];
        (it.wait, it.has_sent_prevotes) = (Some(DELTA + 1), with_prevotes);
        self.send(Message::Echo { with_prevotes }, station);
    }

    fn deliver(&mut self, message: Message, at: usize) {
        let (station, witness) = (self.stations[at], self.witness);
        match message {
            Message::Echo { .. } | Message::AskProposal if witness.dies_in == Some(0) => {}
            Message::PutOff => self.witness.has_put_off[at] = true,
            Message::AskProposal => {
                self.witness.has_asked[at] = true;
                if witness.precommitted == Some(1 - at) && witness.joins_in.is_none() {
                    self.send(Message::Rival, at);
                }
            }
            Message::Echo { .. } if witness.is_paged => self.send(Message::Paged, at),
            Message::Echo { with_prevotes } => {
                if witness.holds[1 - at] {
                    self.send(Message::Rival, at);
                }
                if !witness.holds[at] && !with_prevotes {
                    self.send(Message::AskPrevotes, at);
                } else if !witness.holds[at] && (at == 1 || witness.knows_the_roster) {
                    (self.witness.holds[at], self.witness.has_saved[at]) = (true, true);
                    self.send(Message::Rival, 1 - at);
                }
            }
            Message::AskPrevotes if station.wait.is_some() && !station.has_sent_prevotes => {
                self.echo(at, true)
            }
            Message::AskPrevotes => {}
            // It cannot check a proposal of a roster that it does not know.
            Message::Rival if at == 1 && station.roster_known_for.is_none() => {}
            Message::Rival | Message::Paged => self.stations[at].is_warned = true,
            Message::RosterToStation if station.roster_known_for.is_none() => {
                self.stations[at].roster_known_for = Some(0);
                self.send(Message::RosterToWitness, 0);
            }
            Message::RosterToWitness if !witness.knows_the_roster => {
                self.witness.knows_the_roster = true;
                (0..2).for_each(|it| self.send(Message::RosterToStation, it));
            }
            Message::RosterToStation | Message::RosterToWitness => {}
        }
    }

    fn pass_time(&mut self, model: Model) {
        self.mail = self.mail.iter().map(|&(message, at, _)| (message, at, true)).collect();
        let sooner = |it: Option<u8>| it.map(|it| it.saturating_sub(1));
        for it in &mut self.stations {
            it.wait = sooner(it.wait);
            it.roster_known_for = it.roster_known_for.map(|it| DELTA.min(it + 1));
        }
        self.promised_in = sooner(self.promised_in);
        if self.promised_in.take_if(|it| *it == 0).is_some() && model.has(AskingAsPromised) {
            let silent = (0..2).filter(|at| self.stations[*at].wait.is_none());
            let silent = Vec::from_iter(silent);
            self.promised_in = self.puts_off_by.take();
            self.is_put_off |= self.promised_in.is_some();
            let word = self.promised_in.map_or(Message::AskProposal, |_| Message::PutOff);
            silent.into_iter().for_each(|at| self.send(word, at));
        }
        let it = &mut self.witness;
        (it.joins_in, it.dies_in) = (sooner(it.joins_in), sooner(it.dies_in));
        if let (Some(_), Some(level)) = (it.joins_in.take_if(|it| *it == 0), it.precommitted)
            && (!it.trusts_promises || it.has_asked[1 - level])
        {
            self.send(Message::Rival, 1 - level);
        }
    }

    /// Nothing is promised of a wait during which the witness is away, so the stations begin afresh.
    fn interrupt(&mut self) {
        self.mail.clear();
        for it in &mut self.stations {
            (it.wait, it.has_sent_prevotes, it.is_warned) = Default::default();
        }
    }

    /// It is up again two epochs later.
    fn restart_the_witness(&mut self) {
        self.interrupt();
        (self.witness.holds, self.witness.joins_in) = (self.witness.has_saved, None);
        self.is_past = true;
    }
}

#[derive(Clone, Copy)]
struct Model {
    witnesses: usize,
    scene: Scene,
    left_out: Option<Condition>,
}

impl Model {
    fn has(self, condition: Condition) -> bool {
        self.left_out != Some(condition)
    }

    /// Whether the liars can show this station a permit that spares it the wait.
    fn is_unanimous(self, state: &State, level: usize) -> bool {
        let it = state.witness;
        let has_voted = it.precommitted == Some(level)
            || (it.precommitted_later[level] && !self.has(RoundZero))
            || (it.prevoted == Some(level) && !self.has(PrecommitsAndNotPrevotes));
        let is_seated = self.scene != FormerWitnesses || level == 1;
        let votes = self.witnesses - usize::from(is_seated && !has_voted);
        let needed = self.witnesses - usize::from(!self.has(EveryWitnessOfTheRoster));
        let is_late_roster = self.scene == LateRoster && level == 0;
        votes >= needed
            && (is_seated || !self.has(EveryWitnessThatItDials))
            && (!state.is_past || self.scene == SlowClocks || !self.has(OpenEpoch))
            && !(is_late_roster && self.has(RosterKnownBeforeTheTick))
    }

    fn moves_of_a_station(self, state: &State, at: usize, next: &mut dyn FnMut(Move)) {
        let it = state.stations[at];
        if it.wait.is_none() && (at == 1 || it.roster_known_for == Some(DELTA)) {
            [false, true].into_iter().for_each(|prevotes| next(&|it| it.echo(at, prevotes)));
        }
        let knows_the_roster = at == 1 || it.roster_known_for.is_some();
        let may_sign = it.wait == Some(0) || (knows_the_roster && self.is_unanimous(state, at));
        if may_sign && !it.is_warned {
            next(&|it| {
                it.stations[at].has_signed = true;
                it.witness.dies_in =
                    it.witness.dies_in.or((self.scene == Death).then_some(3 * DELTA));
            });
        }
        if self.scene == LateRoster {
            next(&|it| it.deliver(Message::RosterToStation, at));
        }
    }

    fn votes(self, state: &State, level: usize, next: &mut dyn FnMut(Move)) {
        let it = state.witness;
        let is_barred = it.is_paged && self.has(NoPrecommitUnderAPage);
        if is_barred || it.dies_in == Some(0) || (level == 0 && !it.knows_the_roster) {
            return;
        }
        if state.is_past {
            // A leader cites the lock, and a rival bars no vote.
            return next(&|it| it.witness.precommitted_later[level] = true);
        }
        if it.prevoted.is_none() && !self.has(PrecommitsAndNotPrevotes) {
            next(&|it| it.witness.prevoted = Some(level));
        }
        // It needs no prevote of its own, so this is also a witness that has shed the epoch.
        if it.precommitted.is_none() && !(it.holds[1 - level] && self.has(NoPrecommitBesideARival))
        {
            next(&|State { witness: it, promised_in, is_put_off, .. }| {
                let is_heard = it.has_put_off[1 - level] && self.has(PuttingOffReplacesTheTime);
                let known_in = promised_in.filter(|_| !*is_put_off || is_heard);
                it.trusts_promises = known_in.is_none_or(|it| it + 1 < 3 * DELTA)
                    || !self.has(PromiseThatIsEarlyEnough);
                (it.precommitted, it.holds[level]) = (Some(level), true);
                it.has_saved[level] |= self.has(ProposalSavedWithThePrecommit);
                it.joins_in = self.has(ProposalShownToAll).then_some(3 * DELTA);
            });
        }
    }

    fn faults(self, state: &State, next: &mut dyn FnMut(Move)) {
        match self.scene {
            Restarts => {
                next(&State::interrupt);
                next(&State::restart_the_witness);
            }
            LostDisk if state.stations.iter().all(|it| !it.has_signed) => {
                for kept in [[false, false], [true, false], [false, true]] {
                    next(&|it| {
                        (0..2).for_each(|level| it.witness.has_saved[level] &= kept[level]);
                        it.restart_the_witness();
                    });
                }
            }
            Page => next(&|it| (it.witness.is_paged, it.witness.holds) = (true, [false; 2])),
            LateRoster => next(&|it| it.deliver(Message::RosterToWitness, 0)),
            SlowClocks => next(&|it| it.is_past = true),
            _ => {}
        }
    }

    fn states(self) -> BTreeSet<State> {
        let mut first = State::default();
        if self.scene != LateRoster {
            first.witness.knows_the_roster = true;
            first.stations.iter_mut().for_each(|it| it.roster_known_for = Some(DELTA));
        }
        // In the other scenes nobody speaks up, and so the witness shows its level to nobody.
        let times = [Some(1), Some(4 * DELTA)];
        let promises = match self.scene {
            Death => [times.map(|it| (it, None)), times.map(|it| (Some(1), it))].concat(),
            _ => vec![(None, None)],
        };
        let with = |(promised_in, puts_off_by)| State { promised_in, puts_off_by, ..first.clone() };
        let mut queue = Vec::from_iter(promises.into_iter().map(with));
        let mut seen = BTreeSet::from_iter(queue.clone());
        while let Some(state) = queue.pop() {
            let next = &mut |change: Move| {
                let mut new = state.clone();
                change(&mut new);
                queue.extend(seen.insert(new.clone()).then_some(new));
            };
            for at in 0..2 {
                self.moves_of_a_station(&state, at, next);
                self.votes(&state, at, next);
            }
            self.faults(&state, next);
            for letter @ &(message, at, _) in &state.mail {
                let is_a_question = message == Message::PutOff
                    && state.witness.precommitted.is_some()
                    && self.has(PuttingOffTooLateIsAQuestion);
                let message = if is_a_question { Message::AskProposal } else { message };
                next(&|it| {
                    it.mail.remove(letter);
                    it.deliver(message, at);
                });
            }
            if state.mail.iter().all(|(.., is_due)| !is_due) {
                next(&|it| it.pass_time(self));
            }
        }
        seen
    }
}

type Move<'a> = &'a dyn Fn(&mut State);

fn has_two_readings(state: &State) -> bool {
    state.stations.iter().all(|it| it.has_signed)
}

#[test]
fn a6_a_unanimous_permit_needs_no_wait_and_gets_no_second_level_signed() {
    // All but one lie, so their number changes only how many votes a permit has.
    let others = [4, 6, 7].into_iter().flat_map(|it| [(it, Plain), (it, FormerWitnesses)]);
    for (witnesses, scene) in SCENES.map(|it| (5, it)).into_iter().chain(others) {
        let states = Model { witnesses, scene, left_out: None }.states();
        println!("{witnesses} witnesses, {scene:?}: {} states", states.len());
        assert!(!states.iter().any(has_two_readings), "{witnesses} witnesses, {scene:?}");
        let is_early = |it: &Station| it.has_signed && it.wait.is_none();
        assert!(states.iter().any(|it| is_early(&it.stations[1])), "nobody is spared the echo");
    }
}

#[test]
fn a6_without_any_one_condition_two_levels_are_signed() {
    for (condition, scene) in [
        (EveryWitnessOfTheRoster, Plain),
        (EveryWitnessThatItDials, FormerWitnesses),
        (PrecommitsAndNotPrevotes, Plain),
        (RoundZero, SlowClocks),
        (OpenEpoch, LostDisk),
        (RosterKnownBeforeTheTick, LateRoster),
        (NoPrecommitBesideARival, Plain),
        (NoPrecommitUnderAPage, Page),
        (ProposalSavedWithThePrecommit, Restarts),
        (ProposalShownToAll, Death),
        (AskingAsPromised, Death),
        (PromiseThatIsEarlyEnough, Death),
        (PuttingOffReplacesTheTime, Death),
        (PuttingOffTooLateIsAQuestion, Death),
    ] {
        let states = Model { witnesses: 5, scene, left_out: Some(condition) }.states();
        assert!(states.iter().any(has_two_readings), "{condition:?} is not needed");
    }
}
