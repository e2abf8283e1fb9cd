//! Starting attempts, driving them, and proposing what they yield.

use basin_reading::NodeKey;

use super::attempt::{Attempt, Progress};
use super::causes::Cause;
use super::charge::Ancestor;
use super::vault::Tag;
use super::{Keeper, Message, Standing, generation_digest, send};
use crate::ceremony::{self, Agenda, Ceremony, Failure, Harvest, Pace, Phase, Tools, Zeal};
use crate::context::Cx;
use crate::machine::Severity;
use crate::motion::{Claim, Motion};
use crate::statement::encode;

impl Keeper {
    /// How long founders wait for each other before they make the key without the absent.
    const FOUNDERS_PATIENCE_EPOCHS: u64 = 3;
    /// How long a swap waits for the incoming station before it seats it without a share.
    const SWAP_PATIENCE_EPOCHS: u64 = 2;
    /// After many failures, one quick attempt in so many goes on to the dealings.
    const RAREST_ATTEMPTS: u64 = 3;
    /// While so many shares wait for their slots to be settled, no attempt is joined.
    const MAX_PENDING_SHARES: usize = 32;

    /// The next start at each pace that has not been set up yet.
    fn coming_starts(&self, now_ms: u64) -> [(Pace, u64); 2] {
        [Pace::Certain, Pace::Quick].map(|pace| {
            let start_ms = self.timetable.next_start_ms(pace, now_ms.max(self.reign.from_ms));
            let done = self.set_up_ms[pace as usize] == start_ms;
            (pace, self.timetable.next_start_ms(pace, start_ms + u64::from(done)))
        })
    }

    fn causes_for(&self, (pace, start_ms): (Pace, u64)) -> impl Iterator<Item = Cause<'_>> {
        let mut by_ms = self.timetable.join_by_ms(pace, start_ms);
        // Founders who have just started are busy enough.
        if pace == Pace::Certain && self.reign.sharing.is_none() {
            by_ms = by_ms.saturating_sub(self.timetable.stride_ms(Pace::Quick));
        }
        self.causes.all(&self.reign).filter(move |cause| {
            cause.since_ms <= by_ms && cause.order.is_none_or(|it| start_ms <= it.order.expires_ms)
        })
    }

    pub(super) fn next_step_ms(&self, now_ms: u64) -> Option<u64> {
        let starts = self.coming_starts(now_ms).into_iter();
        let setups = starts.filter(|start| self.causes_for(*start).next().is_some());
        let steps = self.attempts.iter().flat_map(|attempt| {
            let window_ms = self.timetable.proposing_ms(&attempt.agenda);
            let step_ms = match &attempt.progress {
                Progress::Running(ceremony) => ceremony.wake_at_ms(),
                _ => None,
            };
            step_ms.into_iter().chain([window_ms.end() + 1])
        });
        setups.map(|(_, start_ms)| self.timetable.setup_ms(start_ms)).chain(steps).min()
    }

    pub(super) fn set_up_attempts(&mut self, cx: &mut Cx, standing: &Standing) {
        for (pace, start_ms) in self.coming_starts(cx.now_ms) {
            if cx.now_ms < self.timetable.setup_ms(start_ms) {
                continue;
            }
            self.set_up_ms[pace as usize] = start_ms;
            if !self.is_current(standing)
                || self.pending_slots().count() >= Self::MAX_PENDING_SHARES
            {
                continue;
            }
            let (start, mut attempts) = ((pace, start_ms), Vec::new());
            for (rank, cause) in self.causes_for(start).enumerate() {
                attempts.extend(self.plan(cx, &cause, rank == 0, start, None));
                if let Some(ancestor) = self.rescue_for(start).filter(|_| cause.order.is_none()) {
                    attempts.extend(self.plan(cx, &cause, true, start, Some(ancestor)));
                }
            }
            for attempt in attempts {
                cx.count(match pace {
                    Pace::Quick => "basin_ceremonies_total{pace=\"quick\"}",
                    Pace::Certain => "basin_ceremonies_total{pace=\"certain\"}",
                });
                self.attempts.push(attempt);
            }
        }
    }

    fn plan(
        &self,
        cx: &Cx,
        cause: &Cause,
        most_pressing: bool,
        (pace, start_ms): (Pace, u64),
        rescue: Option<&Ancestor>,
    ) -> Option<Attempt> {
        let mut attempt =
            Attempt::plan(&self.reign, &self.timetable, cause, (pace, start_ms), rescue)?;

        let known_to_all_ms = cause.since_ms + self.timetable.round_ms;
        let slot_is_free = !self.attempts.iter().any(|it| it.vouched && it.slot == attempt.slot);
        attempt.vouched = most_pressing
            && slot_is_free
            && known_to_all_ms <= self.timetable.join_by_ms(pace, start_ms);

        let plea = self.causes.plea_to_bill(self.seat(), start_ms);
        let note = plea.map(|plea| encode(&plea)).unwrap_or_default();
        let zeal = self.zeal(cx, &attempt.agenda, cause);
        let ceremony = Ceremony::new(attempt.agenda.clone(), &self.me, zeal, note)?;
        attempt.progress = Progress::Running(Box::new(ceremony));
        Some(attempt)
    }

    /// Newcomers who are just starting up are worth a short wait. And attempts that keep failing
    /// become rarer, since the cause may be that they overload the machine.
    fn zeal(&self, cx: &Cx, agenda: &Agenda, cause: &Cause) -> Zeal {
        let every = (1 + self.costly_failures / 2).min(Self::RAREST_ATTEMPTS);
        let turn = self.timetable.turn(agenda.pace, agenda.start_ms);
        let patience = match agenda.previous {
            Some(_) => Self::SWAP_PATIENCE_EPOCHS,
            None => Self::FOUNDERS_PATIENCE_EPOCHS,
        };
        if agenda.pace == Pace::Quick && !turn.is_multiple_of(every) {
            Zeal::Resting
        } else if agenda.end_ms() < cause.since_ms + patience * cx.charter.schedule.period_ms {
            Zeal::Patient
        } else {
            Zeal::Eager
        }
    }

    pub(super) fn on_ceremony(&mut self, cx: &Cx, from: &NodeKey, message: ceremony::Message) {
        let named = self.attempts.iter_mut().find_map(|attempt| match &mut attempt.progress {
            Progress::Running(ceremony) if ceremony.tag() == message.tag => Some(ceremony),
            _ => None,
        });
        if let Some(ceremony) = named {
            ceremony.receive(cx.identity, cx.now_ms, from, message);
        }
    }

    pub(super) fn drive_attempts(&mut self, cx: &mut Cx, standing: &Standing) -> Option<Motion> {
        let mut motion = None;
        for mut attempt in std::mem::take(&mut self.attempts) {
            let window_ms = self.timetable.proposing_ms(&attempt.agenda);
            // If the clock has stepped back, the attempt could otherwise wait for years.
            let is_remote = cx.now_ms + 2 * self.timetable.round_ms < attempt.agenda.start_ms;
            if cx.now_ms > *window_ms.end() || is_remote {
                self.give_up(cx, &attempt);
                continue;
            }
            self.run_ceremony(cx, &mut attempt);
            if motion.is_none() && standing.may_decide && window_ms.contains(&cx.now_ms) {
                motion = self.propose(&mut attempt);
            }
            if !matches!(attempt.progress, Progress::Over) {
                self.attempts.push(attempt);
            }
        }
        motion
    }

    fn run_ceremony(&mut self, cx: &mut Cx, attempt: &mut Attempt) {
        let Progress::Running(ceremony) = &mut attempt.progress else { return };
        let share = attempt.agenda.previous.as_ref().and_then(|it| self.vault.share(it));
        let tools = &mut Tools { identity: cx.identity, share, rng: cx.rng };
        for (to, message) in ceremony.poll(cx.now_ms, tools) {
            send(cx, to, Message::Ceremony(message));
        }
        match ceremony.take_result() {
            Some(Ok(harvest)) => self.save_and_confirm(cx, attempt, harvest),
            Some(Err(Failure::Postponed)) => attempt.progress = Progress::Over,
            Some(Err(failure)) => {
                self.note_failure(cx, failure.to_string());
                attempt.progress = Progress::Over;
            }
            None => {}
        }
    }

    /// The share is on the disk before anybody is told of it.
    fn save_and_confirm(&mut self, cx: &mut Cx, attempt: &mut Attempt, harvest: Harvest) {
        let successor = attempt.successor(&self.reign, &harvest);
        let digest = generation_digest(&successor.roster);
        if attempt.agenda.pace == Pace::Quick {
            attempt.awaited = harvest.holders;
        }
        if let Some(share) = harvest.share {
            let (generation, slot) = (successor.number(), attempt.slot);
            self.vault.keep(cx, Tag { generation, slot, sharing: harvest.sharing }, share);
            self.confirmations.take(self.me, digest);
            send(cx, attempt.agenda.members(), Message::Confirm(digest));
        }
        attempt.progress = Progress::Confirming(Box::new(successor), digest);
    }

    fn propose(&self, attempt: &mut Attempt) -> Option<Motion> {
        let Progress::Confirming(successor, digest) = &attempt.progress else { return None };
        if !attempt.is_confirmed_by(self.confirmations.seats(&successor.roster, digest)) {
            return None;
        }
        let (generation, claim) =
            (self.reign.roster.generation, Claim::Successor(successor.clone()));
        attempt.progress = Progress::Over;
        let has_say = attempt.vouched && self.seat().is_some();
        has_say.then_some(Motion { generation, epoch: attempt.slot, claim })
    }

    fn give_up(&mut self, cx: &mut Cx, attempt: &Attempt) {
        let why = match &attempt.progress {
            Progress::Confirming(successor, digest) => {
                let confirmed = self.confirmations.seats(&successor.roster, digest).len();
                let stations = successor.roster.stations.len();
                format!("{confirmed} of {stations} stations confirmed the same new shares in time")
            }
            Progress::Running(it) if it.phase() == Some(Phase::Dealings) => {
                "a station that offered to deal did not".to_owned()
            }
            _ => return self.last_failure = Some(Failure::Postponed.to_string()),
        };
        self.note_failure(cx, why);
    }

    fn note_failure(&mut self, cx: &mut Cx, why: String) {
        cx.count("basin_ceremonies_failed_total");
        self.costly_failures += 1;
        if self.last_failure.as_ref() != Some(&why) {
            cx.notice(Severity::Info, format!("a key ceremony failed, and will be retried: {why}"));
            self.last_failure = Some(why);
        }
    }
}
