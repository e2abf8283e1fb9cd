//! Agreeing whether a past epoch has a permit, before it is given up on the stations' word.
//!
//! When the witnesses are split, or there are none, liars may hold a permit. They could show it to
//! two honest stations just as the others waive the epoch, and sign with those two. So the stations
//! first hold a *trial*.
//!
//! Its grounds are the signed closings of enough witnesses to block the epoch. Whoever takes them
//! passes them on, so honest stations start within Δ of each other. Then a permit is taken only by
//! Dolev-Strong, in rounds of 2Δ: with `r` stations' signatures, until `r` rounds after the start.
//! So on a timely network all of them take it; or else all are left without one, take none for
//! another period, and meanwhile mark the epoch missed.

use std::collections::BTreeMap;

use basin_reading::{Epoch, Member, NodeKey, ReachId, Roster, Signature};

use crate::context::Cx;
use crate::offence::Offence;
use crate::seats::{Seat, Seats, seat_of};
use crate::statement::Statement;
use crate::tally::Endorsements;
use crate::wire::{Doubt, Mask, Window, named_by};

enum Phase {
    /// Waiting for its epochs to end.
    Called(Doubt),
    Open,
    Ended,
}

struct Trial {
    epochs: Mask,
    start_ms: u64,
    round_ms: u64,
    rounds: usize,
    phase: Phase,
}

impl Trial {
    fn round_end_ms(&self, round: usize) -> u64 {
        self.start_ms + self.round_ms * round.min(self.rounds) as u64
    }

    fn wake_at_ms(&self) -> u64 {
        match self.phase {
            Phase::Called(_) => self.start_ms,
            Phase::Open => self.round_end_ms(self.rounds),
            Phase::Ended => u64::MAX,
        }
    }
}

pub enum Turn {
    Opened(Doubt),
    Ended(Window, Mask),
}

/// Each is remembered until its epochs have outcomes, so that none is tried twice.
#[derive(Default)]
pub struct Trials(BTreeMap<Window, Vec<Trial>>);

impl Trials {
    /// Beyond so many, the oldest window is forgotten.
    const MAX_WINDOWS: usize = 64;
    /// Without witnesses a doubt needs no grounds, so a peer's is heeded for only so many epochs.
    /// A liar could otherwise have a newcomer write to everybody about each epoch that it lacks.
    const RECENT_EPOCHS: u64 = 64;

    pub fn wake_at_ms(&self) -> u64 {
        self.0.values().flatten().map(Trial::wake_at_ms).min().unwrap_or(u64::MAX)
    }

    fn of(&self, epoch: Epoch) -> Option<&Trial> {
        let trials = self.0.get(&Window::of(epoch))?;
        trials.iter().find(|trial| trial.epochs & Window::bit(epoch) != 0)
    }

    /// Calls a trial of those epochs that are unsettled, untried and truly in doubt.
    pub fn call(
        &mut self,
        cx: &Cx,
        roster: &Roster,
        from: NodeKey,
        doubt: &Doubt,
    ) -> Result<(), Offence> {
        let (window, now) = (doubt.window, cx.epoch());
        let is_groundless = roster.witnesses.is_empty() && from != cx.me();
        let oldest = if is_groundless { now.saturating_sub(Self::RECENT_EPOCHS) } else { 0 };
        let is_new = |epoch| {
            doubt.epochs & Window::bit(epoch) != 0
                && (roster.first_epoch.max(oldest)..=now).contains(&epoch)
                && cx.outcome(epoch).is_none()
                && self.of(epoch).is_none()
        };
        let new = window.mask(is_new);
        let doubted = if new == 0 { 0 } else { new & closed_by_enough(doubt, roster)? };
        let past = window.mask(|epoch| epoch < now);
        let starts = [(past, cx.now_ms), (!past, cx.charter.schedule.deadline_ms(now))];
        for (epochs, start_ms) in starts.map(|(epochs, start_ms)| (epochs & doubted, start_ms)) {
            if epochs != 0 {
                let (round_ms, phase) = (cx.deltas_ms(2), Phase::Called(doubt.clone()));
                let rounds = roster.quorum().one_honest();
                let trial = Trial { epochs, start_ms, round_ms, rounds, phase };
                self.0.entry(window).or_default().push(trial);
            }
        }
        if self.0.len() > Self::MAX_WINDOWS {
            self.0.pop_first();
        }
        Ok(())
    }

    pub fn is_open(&self, epoch: Epoch) -> bool {
        self.of(epoch).is_some_and(|trial| matches!(trial.phase, Phase::Open))
    }

    pub fn has_ended(&self, epoch: Epoch) -> bool {
        self.of(epoch).is_some_and(|trial| matches!(trial.phase, Phase::Ended))
    }

    /// Whether a permit with so many stations' signatures may be taken now. An epoch that is still
    /// unsettled a period after its trial was tried on a bad network, and then any permit will do.
    pub fn admits(&self, cx: &Cx, epoch: Epoch, signatures: usize) -> bool {
        self.of(epoch).is_none_or(|trial| match trial.phase {
            Phase::Called(_) => true,
            Phase::Open => cx.now_ms < trial.round_end_ms(signatures),
            Phase::Ended => {
                cx.now_ms > trial.round_end_ms(trial.rounds) + cx.charter.schedule.period_ms
            }
        })
    }

    /// Opens and ends the trials that are due.
    pub fn advance(&mut self, cx: &Cx) -> Vec<Turn> {
        let mut turns = Vec::new();
        for (window, trials) in &mut self.0 {
            for trial in trials.iter_mut().filter(|trial| cx.now_ms >= trial.wake_at_ms()) {
                let epochs = window.sift(trial.epochs, |epoch| cx.outcome(epoch).is_none());
                match std::mem::replace(&mut trial.phase, Phase::Ended) {
                    _ if epochs == 0 => {}
                    Phase::Called(doubt) => {
                        trial.phase = Phase::Open;
                        turns.push(Turn::Opened(Doubt { epochs, ..doubt }));
                    }
                    Phase::Open | Phase::Ended => turns.push(Turn::Ended(*window, epochs)),
                }
            }
        }
        turns
    }

    /// Forgets the trials that are settled, or that lie ahead because the clock has stepped back.
    pub fn tidy(&mut self, cx: &Cx) {
        let latest_ms = cx.charter.schedule.deadline_ms(cx.epoch());
        self.0.retain(|window, trials| {
            let is_unsettled = |epoch| cx.outcome(epoch).is_none();
            trials.retain(|it| {
                it.start_ms <= latest_ms && window.epochs(it.epochs).any(is_unsettled)
            });
            !trials.is_empty()
        });
    }
}

/// The epochs that enough witnesses to block them have truly closed. Without witnesses, all.
fn closed_by_enough(doubt: &Doubt, roster: &Roster) -> Result<Mask, Offence> {
    let closed = |epochs| Statement::closed(doubt.window, epochs, roster);
    let blocking = roster.witness_quorum().blocking();
    signed_by_enough(roster.reach, &roster.witnesses, blocking, &doubt.closings, closed)
}

/// The epochs on which so many members have truly signed the statement.
pub fn signed_by_enough(
    reach: ReachId,
    members: &[Member],
    needed: usize,
    signed: &[(Seat, Mask, Signature)],
    statement: impl Fn(Mask) -> Statement<'static>,
) -> Result<Mask, Offence> {
    let seats: Seats = signed.iter().map(|(seat, ..)| *seat).collect();
    if seats.len() != signed.len() || !seats.without(Seats::all(members.len())).is_empty() {
        return Err(Offence::Signers);
    }
    let genuine = signed.iter().filter(|(seat, epochs, signature)| {
        statement(*epochs).is_signed_by(reach, &members[usize::from(*seat)].key, signature)
    });
    Ok(covered(genuine, needed))
}

/// The epochs that so many have named, whether or not their signatures are good.
pub fn covered<'a>(
    signed: impl IntoIterator<Item = &'a (Seat, Mask, Signature)>,
    needed: usize,
) -> Mask {
    named_by(signed.into_iter().map(|(_, epochs, _)| *epochs), needed)
}

/// Adds this station to a Dolev-Strong chain, and returns the stations that are yet to sign.
pub fn countersign(
    cx: &Cx,
    roster: &Roster,
    chain: &mut Endorsements,
    statement: Statement,
) -> Vec<NodeKey> {
    let signers: Seats = chain.0.iter().map(|(seat, _)| *seat).collect();
    let Some(me) = seat_of(&roster.stations, &cx.me()).filter(|me| !signers.contains(*me)) else {
        return Vec::new();
    };
    chain.0.push((me, cx.sign(statement)));
    Seats::all(roster.stations.len()).without(signers).keys(&roster.stations)
}
