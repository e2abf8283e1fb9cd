//! What a node does if witnesses that lost their disks have forked the log (C5, K6).
//!
//! It takes the longer branch, which is harmless while both name a sharing that still signs. An
//! erasure ends that: the other branch names only shares that are gone, or that too few hold. So
//! an erasure, which every node checks for itself, decides between them, whichever is longer.

use super::{Log, Name, Output, PartPlace, Place, Record, State, label};
use crate::machine::{Action, Severity};
use crate::roster::Keep;

/// Whether this record ought to name the sharing that is kept, and does not.
fn contradicts(Record { entry, state }: &Record, Keep { generation, sharing: kept }: Keep) -> bool {
    let names_an_older = (state.sharings.first())
        .is_some_and(|oldest| oldest.id.slot <= kept.slot && oldest.generation <= generation);
    entry.slot >= kept.slot && names_an_older && state.sharings.iter().all(|it| it.id != kept)
}

impl Log {
    pub fn is_of_a_dead_branch(&self, record: &Record) -> bool {
        self.erasure().is_some_and(|erasure| contradicts(record, erasure.keep()))
    }

    pub(super) fn would_end_its_branch(&self, keep: Keep) -> bool {
        self.head().is_some_and(|head| contradicts(&head.value, keep))
    }

    /// Forgets its records if they are of a dead branch. It must then ask its peers for theirs.
    pub fn leave_a_dead_branch(&mut self) -> Vec<Output> {
        if self.head().is_none_or(|head| !self.is_of_a_dead_branch(&head.value)) {
            return Vec::new();
        }
        (self.head, self.state) = (None, State::default());
        let mut out = self.discard(|place| !matches!(place, Place::Key { .. }));
        let text = "the log has forked, and this node leaves a branch whose shares are erased";
        out.push(Output::Save(Action::Notice(Severity::Alarm, text.into())));
        out
    }

    /// Posts name a sharing by its slot. Those for a sharing that has lost its slot would keep out
    /// those for the one that has it now.
    pub(super) fn discard_displaced(&mut self, next: &State) -> Vec<Output> {
        let sharings = self.state.sharings.iter();
        let displaced =
            sharings.filter(|old| next.sharing(old.id.slot).is_some_and(|new| new != *old));
        let slots = Vec::from_iter(displaced.map(|it| it.id.slot));
        self.discard(|place| match place {
            Place::Confirmation { sharing, .. }
            | Place::Part(PartPlace { sharing, .. })
            | Place::Wrapped(PartPlace { sharing, .. }) => slots.contains(&sharing),
            _ => false,
        })
    }

    fn discard(&mut self, is_void: impl Fn(Place) -> bool) -> Vec<Output> {
        let void: Vec<Name> = self.board.names().filter(|name| is_void(name.0)).copied().collect();
        void.iter().for_each(|name| self.board.remove(name));
        void.iter().map(|name| Output::Save(Action::Erase(label(name)))).collect()
    }
}
