//! How the log is left for a recovery, and resumes after it (O13, O14).
//!
//! A recovery carries the log's state. Every node makes the same record of that, in a slot beyond all
//! that came before. So every older record, lock and plan is out of date by the log's usual rules.
//!
//! The witnesses' first record after that is the *resumption*, which fixes the first epoch that they
//! vote on. A quorum of them knew of the recovery two periods before that epoch. Any quorum of an
//! older roster has an honest witness in common with that one, and so can settle no later epoch.

use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use super::{Deed, ERASURE_LABEL, Entry, Log, Output, PartPlace, Post, Record, State, label};
use crate::consensus::{Settled, Span};
use crate::machine::{Action, Label};
use crate::orders::{Progress, Wiped};
use crate::roster::{Approval, Keep, KnownRoster, Recovery, Rosters};
use crate::statement::{Digest, Signatures, decode, put};
use crate::vote::FIRST_ROUND;

pub(super) const COUNTERSIGNED_LABEL: &str = "countersigned";

/// The last recovery that a witness has countersigned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Countersigned {
    pub number: u64,
    pub approval: Approval,
    /// The hash of the roster that it follows.
    pub previous: Digest,
}

impl Record {
    /// Whether it lists a sharing that this erasure takes, and not the one that it keeps, though that
    /// was made by then. The two are then of different branches of a fork.
    pub fn contradicts(&self, Keep { generation, sharing: kept }: Keep) -> bool {
        let sharings = &self.state.sharings;
        let lists_an_older = (sharings.first())
            .is_some_and(|oldest| oldest.id.slot <= kept.slot && oldest.generation <= generation);
        self.entry.slot >= kept.slot && lists_an_older && sharings.iter().all(|it| it.id != kept)
    }
}

impl Settled<Record> {
    /// The record from which the log resumes after the newest recovery. The roster proves it, and it
    /// has no votes.
    pub fn of_recovery(rosters: &Rosters) -> Option<Self> {
        let (roster, recovery) = rosters.last_recovery()?;
        let (slot, generation) = (Recovery::first_slot(recovery.number), roster.generation);
        let time_ms = roster.schedule.tick_ms(roster.from_epoch);
        let entry = Entry { slot, generation, time_ms, deed: Deed::Recovery };
        Some(Self {
            span: Span::one(slot),
            round: FIRST_ROUND,
            generation: generation - 1,
            value: Record { entry, state: decode(&recovery.state).ok()? },
            votes: Signatures::default(),
        })
    }
}

impl State {
    /// What the recovery with this number carries. It ends the plan and the list, and any wait that
    /// wrong clocks have dated after `at_ms`.
    #[must_use]
    pub fn for_recovery(&self, number: u64, at_ms: u64) -> Self {
        let mut state = self.under_new_roster();
        state.planned_ms = state.planned_ms.min(at_ms);
        state.plea_waits.clear();
        state.orders = Progress { number, list: None, resumed_from: Epoch::MAX, ..self.orders };
        state
    }

    pub fn awaits_resumption(&self) -> bool {
        self.orders.resumed_from == Epoch::MAX
    }

    /// The first epoch that may still be voted on. Witnesses that a recovery has left out may have
    /// permitted those before its resumption. `None` before the founding.
    pub fn first_votable(&self) -> Option<Epoch> {
        Some(self.first_unpaged()?.max(self.orders.resumed_from))
    }
}

/// The first epoch that begins two periods after a resumption was proposed.
pub(super) fn resumption_date(roster: &KnownRoster, proposed_ms: u64) -> Epoch {
    roster.schedule.epoch_at(proposed_ms).saturating_add(3).max(roster.from_epoch)
}

impl Log {
    pub fn countersigned(&self) -> Option<Countersigned> {
        self.countersigned
    }

    pub fn countersign(&mut self, recovery: Countersigned) -> Action {
        self.countersigned = Some(recovery);
        put(Label(COUNTERSIGNED_LABEL.into()), &recovery)
    }

    /// The recovery that it has countersigned, until that or a later one takes hold. Meanwhile the
    /// witness neither votes on a record nor takes one, so no newer sharing can be confirmed.
    pub fn awaited_recovery(&self, rosters: &Rosters) -> Option<Countersigned> {
        self.countersigned.filter(|it| it.number > rosters.newest().recovery())
    }

    /// A node takes no record that contradicts its erasure, so that a recovery can still find the
    /// branch whose shares exist (K6).
    pub(super) fn contradicts_its_erasure(&self, record: &Record) -> bool {
        self.erasure().is_some_and(|erasure| record.contradicts(erasure.keep()))
    }

    /// Only a recovery may do that. A node has dropped the proposals under its pages, and could warn
    /// nobody of a second level there (A7).
    pub(super) fn takes_a_page_back(&self, record: &Record) -> bool {
        Recovery::number_at(record.entry.slot) == Recovery::number_at(self.next_slot())
            && record.state.first_unpaged() < self.state().first_unpaged()
    }

    /// Whether this part may be of a sharing that a recovery has dropped. Its offer gets no answer, or
    /// stations that have missed the recovery would confirm that sharing, and erase the listed ones.
    pub(super) fn may_be_dropped(&self, rosters: &Rosters, part: PartPlace) -> bool {
        Recovery::number_at(part.sharing) < rosters.newest().recovery()
            && !self.part_matters(rosters, part)
    }

    /// A station that had missed the replacement of witnesses may have taken a record from their stolen
    /// keys. The rosters refute it if the next one was enacted before it. `None` unless they do (R4).
    pub fn drop_a_refuted_head(&mut self, rosters: &Rosters) -> Option<Vec<Output>> {
        let head = self.head().filter(|it| it.generation < rosters.previous_witnesses_since())?;
        let next = rosters.get(head.generation + 1)?.amendment.as_ref()?.slot()?;
        let Entry { slot, generation, .. } = head.value.entry;
        (next < slot || (next == slot && generation == head.generation)).then(|| {
            (self.head, self.state) = Default::default();
            self.void(|post| matches!(post, Post::Head(_)))
        })
    }

    fn void(&mut self, is_void: impl Fn(&Post) -> bool) -> Vec<Output> {
        let names =
            self.board.names().filter(|it| self.get(it).is_some_and(|it| is_void(&it.post)));
        let names = Vec::from_iter(names.copied());
        names.iter().for_each(|name| self.board.remove(name));
        names.iter().map(|name| Output::Save(Action::Erase(label(name)))).collect()
    }

    /// Leaves whatever branch it was on for that of the newest recovery. It may be called again.
    pub fn resume(&mut self, now_ms: u64, rosters: &Rosters) -> Vec<Output> {
        let Some(head) = Settled::of_recovery(rosters) else { return Vec::new() };
        let mut out = Vec::new();
        let dropped = (self.erasure)
            .take_if(|it| it.check(rosters) != Ok(true) || head.value.contradicts(it.keep()));
        out.extend(dropped.map(|_| Output::Save(Action::Erase(Label(ERASURE_LABEL.into())))));
        let scope = Wiped::scope(rosters);
        out.extend(self.void(
            |post| matches!(post, Post::Wiped(it) if it.check(scope, &it.statement.author).is_err()),
        ));
        let Entry { slot, generation, .. } = head.value.entry;
        if slot < self.next_slot() || self.is_of_another_key(&head) {
            return out;
        }
        // These name a roster by its generation, which may now be that of another.
        out.extend(self.void(|post| post.name().0.part().is_some_and(|it| it.set >= generation)));
        out.extend(self.post(now_ms, rosters, Post::Head(Box::new(head))));
        out
    }
}
