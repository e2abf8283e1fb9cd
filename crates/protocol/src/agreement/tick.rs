//! The stations' own proof that an epoch has begun (T3).
//!
//! A station reports only if three of five witnesses bear its clock out. One honest witness cannot do that
//! alone, so lying ones could pick the honest reports to leave out. But a station that is held signs
//! that its clock shows the tick, and a witness shows it a quorum of such words and reports.
//!
//! **Why that is never early.** Of an even number of stations, a quorum has an honest one besides the one
//! that waits. Of an odd number it need not, if as many lie as may.
//!
//! **Why no timely report is left out.** The honest are a quorum, and each sends its word or its report
//! at the tick. The honest witness has those by Δ/2, the proof is back by Δ, and the report is in by 1½Δ.
//! The witness closes its view no sooner (A2).

use std::collections::btree_map::Entry;

use basin_reading::{Epoch, Signature};
use serde::{Deserialize, Serialize};

use super::{Instance, ReportList, Reports};
use crate::offence::{Offence, require};
use crate::seats::{Seat, Seats};
use crate::statement::{Signatures, Statement};

/// A station's clock shows that this epoch has begun. Like a report, it is signed in the charter's scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticked(pub Epoch);

impl Statement for Ticked {
    const KIND: &'static str = "tick";
}

/// A quorum of stations have each reported, or signed [`Ticked`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begun {
    pub reports: ReportList,
    pub words: Signatures,
}

impl Begun {
    pub fn check(&self, instance: &Instance) -> Result<(), Offence> {
        let (roster, mut reports) = (&instance.roster, Reports::default());
        reports.add(instance, &self.reports)?;
        self.words.check(&Ticked(instance.epoch), roster.charter_scope, &roster.stations, 0)?;
        let signers = reports.authors().with(self.words.seats());
        require(signers.len() >= roster.quorum().honest_alone(), Offence::Signers)
    }
}

/// The stations that have told a witness that they are held.
#[derive(Default)]
pub(super) struct HeldStations {
    words: Signatures,
    /// They have been shown the proof.
    freed: Seats,
}

impl HeldStations {
    pub fn add(&mut self, instance: &Instance, seat: Seat, word: Signature) -> Result<(), Offence> {
        if let Entry::Vacant(first) = self.words.0.entry(seat) {
            let station = instance.roster.station_key(seat).ok_or(Offence::Signers)?;
            Ticked(instance.epoch).check(instance.roster.charter_scope, &station, &word)?;
            first.insert(word);
        }
        Ok(())
    }

    /// Those whose reports are still to come.
    pub fn waiting(&self, reports: &Reports) -> Seats {
        self.words.seats().without(reports.authors())
    }

    /// The same words under another roster, whose stations need a proof of its seats.
    pub fn reseated(&self, seat: impl Fn(Seat) -> Option<Seat>) -> Self {
        let words = self.words.0.iter().filter_map(|(old, word)| Some((seat(*old)?, *word)));
        Self { words: Signatures(words.collect()), freed: Seats::default() }
    }

    /// Those that have yet to be shown the proof, if there is one.
    pub fn owed(&self, instance: &Instance, reports: &Reports) -> Seats {
        if self.words.0.is_empty() {
            return Seats::default();
        }
        let signers = self.words.seats().with(reports.authors());
        let is_proved = signers.len() >= instance.roster.quorum().honest_alone();
        if is_proved { self.waiting(reports).without(self.freed) } else { Seats::default() }
    }

    /// The proof and those to whom it is [owed](Self::owed), of whom there must be some.
    pub fn free(&mut self, instance: &Instance, reports: &Reports) -> (Seats, Begun) {
        let (needed, words) = (instance.roster.quorum().honest_alone(), self.words.seats());
        let owed = self.owed(instance, reports);
        self.freed = self.freed.with(owed);
        let mut reports = reports.first_of(reports.authors().without(words));
        reports.truncate(needed.saturating_sub(words.len()));
        let words = Signatures(self.words.0.clone().into_iter().take(needed).collect());
        (owed, Begun { reports, words })
    }
}
