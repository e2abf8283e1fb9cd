//! Which attempts a station joins, how keenly, and whether it will stand behind their results.
//!
//! **Why one steady attempt runs at a time, though they may start more often.** A station joins none
//! while another is past its phase of keys, and wants one to go on only if every honest station has
//! joined it. So either all of them are delivered the same hellos, or no hellos can make a quorum.
//! When the next start comes, all are busy or none is.

use std::cmp::Reverse;

use super::Keeper;
use super::attempt::{Attempt, Note, Progress};
use super::causes::Cause;
use crate::ceremony::{Agenda, Ceremony, Pace, Phase, Zeal};
use crate::context::Cx;
use crate::statement::encode;

/// An attempt's pace, and its time.
pub type Start = (Pace, u64);

impl Keeper {
    /// How long founders wait for each other before they make the key without the absent.
    const FOUNDERS_PATIENCE_EPOCHS: u64 = 3;
    /// How long a swap waits for the incoming station before it seats it without a share.
    const SWAP_PATIENCE_EPOCHS: u64 = 2;
    /// After many failures, one quick attempt in so many goes on to the dealings.
    const RAREST_ATTEMPTS: u64 = 3;
    /// So many steady attempts may start at any stride. If they fail, a bad network may have left two
    /// groups of stations each busy when the other starts. So the later ones keep in step. If a share
    /// is lacking they may also be rescues, and their sharings then take turns.
    const PROMPT_ATTEMPTS: u64 = 3;

    fn is_founding(&self) -> bool {
        self.reign.sharing.is_none()
    }

    pub(super) fn is_strained(&self, now_ms: u64) -> bool {
        self.strain.is_felt(&self.timetable, now_ms)
    }

    /// Founders have no readings to keep up, and may share a machine that is swamped by their start.
    fn roll_call_ms(&self, pace: Pace, now_ms: u64) -> u64 {
        self.timetable.roll_call_ms(pace, self.is_founding() || self.is_strained(now_ms))
    }

    /// The next start at each pace that has not been set up yet, and can still be joined.
    fn coming_starts(&self, now_ms: u64) -> [Start; Pace::SLOWEST_FIRST.len()] {
        Pace::SLOWEST_FIRST.map(|pace| {
            let late_ms = self.roll_call_ms(pace, now_ms);
            // A start that lies further ahead was set up before the clock stepped back.
            let done_ms = Some(self.set_up_ms[pace as usize] + 1)
                .filter(|done_ms| *done_ms <= now_ms + 2 * self.timetable.round_ms);
            let earliest_ms = now_ms.saturating_sub(late_ms).max(done_ms.unwrap_or(0));
            (pace, self.timetable.next_start_ms(pace, earliest_ms.max(self.reign.from_ms)))
        })
    }

    /// An order that has just missed the start of a quick attempt would wait a whole epoch for the
    /// next. So that attempt stays open for a round, and counts if every station then joins it.
    fn stays_open(&self, pace: Pace) -> bool {
        pace == Pace::Quick && !self.is_founding()
    }

    fn causes_for(&self, (pace, start_ms): Start) -> impl Iterator<Item = Cause<'_>> {
        let by_ms = self.timetable.join_by_ms(pace, start_ms, self.is_founding());
        self.causes.all(&self.reign, self.timetable.head_start_ms(pace)).filter(move |cause| {
            let may_be_late = cause.order.is_some() && self.stays_open(pace);
            let grace_ms = if may_be_late { self.timetable.round_ms } else { 0 };
            by_ms.is_some_and(|by_ms| cause.since_ms <= by_ms + grace_ms)
                && cause.order.is_none_or(|it| start_ms <= it.order.expires_ms)
        })
    }

    pub(super) fn next_setup_ms(&self, now_ms: u64) -> Option<u64> {
        let starts = self.coming_starts(now_ms).into_iter().filter(|_| self.is_current);
        let wanted = starts.filter(|start| self.causes_for(*start).next().is_some());
        wanted.map(|(_, start_ms)| start_ms).min()
    }

    pub(super) fn set_up_attempts(&mut self, cx: &Cx) {
        for start @ (pace, start_ms) in self.coming_starts(cx.now_ms) {
            let can_join = || self.is_current && self.causes_for(start).next().is_some();
            if cx.now_ms < start_ms || self.stays_open(pace) && !can_join() {
                continue;
            }
            let last_ms = std::mem::replace(&mut self.set_up_ms[pace as usize], start_ms);
            if self.is_current && (pace != Pace::Steady || self.clear_link(start_ms)) {
                let mut attempts = self.attempts_for(start);
                for attempt in &mut attempts {
                    self.early.replay(cx, attempt);
                    self.set_patience(cx, attempt, last_ms);
                }
                self.attempts.extend(attempts);
                // Where two results are ready for one slot, the slower is the surer to be common.
                self.attempts.sort_by_key(|attempt| Reverse(attempt.agenda.pace));
            }
        }
    }

    /// One slow station must not cost a sound reach an epoch. But where the last quick attempt has
    /// not served, or a reading is overdue, many may be slow, and the roll call waits for them.
    fn set_patience(&self, cx: &Cx, attempt: &mut Attempt, last_start_ms: u64) {
        let Agenda { pace, start_ms, .. } = attempt.agenda;
        let is_retry = last_start_ms + self.timetable.stride_ms(pace) == start_ms;
        if let Progress::Running(ceremony) = &mut attempt.progress
            && (is_retry || cx.outcome(cx.epoch().saturating_sub(1)).is_none())
        {
            let until_ms = start_ms + self.timetable.roll_call_ms(pace, true);
            ceremony.wait_for(self.present.iter().flatten(), until_ms);
        }
    }

    /// Ends the long attempts that a swap outranks, and says whether a steady one may then start.
    fn clear_link(&mut self, start_ms: u64) -> bool {
        let is_dealt = |it: &Attempt| match &it.progress {
            Progress::Running(ceremony) => ceremony.phase() > Some(Phase::Keys),
            _ => false,
        };
        let mut attempts = std::mem::take(&mut self.attempts);
        let is_in_the_way = |it: &Attempt| {
            it.agenda.pace >= Pace::Steady && it.agenda.end_ms() > start_ms && self.is_outranked(it)
        };
        attempts.retain(|it| !is_in_the_way(it));
        self.attempts = attempts;
        let mut steady = self.attempts.iter().filter(|it| it.agenda.pace == Pace::Steady);
        !steady.any(|it| is_dealt(it) && it.agenda.end_ms() > start_ms)
    }

    fn attempts_for(&self, start @ (pace, start_ms): Start) -> Vec<Attempt> {
        let by_ms = self.timetable.join_by_ms(pace, start_ms, self.is_founding());
        let is_known_to_all =
            |cause: &Cause| Some(cause.since_ms + self.timetable.round_ms) <= by_ms;
        let causes: Vec<_> = self.causes_for(start).collect();
        match causes.first().filter(|most_pressing| is_known_to_all(most_pressing)) {
            // No honest station then stands behind another, and a swap repairs and refreshes too.
            Some(cause) => self.plan(cause, start, true).into_iter().collect(),
            // Two steady attempts do not fit one link. A slow repair is outranked before it ends.
            None => {
                let joined = if pace == Pace::Quick { causes.len() } else { 1 };
                causes.iter().take(joined).filter_map(|it| self.plan(it, start, false)).collect()
            }
        }
    }

    fn plan(
        &self,
        cause: &Cause,
        start @ (pace, start_ms): Start,
        vouched: bool,
    ) -> Option<Attempt> {
        let is_needed = self.seat().is_some() || cause.order.is_some() || self.has_pleas();
        let mut attempt =
            Attempt::plan(&self.reign, &self.timetable, cause, start).filter(|_| is_needed)?;
        attempt.vouched = vouched;
        attempt.agenda.roll_call_ms += self.roll_call_ms(pace, start_ms);
        let plea =
            self.causes.plea_to_bill(self.seat(), start_ms, self.timetable.head_start_ms(pace));
        let note = encode(&Note { plea, ended_before: self.ended_before });
        let zeal = self.zeal(&attempt, cause);
        let mut ceremony = Ceremony::new(attempt.agenda.clone(), &self.me, zeal, note)?;
        if self.sheds(&attempt.agenda, start_ms) {
            ceremony.abstain();
        }
        attempt.progress = Progress::Running(Box::new(ceremony));
        Some(attempt)
    }

    /// Newcomers who are just starting up are worth a short wait.
    fn zeal(&self, attempt: &Attempt, cause: &Cause) -> Zeal {
        let agenda = &attempt.agenda;
        let is_stuck = self.steady_attempts.dealt >= Self::PROMPT_ATTEMPTS;
        let is_due = attempt.vouched && (!is_stuck || self.timetable.is_in_step(agenda.start_ms));
        let epochs = match self.is_founding() {
            true => Self::FOUNDERS_PATIENCE_EPOCHS,
            false => Self::SWAP_PATIENCE_EPOCHS,
        };
        let is_futile = attempt.overfills(&attempt.draft.1, self.ended_before);
        if is_futile || self.rests(agenda, cause) || agenda.pace == Pace::Steady && !is_due {
            Zeal::Resting
        } else if agenda.start_ms < cause.since_ms + epochs * self.timetable.stride_ms(Pace::Quick)
        {
            Zeal::Patient
        } else if is_stuck && (cause.order.is_none() || self.has_pleas()) {
            Zeal::Desperate
        } else if self.doubts_newest_sharing() {
            Zeal::Doubtful
        } else {
            Zeal::Eager
        }
    }

    /// It takes 15 doubters to have an older sharing dealt. Liars and stations without a share are so
    /// many only if the newest has no honest quorum. The others doubt once, after it has lacked dealers.
    fn doubts_newest_sharing(&self) -> bool {
        self.seat().is_some_and(|me| self.causes.has_plea(me))
            || self.has_pleas() && self.steady_attempts.short_of_dealers == 1
    }

    /// Attempts may be failing because they overload the machine, which more of them would worsen.
    /// Liars can make a station rest from quick attempts for ever, so it must not from slower ones.
    fn rests(&self, agenda: &Agenda, cause: &Cause) -> bool {
        if agenda.pace != Pace::Quick {
            let settled_in_ms = cause.since_ms + self.timetable.span_ms(Pace::Certain);
            return self.is_founding() && agenda.start_ms < settled_in_ms;
        }
        let is_dealt = |attempt: &Attempt| match &attempt.progress {
            Progress::Running(ceremony) => ceremony.phase() > Some(Phase::Keys),
            _ => true,
        };
        let every = (1 + self.costly_failures / 2).min(Self::RAREST_ATTEMPTS);
        !agenda.turn.is_multiple_of(every)
            || self.is_founding() && self.attempts.iter().any(is_dealt)
    }
}
