//! A flood stage says something of a reading only if both are measured from the same datum.
//!
//! An order can move a reach's levels by hundreds of metres in one epoch. A reading on another datum
//! than the stages' is like silence: it neither raises a warning nor ends one. The relay converts
//! the stages as soon as it has such a reading, unless their datum is one that the reach has never had.

use std::ops::Range;

use basin_archive::Archive;
use basin_reading::{Datum, Epoch, Roster};

use crate::Place;

impl Place {
    fn shares_datum_with(&self, roster: &Roster) -> bool {
        Datum::are_same(self.datum.as_ref(), roster.annex.datum.as_ref())
    }

    /// The epochs whose readings may be compared with the stages.
    pub(crate) fn stage_epochs(&self, archive: &Archive) -> Range<Epoch> {
        archive.last_run_of_rosters(|it| self.shares_datum_with(it))
    }

    /// What to tell the operator, if the stages can warn nobody under this roster.
    pub fn datum_fault(&self, roster: &Roster) -> Option<String> {
        let words = |datum: &Option<Datum>| {
            datum.as_ref().map_or("no datum".into(), |it| format!("the datum {it}"))
        };
        (!self.stages.is_empty() && !self.shares_datum_with(roster)).then(|| {
            format!(
                "no flood alert can be raised: {} has {}, but its flood stages have {}. Convert them, \
                 and set their `datum`",
                self.reach,
                words(&roster.annex.datum),
                words(&self.datum)
            )
        })
    }
}
