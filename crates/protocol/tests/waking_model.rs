//! Exhaustive models of parking and of waking ahead (L2, A6, T3). They share no code with the protocol.
//!
//! **One level.** Three witnesses lie, so each of two levels has a proposal and a permit, which the liars show at
//! any time. The liars say that they serve, so a station counts a quorum if it believes that either honest
//! witness does. Station `n` is asked for level `n`. A unit of time is Δ/2. A message takes one unit at most,
//! and may overtake any other. The two honest witnesses park, wake and tell the stations whenever they like.
#![cfg(test)]

use std::collections::BTreeSet;

const DELTA: u8 = 2;
/// Parkings and wakings, of both witnesses together. Three pass too, and take minutes.
const CHANGES: u8 = 2;

/// A condition of the rule, which a test may leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Condition {
    ServingBeforeItSaysSo,
    ServedDeltaBeforeTheEcho,
    ProposalsShownOnParking,
}
use Condition::*;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mode {
    Parked,
    /// It has woken, and has not told the stations.
    Ahead,
    Serving,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Message {
    Echo {
        station: usize,
        witness: usize,
    },
    Notice {
        station: usize,
        witness: usize,
        number: u8,
        serves: bool,
    },
    /// The proposal of the level that this station is not asked for.
    Rival {
        station: usize,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Witness {
    mode: Mode,
    notices: u8,
    levels: [bool; 2],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Station {
    /// Each witness's newest notice, and for how long it has served by that.
    notices: [(u8, Option<u8>); 2],
    /// Since its echo.
    waited: Option<u8>,
    knows_the_rival: bool,
    has_signed: bool,
}

impl Station {
    fn has_been_served_for(&self, time: u8) -> bool {
        self.notices.iter().any(|(_, served)| served.is_some_and(|it| it >= time))
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    witnesses: [Witness; 2],
    stations: [Station; 2],
    /// With whether each must arrive before more time passes.
    flying: BTreeSet<(Message, bool)>,
    changes: u8,
}

impl State {
    fn new(serving: [bool; 2]) -> Self {
        let mode = |serves| if serves { Mode::Serving } else { Mode::Parked };
        let witnesses =
            serving.map(|it| Witness { mode: mode(it), notices: 0, levels: [false; 2] });
        let notices = serving.map(|it| (0, it.then_some(DELTA)));
        let station = Station { notices, waited: None, knows_the_rival: false, has_signed: false };
        Self { witnesses, stations: [station; 2], flying: BTreeSet::new(), changes: 0 }
    }

    fn send(&mut self, message: Message) {
        self.flying.insert((message, false));
    }

    fn tell(&mut self, witness: usize, serves: bool) {
        self.witnesses[witness].notices += 1;
        let number = self.witnesses[witness].notices;
        (0..2).for_each(|station| self.send(Message::Notice { station, witness, number, serves }));
    }

    fn deliver(&mut self, message: Message, settling: u8) {
        match message {
            Message::Echo { witness, .. } if self.witnesses[witness].mode == Mode::Parked => {}
            Message::Echo { station, witness } => {
                self.witnesses[witness].levels[station] = true;
                if self.witnesses[witness].levels[1 - station] {
                    self.send(Message::Rival { station });
                }
            }
            Message::Notice { station, witness, number, serves } => {
                let station = &mut self.stations[station];
                if station.notices[witness].0 < number {
                    station.notices[witness] = (number, serves.then_some(0));
                }
                // The echo counts only if a witness that still serves did so before it.
                let is_void = |waited: &mut u8| {
                    !station
                        .notices
                        .iter()
                        .any(|it| it.1.is_some_and(|it| it >= settling + *waited))
                };
                let mut waited = station.waited;
                waited.take_if(is_void);
                station.waited = waited;
            }
            Message::Rival { station } => self.stations[station].knows_the_rival = true,
        }
    }

    fn steps(&self, without: Option<Condition>) -> Vec<Self> {
        let settling = if without == Some(ServedDeltaBeforeTheEcho) { 0 } else { DELTA };
        let mut steps = Vec::new();
        let mut step = |change: &dyn Fn(&mut Self)| {
            steps.push(self.clone());
            steps.last_mut().into_iter().for_each(change);
        };
        for flight in &self.flying {
            step(&|it| {
                it.flying.remove(flight);
                it.deliver(flight.0, settling);
            });
        }
        let is_mail_read = self.flying.iter().all(|(_, is_due)| !is_due);
        if is_mail_read {
            step(&|it| it.pass_time());
        }
        for (id, witness) in self.witnesses.iter().enumerate() {
            let may_change = self.changes < CHANGES;
            if witness.mode == Mode::Parked && may_change {
                step(&|it| (it.witnesses[id].mode, it.changes) = (Mode::Ahead, it.changes + 1));
                if without == Some(ServingBeforeItSaysSo) {
                    step(&|it| {
                        it.changes += 1;
                        it.tell(id, true);
                    });
                }
            }
            if witness.mode == Mode::Ahead {
                step(&|it| {
                    it.witnesses[id].mode = Mode::Serving;
                    it.tell(id, true);
                });
            }
            if witness.mode != Mode::Parked && may_change {
                step(&|it| it.park(id, without != Some(ProposalsShownOnParking)));
            }
        }
        for (id, station) in self.stations.iter().enumerate() {
            if station.has_signed || station.knows_the_rival {
                continue;
            }
            if station.waited.is_none() && station.has_been_served_for(settling) {
                step(&|it| it.echo(id));
            }
            if station.waited == Some(DELTA) && is_mail_read {
                step(&|it| it.stations[id].has_signed = true);
            }
        }
        steps
    }

    fn park(&mut self, id: usize, shows: bool) {
        (self.witnesses[id].mode, self.changes) = (Mode::Parked, self.changes + 1);
        self.tell(id, false);
        for level in (0..2).filter(|_| shows) {
            if self.witnesses[id].levels[level] {
                self.send(Message::Rival { station: 1 - level });
            }
        }
    }

    /// A station sends nothing to a witness that has parked the reach.
    fn echo(&mut self, station: usize) {
        self.stations[station].waited = Some(0);
        for witness in 0..2 {
            if self.stations[station].notices[witness].1.is_some() {
                self.send(Message::Echo { station, witness });
            }
        }
    }

    fn pass_time(&mut self) {
        self.flying = self.flying.iter().map(|(message, _)| (*message, true)).collect();
        for station in &mut self.stations {
            station.waited = station.waited.map(|it| DELTA.min(it + 1));
            for (_, served) in &mut station.notices {
                *served = served.map(|it| (2 * DELTA).min(it + 1));
            }
        }
    }
}

/// The most levels that any schedule gets signed.
fn most_levels(without: Option<Condition>) -> usize {
    let mut open = Vec::from([[false; 2], [true, false], [true; 2]].map(State::new));
    let (mut seen, mut most) = (BTreeSet::new(), 0);
    while let Some(state) = open.pop().filter(|_| most < 2) {
        most = most.max(state.stations.iter().filter(|it| it.has_signed).count());
        open.extend(state.steps(without).into_iter().filter(|it| seen.insert(it.clone())));
    }
    most
}

#[test]
fn l2_a6_no_schedule_of_parking_and_waking_ahead_gets_two_levels_signed() {
    assert_eq!(most_levels(None), 1);
}

#[test]
fn l2_a6_each_condition_is_needed() {
    for condition in [ServingBeforeItSaysSo, ServedDeltaBeforeTheEcho, ProposalsShownOnParking] {
        assert_eq!(most_levels(Some(condition)), 2, "{condition:?}");
    }
}

/// **The tick.** A station takes a notice for the bound of its time plus Δ. If that is not behind the station's
/// clock, it goes by that clock, and otherwise by the bound. Times are in Δ/2 from the true tick.
#[test]
fn t3_a_notice_makes_no_report_early_by_over_delta_and_a_timely_one_makes_none_late() {
    let delta = i32::from(DELTA);
    for (sent, delay, station_ahead) in (-40..40)
        .flat_map(|sent| (0..40).map(move |delay| (sent, delay)))
        .flat_map(|(sent, delay)| (-10..80).map(move |ahead| (sent, delay, ahead)))
    {
        let (came, bound) = (sent + delay, sent + delta);
        let is_borne_out = bound >= came + station_ahead;
        let bound_shows_the_tick = if is_borne_out { came } else { came - bound };
        let reports = came.max(-station_ahead).max(bound_shows_the_tick);
        assert!(reports >= -delta, "{sent} {delay} {station_ahead}");
        assert!(is_borne_out || delay > 1 || station_ahead > 1, "a timely station must ask");
    }
}
