//! The latest election that a station or witness has seen, until a successor is signed.

use basin_reading::{Epoch, NodeKey};

use super::{Calendar, Message};
use crate::context::Cx;
use crate::follower::{Follower, load};
use crate::generation::{Generation, Lineage};
use crate::machine::Label;
use crate::motion::{Motion, Resolution, Stage};
use crate::offence::Offence;
use crate::seats::keys_of;
use crate::{Action, Lane, Setup};

pub struct Lock {
    election: Option<Resolution>,
    show_at_ms: u64,
}

impl Lock {
    const LABEL: &str = "election";

    pub fn load(setup: &Setup) -> Self {
        Self { election: load(setup, Self::LABEL).pop(), show_at_ms: 0 }
    }

    pub fn election(&self) -> Option<&Resolution> {
        self.election.as_ref()
    }

    pub fn successor(&self) -> Option<&Generation> {
        self.election.as_ref()?.motion.successor()
    }

    pub fn allows(&self, motion: &Motion) -> bool {
        self.successor().is_none_or(|locked| motion.successor() == Some(locked))
    }

    /// Whether other tellers would vouch for this epoch's reading, if the lock were signed. Their
    /// quorum and the present one's may share none but a liar.
    pub fn fences(&self, lineage: &Lineage, epoch: Epoch) -> bool {
        let Some((election, next)) = self.election().zip(self.successor()) else { return false };
        let tellers = |roster| election.motion.stampers(roster).0;
        election.motion.generation == lineage.newest_roster().generation
            && next.roster.from_epoch <= epoch
            && tellers(&next.roster) != tellers(lineage.newest_roster())
    }

    fn is_news(&self, motion: &Motion) -> bool {
        let rank = |motion: &Motion| (motion.generation, motion.epoch);
        motion.successor().is_some()
            && self.election.as_ref().is_none_or(|held| rank(&held.motion) < rank(motion))
    }

    /// Takes an election that has been checked. It is saved before anything is said of it.
    pub fn raise(&mut self, cx: &mut Cx, election: &Resolution) {
        if self.is_news(&election.motion) {
            cx.put(Label(Self::LABEL.into()), election);
            self.election = Some(election.clone());
            let next_poll = cx.epoch().max(election.motion.epoch.saturating_add(1));
            self.show_at_ms = Calendar::of(cx.charter).remind_at_ms(next_poll);
        }
    }

    /// Takes a peer's lock. A peer that has missed the signature is sent that.
    pub fn take(
        &mut self,
        cx: &mut Cx,
        follower: &mut Follower,
        from: NodeKey,
        election: &Resolution,
    ) -> Result<(), Offence> {
        follower.compare_generations(cx, from, election.motion.generation);
        let electors = follower.lineage.electors(&election.motion);
        if let Some(electors) = electors.filter(|_| self.is_news(&election.motion)) {
            election.motion.check_form(cx.charter)?;
            election.check(Stage::Final, electors)?;
            self.raise(cx, election);
        }
        Ok(())
    }

    pub fn wake_at_ms(&self) -> u64 {
        if self.election.is_some() { self.show_at_ms } else { u64::MAX }
    }

    /// The election, if it is from an earlier poll and has had its time to be signed.
    pub fn overdue(&self, cx: &Cx) -> Option<&Resolution> {
        let is_time = cx.now_ms >= Calendar::of(cx.charter).remind_at_ms(cx.epoch());
        self.election.as_ref().filter(|it| it.motion.epoch < cx.epoch() && is_time)
    }

    /// Drops the lock once a successor is signed. Until then shows it to all before every poll.
    pub fn advance(&mut self, cx: &mut Cx, follower: &Follower) {
        let spent = |held: &mut Resolution| held.motion.generation < follower.newest_generation();
        if self.election.take_if(spent).is_some() {
            cx.act(Action::Erase(Label(Self::LABEL.into())));
        }
        let Some(election) = &self.election else { return };
        let calendar = Calendar::of(cx.charter);
        let passed = cx.now_ms >= calendar.remind_at_ms(cx.epoch());
        let next_ms = calendar.remind_at_ms(cx.epoch() + u64::from(passed));
        if cx.now_ms >= self.show_at_ms {
            let everybody = keys_of(follower.lineage.newest_roster().members());
            cx.send(Lane::Bulk, everybody, Message::Elected(election.clone()).into());
            self.show_at_ms = next_ms;
        }
        // The clock may have stepped back.
        self.show_at_ms = self.show_at_ms.min(calendar.remind_at_ms(cx.epoch() + 1));
    }
}
