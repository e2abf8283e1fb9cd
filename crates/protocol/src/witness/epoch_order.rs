//! No level is prevoted while an earlier epoch is open (C6).
//!
//! **Why readings are in order.** A level needs the prevotes of honest witnesses, and each of those held every
//! earlier epoch closed: by its reading, by a proof of `missed` or `undecided`, by two proposals, by a page or
//! by a recovery. Locks keep an epoch with a permit from being settled on anything else (C4).
//! Nothing here is saved or counted, so neither a crash nor a long wait can break the order.
//!
//! **Why no epoch stops the reach.** A quorum of witnesses that can permit a new level can also close an old
//! epoch, since none has to remember anything to vote `undecided` (C3), and the roster in force votes in the
//! place of former witnesses (R3). Any unerased sharing signs a permit of any age (S1, S5), so stations that
//! cannot sign the old permit could not sign a new one either.

use basin_reading::Epoch;

use super::Witness;
use crate::consensus::Span;
use crate::history::WINDOW_EPOCHS;
use crate::view::{Knowledge, View};

/// The newest epoch that a level of this epoch must wait for.
pub fn awaited_by(View { known, ledger, .. }: View, epoch: Epoch) -> Option<Epoch> {
    let Knowledge { history, log, rosters, .. } = known;
    let earlier = log.state().first_votable()?..=epoch.checked_sub(1)?;
    let open = history.newest_unclosed(earlier, rosters, ledger)?;
    // A later reading proves that it is closed, so a witness that has lost its archive need not fetch it all.
    let (since, window) = (open..epoch, WINDOW_EPOCHS as usize);
    let mut near = since.clone().rev().take(window).chain(since.take(window));
    near.all(|it| ledger.signed_mm(it).is_none()).then_some(open)
}

impl Witness {
    /// Whether it has helped to close any of these epochs as undecided, though it may lack the proof yet.
    pub fn is_closing(&self, epochs: Span) -> bool {
        self.epochs.is_closing(epochs)
    }
}
