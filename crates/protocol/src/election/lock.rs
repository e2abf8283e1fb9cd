//! The latest election that a station or witness has seen, until a successor is signed.
//!
//! A lock *binds* when its holder starts epochs under the successor's roster, and a teller keeps the
//! fence. All must come to that at one tick, or neither roster has its quorum. An election that is
//! seen in its own poll is seen by all, and binds at once. Liars choose who sees an older one, and
//! when. So that binds only at the end of a poll before which it has been shown to all: they then
//! nominate it, and are bound together by its new election.

use basin_reading::{Epoch, NodeKey};

use super::{Calendar, Message, tellers_of};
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
    /// The first epoch that it binds, until that has come. One from the disk may have been stamped.
    deferred_to: Option<Epoch>,
    show_at_ms: u64,
}

impl Lock {
    const LABEL: &str = "election";

    pub fn load(setup: &Setup) -> Self {
        Self { election: load(setup, Self::LABEL).pop(), deferred_to: None, show_at_ms: 0 }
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

    pub fn binds_from(&self) -> Epoch {
        self.deferred_to.unwrap_or(0)
    }

    /// Whether other tellers would vouch for this epoch's reading, if the lock were signed. Their
    /// quorum and the present one's may share none but a liar.
    pub fn changes_tellers_of(&self, lineage: &Lineage, epoch: Epoch) -> bool {
        let Some((election, next)) = self.election().zip(self.successor()) else { return false };
        election.motion.generation == lineage.newest_roster().generation
            && next.roster.from_epoch <= epoch
            && tellers_of(&next.roster) != tellers_of(lineage.newest_roster())
    }

    /// Whether the present roster must get no reading for this epoch.
    pub fn fences(&self, lineage: &Lineage, epoch: Epoch) -> bool {
        self.deferred_to.is_none() && self.changes_tellers_of(lineage, epoch)
    }

    /// Once it is stamped, other tellers may take over at any moment.
    pub fn raise_fence(&mut self, lineage: &Lineage) {
        if self.changes_tellers_of(lineage, Epoch::MAX) {
            self.deferred_to = None;
        }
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
            let deferred_to = Self::deferral(cx, &election.motion);
            let is_held = election.motion.successor() == self.successor();
            self.deferred_to =
                if is_held { self.deferred_to.min(deferred_to) } else { deferred_to };
            self.election = Some(election.clone());
            let next_poll = cx.epoch().max(election.motion.epoch.saturating_add(1));
            self.show_at_ms = Calendar::of(cx.charter).remind_at_ms(next_poll);
        }
    }

    /// Before the first key there is no other roster to go on under.
    fn deferral(cx: &Cx, motion: &Motion) -> Option<Epoch> {
        let now = cx.epoch();
        let is_too_late_to_show = cx.now_ms > Calendar::of(cx.charter).shown_by_ms(now);
        (motion.epoch < now && motion.generation > 0)
            .then(|| now + 1 + u64::from(is_too_late_to_show))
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
        let Some(election) = &self.election else { return self.deferred_to = None };
        // The clock may have stepped back.
        self.deferred_to = self.deferred_to.filter(|to| *to > cx.epoch()).min(Some(cx.epoch() + 2));
        let calendar = Calendar::of(cx.charter);
        let passed = cx.now_ms >= calendar.remind_at_ms(cx.epoch());
        let next_ms = calendar.remind_at_ms(cx.epoch() + u64::from(passed));
        if cx.now_ms >= self.show_at_ms {
            let everybody = keys_of(follower.lineage.newest_roster().members());
            cx.send(Lane::Bulk, everybody, Message::Elected(election.clone()).into());
            self.show_at_ms = next_ms;
        }
        self.show_at_ms = self.show_at_ms.min(calendar.remind_at_ms(cx.epoch() + 1));
    }
}
