//! Agreement on one epoch's level. Times count from the tick.
//!
//! 1. **Report.** At 0 each station signs its level and sends it to all.
//! 2. **Input.** At Δ each takes the statistic of the reports that it holds, and starts its own
//!    [broadcast](crate::broadcast) of it. It also lists its view, and is sent what it lacks.
//! 3. **Median.** When the broadcasts end, all honest stations hold the same inputs. They take the
//!    lower median, which honest inputs surround because they are the majority.
//! 4. **Tolerance.** A station decides that level once enough reports back it.

mod reports;

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Roster};

use self::reports::Reports;
use crate::broadcast::{Broadcast, Chain, Relay, Session};
use crate::context::Cx;
use crate::offence::Offence;
use crate::seats::{Seat, Seats, keys_of};
use crate::statement::{Statement, digest};
use crate::wire::{Message, Report, Step};
use crate::{Action, Charter, Lane};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    BeforeTick,
    Reporting,
    Broadcasting,
    /// Waiting for reports that back this level.
    Agreed(i32),
    Over,
}

/// The slow agreement of an epoch, as a liar must know it too.
pub fn slow_session(charter: &Charter, roster: &Roster, epoch: Epoch) -> Session {
    Session {
        tag: digest("slow agreement", &(roster.reach, roster.generation, epoch)),
        members: keys_of(&roster.stations),
        start_ms: charter.schedule.tick_ms(epoch) + charter.delta_ms,
        round_ms: charter.delta_ms,
        rounds: roster.quorum().one_honest(),
    }
}

pub(crate) struct Agreement {
    generation: u64,
    epoch: Epoch,
    tick_ms: u64,
    phase: Phase,
    reported: bool,
    reports: Reports,
    /// Stations that have been sent what their view lacked.
    supplied: Seats,
    slow: Broadcast<i32>,
    /// Chains wait a little, so that each peer gets many in one message.
    relays: Vec<Relay<i32>>,
    relay_at_ms: u64,
}

impl Agreement {
    pub fn new(charter: &Charter, roster: &Roster, me: Seat, epoch: Epoch) -> Self {
        Self {
            generation: roster.generation,
            epoch,
            tick_ms: charter.schedule.tick_ms(epoch),
            phase: Phase::BeforeTick,
            reported: false,
            reports: Reports::new(epoch),
            supplied: Seats::default(),
            slow: Broadcast::new(slow_session(charter, roster, epoch), me),
            relays: Vec::new(),
            relay_at_ms: u64::MAX,
        }
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn stations_heard(&self) -> usize {
        self.reports.first_hand().len()
    }

    pub fn wake_at_ms(&self) -> u64 {
        let phase_ends_ms = match self.phase {
            Phase::BeforeTick => self.tick_ms,
            Phase::Reporting => self.slow.session().start_ms,
            Phase::Broadcasting => self.slow.session().end_ms() + 1,
            Phase::Agreed(_) | Phase::Over => u64::MAX,
        };
        phase_ends_ms.min(self.relay_at_ms).max(self.tick_ms)
    }

    /// Rule 1.
    pub fn report(&mut self, cx: &mut Cx, roster: &Roster, level_mm: i32) {
        if !std::mem::replace(&mut self.reported, true) {
            let signature = cx.sign(Statement::Report { epoch: self.epoch, level_mm });
            self.send(cx, keys_of(&roster.stations), Step::Report(Report { level_mm, signature }));
        }
    }

    pub fn receive(
        &mut self,
        cx: &mut Cx,
        roster: &Roster,
        from: Seat,
        step: Step,
    ) -> Result<(), Offence> {
        let stations = roster.stations.len();
        match step {
            Step::Report(report) => self.reports.add_first_hand(roster, from, report),
            Step::View(view) if view.len() <= stations => {
                self.supply(cx, roster, from, &view);
                Ok(())
            }
            Step::Reports(reports) if reports.len() <= stations => reports
                .into_iter()
                .try_for_each(|(seat, report)| self.reports.add_second_hand(roster, seat, report)),
            Step::Chains(chains) if chains.len() <= 2 * stations => {
                chains.into_iter().try_for_each(|chain| self.accept(cx, chain))
            }
            _ => Err(Offence::Malformed),
        }
    }

    /// Returns the level to decide, once.
    pub fn advance(&mut self, cx: &mut Cx, roster: &Roster) -> Option<i32> {
        if self.phase == Phase::BeforeTick && cx.now_ms >= self.tick_ms {
            cx.act(Action::Sample(self.epoch));
            self.phase = Phase::Reporting;
        }
        if self.phase == Phase::Reporting && cx.now_ms >= self.slow.session().start_ms {
            self.give_input(cx, roster);
        }
        if cx.now_ms >= self.relay_at_ms {
            self.relay(cx);
        }
        if self.phase == Phase::Broadcasting && cx.now_ms > self.slow.session().end_ms() {
            self.phase = self.median(roster).map_or(Phase::Over, Phase::Agreed);
        }
        // Rule 4.
        let Phase::Agreed(level_mm) = self.phase else { return None };
        self.reports.back(level_mm, cx.charter.tolerance_mm, roster.quorum()).then(|| {
            self.phase = Phase::Over;
            level_mm
        })
    }

    /// Rule 2. The input is given even if the tolerance rule would refuse it: withholding it would
    /// hand the median to the liars.
    fn give_input(&mut self, cx: &mut Cx, roster: &Roster) {
        self.phase = Phase::Broadcasting;
        if let Some(input) = self.reports.statistic(roster.quorum()) {
            self.relays.push(self.slow.propose(cx.identity, input));
            self.relay(cx);
        }
        let view = self.reports.first_hand().iter().map(|(seat, report)| (*seat, report.level_mm));
        self.send(cx, keys_of(&roster.stations), Step::View(view.collect()));
    }

    fn supply(&mut self, cx: &mut Cx, roster: &Roster, peer: Seat, view: &[(Seat, i32)]) {
        let held = self.reports.first_hand().iter().map(|(seat, report)| (*seat, *report));
        let lacking: Vec<_> =
            held.filter(|(at, held)| !view.contains(&(*at, held.level_mm))).collect();
        if self.supplied.insert(peer) && !lacking.is_empty() {
            self.send(cx, [roster.stations[usize::from(peer)].key], Step::Reports(lacking));
        }
    }

    fn accept(&mut self, cx: &mut Cx, chain: Chain<i32>) -> Result<(), Offence> {
        if let Some(relay) = self.slow.receive(cx.identity, cx.now_ms, chain)? {
            let soon_ms = cx.now_ms + cx.charter.delta_ms / 4;
            self.relay_at_ms = self.relay_at_ms.min(soon_ms).min(relay.by_ms);
            self.relays.push(relay);
        }
        Ok(())
    }

    fn relay(&mut self, cx: &mut Cx) {
        self.relay_at_ms = u64::MAX;
        let mut bundles: BTreeMap<NodeKey, Vec<Chain<i32>>> = BTreeMap::new();
        for Relay { chain, to, .. } in self.relays.drain(..) {
            for peer in to {
                bundles.entry(peer).or_default().push(chain.clone());
            }
        }
        for (peer, chains) in bundles {
            self.send(cx, [peer], Step::Chains(chains));
        }
    }

    /// Rule 3.
    fn median(&self, roster: &Roster) -> Option<i32> {
        let mut inputs: Vec<i32> = self.slow.delivered().map(|(_, input)| *input).collect();
        inputs.sort_unstable();
        (inputs.len() >= roster.quorum().honest_alone()).then(|| inputs[(inputs.len() - 1) / 2])
    }

    fn send(&self, cx: &mut Cx, to: impl IntoIterator<Item = NodeKey>, step: Step) {
        let Self { generation, epoch, .. } = *self;
        cx.send(Lane::Urgent, to, Message::Epoch { generation, epoch, step });
    }
}
