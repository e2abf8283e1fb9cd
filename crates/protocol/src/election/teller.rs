//! A teller's part in the polls: it seconds one nomination in each, and stamps elections.
//!
//! Only its lock is saved. It speaks in no poll from before its start, so it need not remember
//! what it has seconded or stamped in an earlier life.
//!
//! The tellers are also those on whom a reading's uniqueness rests. So a successor that changes
//! them is *fenced* off: a teller that is bound by it backs none of its epochs for the old roster,
//! and one that has done so already stamps only an election of that epoch or later, once the epoch
//! is over. The new tellers start [after it](super::clearance).

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Signature};

use super::clearance::Clearances;
use super::{Calendar, Lock, Message, send};
use crate::context::Cx;
use crate::follower::Follower;
use crate::generation::Lineage;
use crate::motion::{Motion, Resolution, Stage};
use crate::offence::Offence;
use crate::seats::{keys_of, seat_of};
use crate::statement::Statement;
use crate::tally::Tally;
use crate::{Lane, wire};

#[derive(Default)]
pub struct Teller {
    nominations: BTreeMap<Epoch, Tally<Motion>>,
    /// Checked, and waiting for their tick or for a lock that allows them.
    nominated: BTreeMap<Epoch, Resolution>,
    /// The latest polls in which it has seconded, and stamped.
    seconded: Option<Epoch>,
    stamped: Option<Epoch>,
    /// The latest epoch in which it has backed a reading since it started.
    backed: Epoch,
    pub clearances: Clearances,
}

impl Teller {
    pub fn take_nomination(
        &mut self,
        cx: &mut Cx,
        follower: &mut Follower,
        from: NodeKey,
        (motion, signature): (Motion, Signature),
    ) -> Result<(), Offence> {
        let epoch = motion.epoch;
        follower.compare_generations(cx, from, motion.generation);
        let open = (cx.epoch()..=cx.epoch() + 1).contains(&epoch)
            && !self.nominated.contains_key(&epoch)
            && motion.successor().is_some();
        let electors = follower.lineage.electors(&motion).filter(|_| open);
        let Some((electors, seat)) =
            electors.and_then(|it| Some((it, seat_of(&it.stations, &from)?)))
        else {
            return Ok(());
        };
        motion.check_form(cx.charter)?;
        let tally = self.nominations.entry(epoch).or_default();
        let nominated = Stage::Nomination.resolve(tally, electors, seat, motion, signature);
        self.nominated.extend(nominated.map(|nominated| (epoch, nominated)));
        Ok(())
    }

    /// Notes that it has decided or stamped a reading.
    pub fn back(&mut self, epoch: Epoch) {
        self.backed = self.backed.max(epoch);
    }

    fn is_on_duty(cx: &Cx, follower: &Follower, motion: &Motion) -> bool {
        follower.may_speak_in(motion.epoch)
            && follower.lineage.electors(motion).is_some_and(|electors| {
                let (tellers, _) = motion.stampers(electors);
                electors.from_epoch <= motion.epoch && seat_of(tellers, &cx.me()).is_some()
            })
    }

    /// Seconds the open poll's nomination, if there is one that it may.
    pub fn second(&mut self, cx: &mut Cx, follower: &Follower, lock: &Lock) {
        let now = cx.epoch();
        self.nominations.retain(|epoch, _| (now..=now + 1).contains(epoch));
        self.nominated.retain(|epoch, _| (now..=now + 1).contains(epoch));
        let Some(nominated) = self.nominated.get(&now) else { return };
        let motion = &nominated.motion;
        if self.seconded < Some(now)
            && cx.now_ms <= Calendar::of(cx.charter).second_by_ms(now)
            && lock.allows(motion)
            && Self::is_on_duty(cx, follower, motion)
        {
            self.seconded = Some(now);
            let signature = cx.sign(Statement::Second(motion));
            let stations = keys_of(&follower.lineage.newest_roster().stations);
            send(cx, stations, Message::Second { nominated: nominated.clone(), signature });
        }
    }

    /// Whether the successor of this poll's election may be signed, for all that this teller knows.
    fn can_hand_over(&self, cx: &Cx, lineage: &Lineage, lock: &Lock, poll: Epoch) -> bool {
        let (now, binds_from) = (cx.epoch(), lock.binds_from());
        if !lock.changes_tellers_of(lineage, Epoch::MAX) {
            return binds_from <= now + 1;
        }
        if lock.changes_tellers_of(lineage, self.backed) {
            return binds_from <= now && self.backed <= poll && self.backed < now;
        }
        // A witness cannot see which roster the stations are under. But if the old one has brought no
        // reading by the time that locks are shown, they are most likely waiting for this stamp.
        let is_awaited = !lineage.newest_roster().witnesses.is_empty()
            && cx.now_ms >= Calendar::of(cx.charter).remind_at_ms(now);
        binds_from <= now + u64::from(is_awaited)
    }

    /// Stamps the lock, which is on the disk. A second in a later poll may have gone to a rival.
    pub fn stamp(&mut self, cx: &mut Cx, follower: &Follower, lock: &mut Lock) {
        let Some(Resolution { motion, decides }) = lock.election() else { return };
        let poll = Some(motion.epoch);
        let is_due = self.stamped < poll && self.seconded <= poll;
        if is_due
            && self.can_hand_over(cx, &follower.lineage, lock, motion.epoch)
            && Self::is_on_duty(cx, follower, motion)
        {
            self.stamped = poll;
            let (signature, decides) = (cx.sign(Statement::Stamp(motion)), Some(decides.clone()));
            let stamp = wire::Message::Stamp { motion: motion.clone(), signature, decides };
            cx.send(Lane::Urgent, keys_of(&follower.lineage.newest_roster().stations), stamp);
            lock.raise_fence(&follower.lineage);
        }
    }
}
