//! What recovery reads of its node.

use basin_reading::{Epoch, NodeKey};

use crate::consensus::Span;
use crate::history::History;
use crate::log::Log;
use crate::machine::{Ledger, Now};
use crate::roster::{KnownRoster, Rosters};

#[derive(Clone, Copy)]
pub struct Situation<'a> {
    pub me: NodeKey,
    pub now: Now,
    pub started: Now,
    pub rosters: &'a Rosters,
    pub log: &'a Log,
    pub history: &'a History,
    pub ledger: &'a dyn Ledger,
}

impl<'a> Situation<'a> {
    /// How long the node has run, by the clock that never steps.
    pub(super) fn up_ms(self) -> u64 {
        self.now.monotonic_ms.saturating_sub(self.started.monotonic_ms)
    }

    /// When the node started, by its clock as that is now.
    pub(super) fn started_ms(self) -> u64 {
        self.now.unix_ms.saturating_sub(self.up_ms())
    }

    /// No round lasts so long.
    pub(super) fn two_periods_ms(self) -> u64 {
        2 * self.rosters.schedule().period_ms
    }

    pub(super) fn is_seated(self, roster: &KnownRoster) -> bool {
        roster.witness_seat(&self.me).is_some()
    }

    /// The first roster that has the node as a witness.
    pub(super) fn first_listing(self) -> Option<&'a KnownRoster> {
        self.rosters.since(0).iter().map(|it| &**it).find(|it| self.is_seated(it))
    }

    /// This roster's witnesses, but for the node itself.
    pub(super) fn others(self, roster: &KnownRoster) -> impl Iterator<Item = NodeKey> {
        roster.witnesses.iter().map(|it| it.key).filter(move |key| *key != self.me)
    }

    /// The rosters of the sharings that are not erased.
    pub(super) fn holders(self) -> impl Iterator<Item = &'a KnownRoster> + Clone {
        let sharings = self.log.state().sharings.iter();
        sharings.filter_map(|it| self.rosters.get(it.generation)).map(|it| &**it)
    }

    /// When the newest record was proposed. Nobody can have voted on the next slot before.
    pub(super) fn last_record_ms(self) -> u64 {
        self.log.head().map_or(0, |head| head.value.entry.time_ms)
    }

    /// From this epoch on the node holds nothing that it could sign by.
    pub(super) fn permitted_before(self) -> Epoch {
        let permit = self.history.permits(0..=Epoch::MAX).next_back();
        let precommits = self.history.precommitted(0..=Epoch::MAX).next_back();
        let epochs = permit.into_iter().chain(precommits).map(|it| it.reading().epoch);
        epochs.max().map_or(0, |epoch| epoch.saturating_add(1))
    }

    pub(super) fn newest_open(self, span: Span) -> Option<Epoch> {
        self.history.newest_open(span, self.log, self.ledger)
    }

    /// Those of these epochs that have begun and are open, newest first. Each span has one roster.
    pub(super) fn open_spans(self, within: Span) -> impl Iterator<Item = Span> {
        let newest_up_to = move |last: Epoch| {
            let last = self.newest_open(Span { last, ..within })?;
            let first = within.first.max(self.log.state().first_votable()?);
            let first = first.max(self.rosters.at(last).from_epoch);
            let permit = self.history.permits(first..=last).next_back();
            let closed = self.ledger.newest(first..=last).max(permit.map(|it| it.reading().epoch));
            Some(Span { first: closed.map_or(first, |epoch| epoch + 1), last })
        };
        let present = self.rosters.schedule().epoch_at(self.now.unix_ms);
        let newest = newest_up_to(within.last.min(present));
        std::iter::successors(newest, move |span| newest_up_to(span.first.checked_sub(1)?))
    }
}
