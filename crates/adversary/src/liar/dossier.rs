//! Everything that honest stations have said in one epoch, and signed.

use std::collections::{BTreeMap, BTreeSet};

use basin_protocol::motion::Claim;
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::statistic::Bounds;
use basin_protocol::wire::{Message, Report, Step};
use basin_reading::{Epoch, Signature};

/// Signatures by level and by seat.
pub type ByLevel = BTreeMap<i32, BTreeMap<Seat, Signature>>;

#[derive(Default)]
pub struct Dossier {
    /// The term, and its leader.
    pub term: Option<(u64, Seat)>,
    pub reports: BTreeMap<Seat, Report>,
    /// The longest that a report took to come, which is the liar's guess at a hop.
    pub lag_ms: u64,
    /// Whom each station hears, as it has told the leader.
    pub views: BTreeMap<Seat, Seats>,
    pub votes: ByLevel,
    pub bounds: BTreeMap<Seat, (Bounds, Signature)>,
    pub decides: ByLevel,
    /// The levels that anybody has decided or stamped, and so that honest stations may sign.
    pub levels_mm: BTreeSet<i32>,
}

/// The epoch whose agreement or reading a message is about.
pub fn epoch_of(message: &Message) -> Option<Epoch> {
    match message {
        Message::Epoch { epoch, .. } => Some(*epoch),
        Message::Decide { motion, .. } | Message::Stamp { motion, .. } => Some(motion.epoch),
        Message::Permit(proof) => Some(proof.resolution.motion.epoch),
        _ => None,
    }
}

impl Dossier {
    /// `honest` is the sender's seat, if it is an honest station.
    pub fn note(&mut self, honest: Option<Seat>, since_tick_ms: u64, message: &Message) {
        let (motion, decide) = match message {
            Message::Epoch { step, .. } => {
                return honest
                    .into_iter()
                    .for_each(|seat| self.note_step(seat, since_tick_ms, step));
            }
            Message::Decide { motion, signature } => (motion, Some(*signature)),
            Message::Stamp { motion, .. } => (motion, None),
            Message::Permit(proof) => (&proof.resolution.motion, None),
            _ => return,
        };
        if let Claim::Level(level_mm) = motion.claim {
            self.levels_mm.insert(level_mm);
            self.decides.entry(level_mm).or_default().extend(honest.zip(decide));
        }
    }

    fn note_step(&mut self, seat: Seat, since_tick_ms: u64, step: &Step) {
        match step {
            Step::Report { report, .. } => {
                self.reports.insert(seat, *report);
                self.lag_ms = self.lag_ms.max(since_tick_ms);
            }
            Step::View { levels, .. } => {
                self.views.insert(seat, levels.iter().map(|(seat, _)| *seat).collect());
            }
            Step::Vote { level_mm, signature } => {
                self.votes.entry(*level_mm).or_default().insert(seat, *signature);
            }
            Step::Bounds { bounds, signature } => {
                self.bounds.insert(seat, (*bounds, *signature));
            }
            _ => {}
        }
    }
}
