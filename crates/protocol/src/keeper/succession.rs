//! Driving attempts, and proposing what they yield.

use basin_reading::NodeKey;

use super::attempt::{Attempt, Progress, date};
use super::traffic::lane;
use super::vault::Tag;
use super::{Keeper, Message, Standing, generation_digest, send};
use crate::ceremony::{self, Failure, Harvest, Pace, Phase, Tools};
use crate::context::Cx;
use crate::machine::Severity;
use crate::motion::{Claim, Motion};
use crate::wire;

impl Keeper {
    pub(super) fn next_step_ms(&self, cx: &Cx) -> Option<u64> {
        let step_ms = |attempt: &Attempt| {
            let end_ms = self.expiry_ms(attempt) + 1;
            let wake_ms = match &attempt.progress {
                Progress::Running(ceremony) => ceremony.wake_at_ms(),
                _ => [self.ripe_ms(cx, attempt), attempt.confirmed_everywhere_ms(cx.charter)]
                    .into_iter()
                    .filter(|ms| *ms > cx.now_ms)
                    .min(),
            };
            wake_ms.map_or(end_ms, |wake_ms| wake_ms.min(end_ms))
        };
        self.attempts.iter().map(step_ms).min()
    }

    fn is_confirmed(&self, attempt: &Attempt) -> bool {
        let Progress::Confirming(successor, digest) = &attempt.progress else { return false };
        attempt.is_confirmed_by(self.confirmations.seats(&successor.roster, digest))
    }

    fn expiry_ms(&self, attempt: &Attempt) -> u64 {
        if self.is_confirmed(attempt) {
            self.timetable.polls.nominate_by_ms(*attempt.slots.end())
        } else {
            self.timetable.confirm_by_ms(&attempt.agenda)
        }
    }

    pub(super) fn on_ceremony(&mut self, cx: &Cx, from: &NodeKey, message: ceremony::Message) {
        // A station that was held up may hear of an attempt before it wakes for it.
        self.set_up_attempts(cx);
        let named = self.attempts.iter_mut().find_map(|attempt| match &mut attempt.progress {
            Progress::Running(ceremony) if ceremony.tag() == message.tag => Some(ceremony),
            _ => None,
        });
        match named {
            Some(ceremony) => {
                let lag = ceremony.lag();
                ceremony.receive(cx.identity, cx.now_ms, from, message);
                if ceremony.lag() > lag {
                    self.strain.note_setback(cx);
                }
            }
            None => self.early.keep(*from, message),
        }
    }

    pub(super) fn drive_attempts(&mut self, cx: &mut Cx, standing: &Standing) -> Option<Motion> {
        let mut motion = None;
        for mut attempt in std::mem::take(&mut self.attempts) {
            // If the clock has stepped back, the attempt could otherwise wait for years.
            let is_remote = cx.now_ms + 2 * self.timetable.round_ms < attempt.agenda.start_ms;
            if cx.now_ms > self.expiry_ms(&attempt) || is_remote {
                self.give_up(cx, &attempt);
                continue;
            }
            attempt.vouched &= !self.is_outranked(&attempt);
            self.run_ceremony(cx, &mut attempt);
            if motion.is_none() && standing.may_nominate && !self.must_yield(cx, &attempt) {
                motion = self.propose(cx, &mut attempt);
            }
            if !matches!(attempt.progress, Progress::Over) && !attempt.slots.is_empty() {
                self.attempts.push(attempt);
            }
        }
        motion
    }

    /// A new generation voids the attempts under way. So liars who timed their pleas could cost a
    /// swap most of a steady attempt, if a slow repair went on to be elected. The swap repairs too.
    pub(super) fn is_outranked(&self, attempt: &Attempt) -> bool {
        self.causes.swap().is_some() && !attempt.is_swap() && attempt.agenda.pace != Pace::Quick
    }

    /// Liars can have a quick result confirmed at some stations only. So that this cannot split the
    /// slot, it waits for any slower attempt that may still yield one. Those have been driven first.
    fn must_yield(&self, cx: &Cx, attempt: &Attempt) -> bool {
        let is_due = |it: &&Attempt| {
            it.slots.contains(&cx.epoch())
                && it.agenda.end_ms() < self.timetable.polls.nominate_by_ms(cx.epoch())
        };
        let slower = self.attempts.iter().filter(|it| it.agenda.pace > attempt.agenda.pace);
        let is_hopeful = |it: &Attempt| {
            cx.now_ms < it.confirmed_everywhere_ms(cx.charter) || self.is_confirmed(it)
        };
        slower.filter(is_due).any(is_hopeful)
    }

    fn run_ceremony(&mut self, cx: &mut Cx, attempt: &mut Attempt) {
        let Progress::Running(ceremony) = &mut attempt.progress else { return };
        let (identity, share_of) = (cx.identity, &|sharing: &_| self.vault.share(sharing));
        let was = ceremony.phase();
        let due = ceremony.poll(cx.now_ms, &mut Tools { identity, share_of, rng: cx.rng });
        let begins_dealing = ceremony.phase() == Some(Phase::Dealings) && was != ceremony.phase();
        self.post(cx, ceremony, due);
        let result = ceremony.take_result();
        if attempt.agenda.pace == Pace::Steady {
            let is_short = matches!(result, Some(Err(Failure::TooFewDealers)));
            self.steady_attempts.dealt += u64::from(begins_dealing);
            self.steady_attempts.short_of_dealers += u64::from(is_short && was > Some(Phase::Keys));
        }
        match result {
            Some(result) if attempt.is_overtaken(&self.reign) => {
                self.save_late(cx, attempt, result.ok())
            }
            Some(Ok(harvest)) => self.save_and_confirm(cx, attempt, harvest),
            Some(Err(failure)) => {
                self.note_failure(cx, &failure.to_string(), failure != Failure::Postponed);
                attempt.progress = Progress::Over;
            }
            None => {}
        }
    }

    /// The share is on the disk before anybody is told of it.
    fn save_and_confirm(&mut self, cx: &mut Cx, attempt: &mut Attempt, harvest: Harvest) {
        cx.count(match attempt.agenda.pace {
            Pace::Quick => "basin_ceremonies_total{pace=\"quick\"}",
            Pace::Certain => "basin_ceremonies_total{pace=\"certain\"}",
            Pace::Steady => "basin_ceremonies_total{pace=\"steady\"}",
            Pace::Dogged => "basin_ceremonies_total{pace=\"dogged\"}",
        });
        let successor = attempt.successor(&self.reign, &harvest);
        if attempt.overfills(&successor.charge, successor.charge.ended_before()) {
            attempt.progress = Progress::Over;
            return self.note_failure(cx, "too few stations have erased their old shares", true);
        }
        let digest = generation_digest(&successor.roster);
        attempt.vouched |= attempt.is_swap_by_all(&harvest);
        if harvest.disputed && self.can_spare(&attempt.agenda) {
            attempt.vouched = false;
            self.note_failure(cx, "a station could not keep up, or said so", true);
        }
        if attempt.agenda.pace == Pace::Quick {
            attempt.awaited = harvest.holders;
        } else {
            let ended = cx.charter.schedule.epoch_at(attempt.ended_everywhere_ms(cx.charter));
            self.reserve.clocked.add(ended + 1, &successor);
        }
        if let Some(share) = harvest.share {
            let (generation, slots) = (successor.number(), attempt.slots.clone());
            self.vault.keep(cx, Tag { generation, slots, sharing: harvest.sharing }, share);
            self.confirmations.take(self.me, digest);
            let others = attempt.agenda.members().into_iter().filter(|it| *it != self.me);
            let lane = lane(cx, &attempt.agenda, Phase::Appraisals, true);
            cx.send(lane, others, wire::Message::Keeper(Message::Confirm(digest)));
        }
        attempt.progress = Progress::Confirming(Box::new(successor), digest);
    }

    fn save_late(&mut self, cx: &mut Cx, attempt: &mut Attempt, harvest: Option<Harvest>) {
        attempt.progress = Progress::Over;
        let fitting = harvest.filter(|it| Some(&it.sharing) == self.reign.sharing.as_ref());
        let Some(Harvest { sharing, share: Some(share), .. }) = fitting else { return };
        let (generation, slots) = (self.reign.roster.generation, attempt.slots.clone());
        self.vault.keep(cx, Tag { generation, slots, sharing }, share);
        self.confirmations.take(self.me, self.reign.digest);
        send(cx, attempt.agenda.members(), Message::Confirm(self.reign.digest));
    }

    /// A result waits until the locks have been shown, so that it does not split the poll with one.
    /// Nor then does a nomination hold up a report.
    fn ripe_ms(&self, cx: &Cx, attempt: &Attempt) -> u64 {
        let lull_ms =
            self.reign.sharing.as_ref().map(|_| self.timetable.polls.reminded_at_ms(cx.epoch()));
        attempt.ended_everywhere_ms(cx.charter).max(lull_ms.unwrap_or(0))
    }

    fn propose(&self, cx: &Cx, attempt: &mut Attempt) -> Option<Motion> {
        let Progress::Confirming(successor, _) = &attempt.progress else { return None };
        let epoch = cx.epoch();
        let ripe = cx.now_ms >= self.ripe_ms(cx, attempt);
        if !ripe || !attempt.slots.contains(&epoch) || !self.is_confirmed(attempt) {
            return None;
        }
        let mut successor = successor.clone();
        date(&mut successor.roster, epoch);
        attempt.slots = epoch + 1..=*attempt.slots.end();
        let (generation, claim) = (self.reign.roster.generation, Claim::Successor(successor));
        (attempt.vouched && self.seat().is_some()).then_some(Motion { generation, epoch, claim })
    }

    fn give_up(&mut self, cx: &mut Cx, attempt: &Attempt) {
        match &attempt.progress {
            Progress::Confirming(successor, _) if self.is_confirmed(attempt) => {
                if attempt.agenda.pace == Pace::Quick {
                    self.reserve.quick.add(attempt.slots.end() + 1, successor);
                }
                // For a guest, deciding it was up to others.
                if self.seat().is_some() {
                    let why = "the new shares were confirmed, but too late to be decided";
                    self.note_failure(cx, why, true);
                }
            }
            Progress::Confirming(successor, digest) => {
                let count = self.confirmations.seats(&successor.roster, digest).len();
                self.note_failure(cx, &format!("only {count} confirmed the same new shares"), true);
            }
            Progress::Running(ceremony) if ceremony.phase() == Some(Phase::Dealings) => {
                self.note_failure(cx, "a station that offered to deal did not", true);
            }
            _ => self.note_failure(cx, &Failure::Postponed.to_string(), false),
        }
    }

    fn note_failure(&mut self, cx: &mut Cx, why: &str, costly: bool) {
        if costly {
            cx.count("basin_ceremonies_failed_total");
            self.costly_failures += 1;
            cx.notice(Severity::Info, format!("a key ceremony failed, and will be retried: {why}"));
        }
        if costly || self.costly_failures == 0 {
            self.last_failure = Some(why.to_owned());
        }
    }
}
