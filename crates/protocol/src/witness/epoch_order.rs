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

use std::collections::BTreeSet;

use basin_reading::Epoch;
use basin_reading::warning::Warning;

use super::Witness;
use crate::consensus::Span;
use crate::history::WINDOW_EPOCHS;
use crate::view::{Knowledge, View};

/// An epoch that is open so long after its own has had several rounds with a leader.
const OVERDUE_EPOCHS: u64 = 3;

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
    /// Keeps track of an epoch that holds up the levels, and says what that epoch lacks once it is overdue.
    pub fn watch_the_order(&mut self, view: View) -> Option<Warning> {
        let View { known, now, .. } = view;
        let is_awaited = |it: &(Epoch, _)| awaited_by(view, it.0 + 1) == Some(it.0);
        let newest = awaited_by(view, view.epoch().saturating_sub(1));
        let watched = self.epochs.watched.take().filter(is_awaited);
        self.epochs.watched = newest.map(|it| watched.unwrap_or((it, BTreeSet::new())));
        let &(epoch, ref voters) = self.epochs.watched.as_ref()?;
        let roster = known.rosters.in_force(now.unix_ms);
        let is_overdue = epoch + OVERDUE_EPOCHS < view.epoch()
            && view.up_ms() > (OVERDUE_EPOCHS + 1) * roster.schedule.period_ms;
        roster.witness_seat(&known.me).filter(|_| is_overdue)?;
        if known.history.permit(epoch).is_some() {
            return Some(Warning::EpochUnsigned { epoch });
        }
        let lacks = |key| !voters.contains(key) || !known.clocks.hears(now, key);
        let absent = roster.witnesses.iter().filter(|it| lacks(&it.key));
        let absent = Vec::from_iter(absent.map(|it| it.name.as_str())).join(", ");
        let absent = if absent.is_empty() { "a quorum in one round".into() } else { absent.into() };
        Some(Warning::EpochUnclosed { epoch, absent })
    }

    /// Whether it has helped to close any of these epochs as undecided, though it may lack the proof yet.
    pub fn is_closing(&self, epochs: Span) -> bool {
        self.epochs.is_closing(epochs)
    }
}
