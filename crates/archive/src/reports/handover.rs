//! A witness copies the others' spare reports before it says that one of them may leave (R4).
//!
//! While the relays are away those are the only copies, and the leaver's disk may be wiped at once.

use crate::{Archive, lock};

pub(super) struct Handover {
    occasion: u64,
    is_done: bool,
}

impl Archive {
    /// Whether the copying for this occasion is over. The first question asks for it.
    pub fn has_copied_spare_reports(&self, occasion: u64) -> bool {
        let mut handover = lock(&self.held_reports().handover);
        handover.take_if(|it| it.occasion != occasion);
        let it = handover.get_or_insert(Handover { occasion, is_done: false });
        !self.has_spare_reports() || it.is_done
    }

    /// The last occasion for which the copying was asked for.
    pub fn occasion_to_copy(&self) -> Option<u64> {
        lock(&self.held_reports().handover).as_ref().map(|it| it.occasion)
    }

    pub fn note_copied_for(&self, occasion: u64) {
        let mut handover = lock(&self.held_reports().handover);
        handover.iter_mut().filter(|it| it.occasion == occasion).for_each(|it| it.is_done = true);
    }
}
