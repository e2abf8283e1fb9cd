//! A station or a witness serves no reading until it has proof that its rosters give that reading's scale (O11).
//!
//! No signature covers a datum, so a lying witness could hand a reading to a node that has missed a calibration.
//! The node records it, since its votes rest on it. But to clients it is a gap until one of these covers its epoch:
//!
//! - a quorum's votes for a level under a roster that the node knows. In a healthy epoch those come first;
//! - a quorum's word, asked for after the reading came, that the node lacks no roster (P2). It asks only if
//!   somebody wants the reading, so an overload costs the witnesses nothing;
//! - a later roster, or a closing.
//!
//! A station that has left may hear no quorum ever again, and must still answer. It only watches for a leap.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Mutex;

use basin_reading::{ChainPosition, Epoch, Outcome};

use crate::durable::{self, PUBLIC_MODE};
use crate::{Archive, StoreError, lock, saved};

/// The first epoch that is in doubt, while any is, so that a restart opens no gate.
const NAME: &str = "unproved-from";

pub(crate) struct Unproved {
    state: Mutex<State>,
    /// What the file holds. It is locked while that is written.
    noted: Mutex<Option<Epoch>>,
}

#[derive(Default)]
struct State {
    proved_before: Epoch,
    doubt: Option<Doubt>,
}

#[derive(Default)]
struct Doubt {
    /// The newest reading that is recorded, or is about to be.
    newest: Epoch,
    /// The newest that is served. It is not known after a start.
    latest: Option<(Epoch, Outcome)>,
    has_asked: bool,
}

impl Unproved {
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        let path = dir.join(NAME);
        let first = saved::read_json(&path).unless_damaged()?;
        let noted = saved::exists(&path)?.then(|| first.unwrap_or(0));
        let state =
            State { proved_before: noted.unwrap_or(0), doubt: noted.map(|_| Doubt::default()) };
        Ok(Self { state: state.into(), noted: noted.into() })
    }
}

impl Archive {
    /// For a station or a witness, before this reading is saved anywhere. It may block on the disk.
    pub fn expect_a_reading(&self, epoch: Epoch) {
        if self.is_proved_by_the_rosters(epoch) {
            return;
        }
        let (latest, mut state) = (self.store().newest_signed(), lock(&self.unproved().state));
        if state.doubt.is_none() {
            state.proved_before = state.proved_before.max(latest.map_or(0, |it| it.0 + 1));
        }
        if epoch >= state.proved_before {
            let doubt = state.doubt.get_or_insert(Doubt { latest, ..Doubt::default() });
            doubt.newest = doubt.newest.max(epoch);
            drop(state);
            tracing::debug!(reach = %self.reach(), epoch, "a reading has come before the proof of its scale");
            self.note_the_doubt();
        }
    }

    /// The owner has checked a quorum's votes for a level of this epoch, and knew the rosters up to this one.
    pub fn prove_the_scale(&self, epoch: Epoch, known: ChainPosition) {
        if self.roster_at(Epoch::MAX).is_some_and(|it| it.position() >= known) {
            self.prove_through(epoch);
        }
    }

    /// It never waits for the disk.
    pub(crate) fn prove_through(&self, epoch: Epoch) {
        let newest = self.store().newest_signed().map_or(0, |it| it.0);
        let mut state = lock(&self.unproved().state);
        state.proved_before = state.proved_before.max(epoch.saturating_add(1));
        let (proved_before, was_in_doubt) = (state.proved_before, state.doubt.is_some());
        state.doubt.take_if(|it| it.newest.max(newest) < proved_before);
        drop(state);
        if was_in_doubt {
            self.signal_change();
            let archive = self.clone();
            std::thread::Builder::new().spawn(move || archive.note_the_doubt()).ok();
        }
    }

    /// A round begins. Returns the newest reading, which a quorum's answers to it will prove.
    pub(crate) fn begin_to_prove(&self) -> Option<Epoch> {
        lock(&self.unproved().state).doubt.iter_mut().for_each(|it| it.has_asked = false);
        self.store().newest_signed().map(|it| it.0)
    }

    /// The first of these epochs whose reading, if it has one, is held back. It has the witnesses asked.
    pub fn first_held_back(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        let state = lock(&self.unproved().state);
        let first = state.doubt.as_ref().map(|_| state.proved_before.max(*epochs.start()))?;
        drop(state);
        let seated = self.roster_at(Epoch::MAX).map_or(0, |it| it.from_epoch);
        let (first, newest) = (first.max(seated), self.store().newest_signed()?.0);
        if first > newest.min(*epochs.end()) || self.is_exempt() {
            return None;
        }
        let mut state = lock(&self.unproved().state);
        if !std::mem::replace(&mut state.doubt.as_mut()?.has_asked, true) {
            self.ask_the_witnesses();
        }
        Some(first)
    }

    /// The newest reading that is not held back, as far as that is known without the disk.
    pub(crate) fn newest_proved(&self) -> Option<(Epoch, Outcome)> {
        let newest = self.store().newest_signed()?;
        let is_proved = self.first_held_back(newest.0..=newest.0).is_none();
        let mut state = lock(&self.unproved().state);
        let Some(doubt) = &mut state.doubt else { return Some(newest) };
        if is_proved && doubt.latest.is_none_or(|it| it.0 < newest.0) {
            doubt.latest = Some(newest);
        }
        doubt.latest
    }

    /// Without rosters a server names no datum at all.
    fn is_proved_by_the_rosters(&self, epoch: Epoch) -> bool {
        self.roster_at(Epoch::MAX).is_none_or(|it| epoch < it.from_epoch) || self.is_exempt()
    }

    fn is_exempt(&self) -> bool {
        self.closed_from().is_some() || self.status().is_off_duty
    }

    fn note_the_doubt(&self) {
        let (mut noted, path) = (lock(&self.unproved().noted), self.dir().join(NAME));
        let state = lock(&self.unproved().state);
        let first = state.doubt.as_ref().map(|_| state.proved_before);
        drop(state);
        let written = match first {
            _ if first == *noted => return,
            Some(first) => durable::replace(&path, first.to_string().as_bytes(), PUBLIC_MODE),
            None => durable::remove_if_present(&path).and_then(|_| durable::sync_parent(&path)),
        };
        match written {
            Ok(()) => *noted = first,
            Err(error) => tracing::warn!(%error, "cannot note which readings lack a proof"),
        }
    }
}
