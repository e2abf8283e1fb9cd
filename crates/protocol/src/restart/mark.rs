//! The mark, by which a node knows what a lost disk held (C5).
//!
//! Each save raises the mark, and the driver keeps a copy of it beside the identity. It holds no vote. It
//! says where a witness has had locks, and how far a station has reported and signed.
//!
//! The copy is small, so it may have to name open epochs that were never locked. The disk then also gets
//! a *long mark*, which names only what was locked, so that a sound disk does not look damaged.

use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use super::lock_rounds::{ANY_ROUND, LockRounds, Run};
use super::{HeldLocks, Sampled, Standing};
use crate::consensus::{FIRST_ROUND, Round, Span};
use crate::machine::{Action, Label, Role, Setup};
use crate::statement::{decode, encode, load};

const LONG_MARK_LABEL: &str = "long-mark";

/// Formats 3 to 5 saved here the epoch before which a node had lost its disk.
const OLD_LOSS_LABEL: &str = "lost-disk";

/// A mark of formats 3 to 5 begins with its count of saves, which is never zero. Then comes the format.
const HEADER: [u8; 2] = [0, 6];

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    pub saves: u64,
    pub standing: Standing,
    /// A witness's locks on epochs.
    pub epochs: LockRounds,
    /// It has had no lock on the log from this slot on.
    pub slots_before: u64,
    /// The round of its newest lock on the slot before that one.
    pub slot_round: Round,
    /// It had no mark before this time, and may have voted on any slot of the log that was open then.
    pub log_before_ms: u64,
    /// A station has made no report from this epoch on (A1).
    pub reported_before: Epoch,
    /// Nor has it given a share.
    pub signed_before: Epoch,
    /// The same two, when it last lost a disk.
    pub forgotten_reports_before: Epoch,
    pub forgotten_before: Epoch,
    /// It follows the rest of a station's mark, from format 11 on.
    #[serde(skip)]
    pub sampled: Sampled,
}

/// The mark of a node that has never saved anything. `basin init` and `basin join` give it to a new witness.
pub fn blank() -> Vec<u8> {
    Mark::default().encode()
}

/// Whether these bytes are a mark, of any format.
pub fn is_mark(bytes: &[u8]) -> bool {
    Found::decode(bytes).is_some()
}

/// Whether the witness that has this copy of its mark knows that it has forgotten no roster.
pub fn knows_its_rosters(bytes: &[u8]) -> bool {
    matches!(Found::decode(bytes), Some(Found::Present(Mark { standing: Standing::Marked, .. })))
}

impl Mark {
    /// The newest of the disk's marks and the copy, with what the start shows to be lost. Also returns
    /// whether the copy itself is lost.
    pub fn load(setup: &Setup, held: HeldLocks) -> (Self, bool) {
        let read = |label: &str| Found::decode(setup.saved.get(&Label(label.into()))?);
        // A long mark counts unless it is the older, for then it may lack a lock.
        let own = [Label::MARK, LONG_MARK_LABEL].into_iter().filter_map(read);
        let own = own.max_by_key(Found::saves).unwrap_or(Found::Old(OldMark::default()));
        let copy = setup.pinned_mark.as_deref().and_then(Found::decode);
        // A witness is told that it is new, by a blank mark. A station without a key has signed nothing.
        let has_taken_part = setup.role == Role::Witness || setup.pinned_key.is_some();
        // Older formats did not always keep a copy.
        let needs_a_copy = setup.saved.is_empty() || matches!(own, Found::Present(_));
        let is_lost = has_taken_part && needs_a_copy && copy.is_none();
        let newer = copy.filter(|it| has_taken_part && it.saves() > own.saves());
        let is_disk_old = newer.is_some();
        let mut mark = match newer.unwrap_or(own) {
            Found::Present(mark) => mark,
            Found::Old(old) => old.upgrade(setup, if is_disk_old { (&[], &[]) } else { held }),
        };
        if is_disk_old {
            mark.forgotten_reports_before = mark.reported_before;
            mark.forgotten_before = mark.forgotten_before.max(mark.signed_before);
        }
        match setup.role {
            Role::Station if is_lost => mark.forgotten_before = Epoch::MAX,
            Role::Station => {}
            Role::Witness => {
                // Formats up to 9 set this on a witness that the log had shown to be put back.
                mark.forgotten_before = 0;
                if is_lost || mark.standing != Standing::Marked {
                    mark.standing = Standing::Unmarked;
                }
            }
        }
        (mark, is_lost)
    }

    /// The witness has no lock from this slot on, but those that it holds.
    pub fn end_the_log_before(&mut self, slot: u64) {
        (self.slots_before, self.slot_round, self.log_before_ms) = (slot, ANY_ROUND, 0);
    }

    /// As much as the copy has room for.
    pub fn abridged(&self) -> Self {
        Self { epochs: self.epochs.abridged(), sampled: self.sampled.clone(), ..*self }
    }

    pub fn writes(&self) -> Vec<Action> {
        let put = |label: &str, mark: &Self| Action::Put(Label(label.into()), mark.encode().into());
        let short = self.abridged();
        let long = (short != *self).then(|| put(LONG_MARK_LABEL, self));
        long.into_iter().chain([put(Label::MARK, &short)]).collect()
    }

    fn encode(&self) -> Vec<u8> {
        match self.sampled == Sampled::default() {
            true => encode(&(HEADER, self)),
            false => encode(&(HEADER, self, &self.sampled)),
        }
    }
}

enum Found {
    Present(Mark),
    Old(OldMark),
}

impl Found {
    fn decode(bytes: &[u8]) -> Option<Self> {
        match bytes.strip_prefix(&HEADER) {
            Some(rest) => {
                let longer = |_| decode(rest).map(|(mark, sampled)| Mark { sampled, ..mark });
                decode(rest).or_else(longer).ok().map(Self::Present)
            }
            None => OldMark::decode(bytes).map(Self::Old),
        }
    }

    fn saves(&self) -> u64 {
        let (Self::Present(Mark { saves, .. }) | Self::Old(OldMark { saves, .. })) = self;
        *saves
    }
}

/// A mark of formats 3 to 5.
#[derive(Default, Deserialize)]
struct OldMark {
    saves: u64,
    /// The epoch and the slot from which on the node had no lock, and had made no report.
    reached: (Epoch, u64),
    /// The same, when it last lost a disk.
    forgotten: (Epoch, u64),
    slot_round: Round,
    epochs: Vec<(Span, Round)>,
}

impl OldMark {
    /// The first marks ended before the rounds. No bytes decode in both ways.
    fn decode(bytes: &[u8]) -> Option<Self> {
        decode(bytes).ok().or_else(|| {
            let (saves, reached, forgotten): (_, (Epoch, _), _) = decode(bytes).ok()?;
            let all = reached.0.checked_sub(1).map(|last| (Span { first: 0, last }, ANY_ROUND));
            let epochs = Vec::from_iter(all);
            Some(Self { saves, reached, forgotten, slot_round: ANY_ROUND, epochs })
        })
    }

    /// The locks are those of the disk that this mark was saved with, if the node still has that.
    fn upgrade(self, setup: &Setup, (epoch_locks, record_locks): HeldLocks) -> Mark {
        let Self { saves, reached, forgotten, slot_round, epochs } = self;
        let lost_before: Epoch = load(&setup.saved, OLD_LOSS_LABEL).next().unwrap_or(0);
        if setup.role == Role::Station {
            return Mark {
                saves,
                reported_before: reached.0,
                signed_before: reached.0,
                forgotten_reports_before: forgotten.0,
                forgotten_before: forgotten.0.max(lost_before),
                ..Mark::default()
            };
        }
        let mut mark = Mark { saves, slots_before: reached.1, slot_round, ..Mark::default() };
        for (span, round) in epochs {
            // It does not say whether a lock was on `missed`. After round 0 that may have replaced a level.
            let round = if round == FIRST_ROUND { round } else { ANY_ROUND };
            mark.epochs.add(Run { round, ..Run::any(span) });
        }
        // Where the mark has no round, a disk that was never lost holds the newest lock.
        for span in epoch_locks.iter().map(|lock| lock.span) {
            if span.first == span.last && span.first >= forgotten.0 {
                mark.epochs.clear_unknown(span);
            }
        }
        let has_a_lock = record_locks.iter().any(|it| it.span.last.saturating_add(1) == reached.1);
        if slot_round == ANY_ROUND && has_a_lock && forgotten.1 < reached.1 {
            mark.slot_round = 0;
        }
        // A loss that the mark knows nothing of took the mark too.
        if lost_before > 0 && forgotten == (0, 0) {
            mark.epochs.add(Run::any(Span { first: 0, last: lost_before - 1 }));
            mark.log_before_ms = setup.charter.schedule.tick_ms(lost_before);
        }
        mark
    }
}
