//! Which gauges the reach has stopped trusting. Figures are for 30 stations and a 5 s period.
//!
//! 1. **Log** ([`logbook`]). Each station remembers the reports that it hears, and after each span
//!    of six minutes compares the gauges (`jury`). Whoever finds two levels signed by one
//!    station for one epoch shows them to all.
//! 2. **Review** ([`review`]). Each station broadcasts a score for every gauge. Of each score the
//!    15th worst goes on the scorecard, so an honest station stands behind every fault.
//! 3. **Sign.** The scorecard is decided, permitted and signed like a reading. Unlike a reading it
//!    is owed to nobody: its slot expires, and after a few tries the last scorecard simply stays.
//! 4. **Weigh.** Flagged gauges lose their say in the [statistic](crate::statistic). The clamp does
//!    not look at weights, so stations need not hold the same scorecard.
//!
//! **Why it never costs an epoch.** No step of an epoch waits for any of this. A station sends
//! only in the [lull](calendar::lull_ms) of an epoch that already has its outcome, on the bulk
//! lane, and at a fixed pace; what liars send it only lengthens a bounded queue.

pub mod calendar;
mod curve;
mod jury;
mod lag;
pub mod logbook;
pub mod review;

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Outcome, Roster, Score, Scorecard};
use serde::{Deserialize, Serialize};

use self::calendar::{lull_ms, span_start};
pub use self::logbook::{Logbook, median};
use self::review::Review;
use crate::Lane;
use crate::agreement::{Hints, Reports};
use crate::broadcast::Chain;
use crate::context::Cx;
use crate::follower::Follower;
use crate::motion::{Claim, Motion};
use crate::offence::Offence;
use crate::seats::{keys_of, seat_of};
use crate::statement::{Digest, Statement, encode};
use crate::wire::{Message, Report};

/// What stations tell each other about gauges. `epoch` names the review.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// One station's score for every seat.
    Scores {
        epoch: Epoch,
        chain: Chain<Vec<Score>>,
    },
    /// A digest of the scores that the sender has accepted so far.
    Holding {
        epoch: Epoch,
        holding: Digest,
    },
    Contradiction(Box<Contradiction>),
}

/// Two reports that convict their station, if both are signed and they differ.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contradiction {
    pub station: NodeKey,
    pub epoch: Epoch,
    pub reports: [Report; 2],
}

#[derive(Default)]
pub(crate) struct Reputation {
    /// The first epoch of the span that is under way.
    span: Epoch,
    logbook: Logbook,
    /// Stations of the roster that are proved to equivocate, with the proof until it is passed on.
    convicts: BTreeMap<NodeKey, Option<Contradiction>>,
    review: Option<Review>,
    /// The last epoch in which the review's scorecard was put forward.
    moved_in: Option<Epoch>,
    /// When it may next send. It sleeps through most epochs.
    due_ms: Option<u64>,
    wake_at_ms: Option<u64>,
}

impl Reputation {
    /// The epochs after the review in which its scorecard is put forward.
    const TRIES: u64 = 6;
    /// Two fifths of a 5 Mbit/s uplink. All that liars can make a station pass on fits one round.
    const BYTES_PER_MS: u64 = 250;

    pub fn wake_at_ms(&self) -> u64 {
        self.wake_at_ms.unwrap_or(u64::MAX)
    }

    /// Step 1, for an epoch that is over.
    pub fn observe(&mut self, cx: &Cx, roster: &Roster, epoch: Epoch, reports: &Reports) {
        for (seat, reports) in reports.contradictions() {
            let Some(station) = roster.stations.get(usize::from(seat)) else { continue };
            // A first-hand report may be badly signed, and then it proves nothing.
            self.convict(cx, roster, Contradiction { station: station.key, epoch, reports }).ok();
        }
        let Some(Outcome::Signed { level_mm, .. }) = cx.outcome(epoch) else { return };
        let reported = |seat| reports.first_hand().get(&seat).map(|report| report.level_mm);
        let seats = roster.stations.iter().zip(0..);
        self.logbook.note(epoch, level_mm, seats.map(|(it, seat)| (it.key, reported(seat))));
    }

    fn convict(&mut self, cx: &Cx, roster: &Roster, proof: Contradiction) -> Result<(), Offence> {
        let Contradiction { station, epoch, reports: [first, second] } = proof;
        if self.convicts.contains_key(&station) || seat_of(&roster.stations, &station).is_none() {
            return Ok(());
        }
        let is_signed = |Report { level_mm, signature }| {
            let statement = Statement::Report { epoch, level_mm };
            statement.is_signed_by(cx.charter.reach, &station, &signature)
        };
        if first.level_mm == second.level_mm || !is_signed(first) || !is_signed(second) {
            return Err(Offence::Forged);
        }
        self.convicts.insert(station, Some(proof));
        Ok(())
    }

    pub fn receive(
        &mut self,
        cx: &Cx,
        follower: &Follower,
        from: NodeKey,
        note: Note,
    ) -> Result<(), Offence> {
        match (note, &mut self.review) {
            (Note::Contradiction(proof), _) => {
                self.convict(cx, follower.lineage.roster_at(cx.epoch()), *proof)?;
            }
            (Note::Scores { epoch, chain }, Some(review)) if review.epoch == epoch => {
                review.take_chain(cx, from, chain)?;
            }
            (Note::Holding { epoch, holding }, Some(review)) if review.epoch == epoch => {
                review.take_holding(from, holding);
            }
            _ => {}
        }
        Ok(())
    }

    /// A new epoch is open, and the last has been observed.
    pub fn tick(&mut self, cx: &Cx, follower: &Follower) {
        let (now, roster) = (cx.epoch(), follower.lineage.roster_at(cx.epoch()));
        self.convicts.retain(|key, _| seat_of(&roster.stations, key).is_some());
        let span = span_start(cx.charter, now);
        if span != self.span {
            let on_time = now == span && follower.lineage.generation_at(now).is_some();
            let me = seat_of(&roster.stations, &cx.me()).filter(|_| on_time);
            self.review = me.map(|me| Review::new(cx, roster, me));
            (self.span, self.moved_in) = (span, None);
        }
        self.review.take_if(|review| now >= review.end_epoch() + Self::TRIES);
        let busy = self.review.is_some() || self.convicts.values().any(Option::is_some);
        self.due_ms = busy.then(|| lull_ms(cx.charter, now).start);
    }

    /// Comparing the gauges is work, so it too waits for a lull.
    fn score(&mut self, cx: &Cx, follower: &Follower) {
        let Some(review) = &mut self.review else { return };
        review.propose_once(cx, |stations| {
            let mut scores = self.logbook.scores(self.span, stations, follower.scorecard())?;
            for (score, station) in scores.iter_mut().zip(stations) {
                score.equivocated |= self.convicts.contains_key(&station.key);
            }
            Some(scores)
        });
    }

    /// Steps 2 and 3. Returns the scorecard's motion when it is to be decided.
    pub fn advance(&mut self, cx: &mut Cx, follower: &Follower) -> Option<(Motion, Hints)> {
        let due_ms = self.due_ms;
        self.wake_at_ms = due_ms.filter(|due_ms| *due_ms > cx.now_ms);
        let in_lull = due_ms? <= cx.now_ms && lull_ms(cx.charter, cx.epoch()).contains(&cx.now_ms);
        if !in_lull || cx.outcome(cx.epoch()).is_none() {
            return None;
        }
        self.score(cx, follower);
        let roster = follower.lineage.roster_at(cx.epoch());
        while let Some((to, note)) = self.next_note(cx.epoch(), roster) {
            let busy_ms = (encode(&note).len() * to.len()) as u64 / Self::BYTES_PER_MS;
            cx.send(Lane::Bulk, to, Message::Reputation(note));
            if busy_ms > 0 {
                self.due_ms = Some(cx.now_ms + busy_ms);
                self.wake_at_ms = self.due_ms;
                return None;
            }
        }
        self.motion(cx, follower)
    }

    fn next_note(&mut self, now: Epoch, roster: &Roster) -> Option<(Vec<NodeKey>, Note)> {
        self.review.as_mut().and_then(|review| review.next_note(now)).or_else(|| {
            let proof = self.convicts.values_mut().find_map(Option::take)?;
            Some((keys_of(&roster.stations), Note::Contradiction(Box::new(proof))))
        })
    }

    /// A second try does not wait for the leader, which may have spoiled the first.
    fn motion(&mut self, cx: &Cx, follower: &Follower) -> Option<(Motion, Hints)> {
        let epoch = cx.epoch();
        let review = self.review.as_ref().filter(|review| epoch >= review.end_epoch())?;
        let signed = follower.scorecard().is_some_and(|held| held.epoch >= review.epoch);
        let tried_in = self.moved_in.replace(epoch);
        let unmoved = !signed && tried_in != Some(epoch);
        let scorecard: Scorecard = unmoved.then(|| review.scorecard(cx.charter))??;
        let roster = follower.lineage.roster_at(epoch);
        seat_of(&roster.stations, &cx.me())?;
        let claim = Claim::Scorecard(Box::new(scorecard));
        let hints = Hints { slow: tried_in.is_some(), ..Hints::default() };
        Some((Motion { generation: roster.generation, epoch, claim }, hints))
    }
}
