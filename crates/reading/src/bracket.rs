//! What an epoch's reports prove of the river, with or without a signed reading.
//!
//! Any 15 reports of 30 stations include an honest one. So an honest gauge stands at or above the 15th highest
//! report, and an honest gauge stands at or below the 15th lowest. The **bracket** between those two reports
//! therefore meets the honest range, whatever the witnesses and the network do. If 15 of the reports are
//! honest, the whole bracket lies in that range. Leaving reports out can make the bracket prove less, but
//! cannot make it false.
//!
//! Fewer reports may all be lies. Their summary has a type of its own, so that it cannot reach a gate.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::{Epoch, Quorum};

/// What the reports of one epoch, on one scale, amount to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reported {
    Bracket(Bracket),
    Unconfirmed(Unconfirmed),
}

/// The span between the 15th highest and the 15th lowest report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bracket {
    /// An honest gauge stands at or above this level.
    reached_mm: i32,
    /// An honest gauge stands at or below this level. It is the higher end, unless nearly all have reported.
    not_passed_mm: i32,
    reports: usize,
}

/// A summary of reports that are too few to prove anything. It is for people only.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unconfirmed {
    pub reports: usize,
    pub lowest_mm: i32,
    /// The lower of the two middle reports, if their number is even.
    pub median_mm: i32,
    pub highest_mm: i32,
}

impl Reported {
    /// Takes verified reports, each with its station. A station's first report counts. `None` without any.
    ///
    /// `leavers` is how many of the stations may have left the reach unknown to the caller. Their keys may be
    /// stolen, so each counts as one more liar.
    pub fn of<Station: Ord>(
        reports: impl IntoIterator<Item = (Station, i32)>,
        quorum: Quorum,
        leavers: usize,
    ) -> Option<Self> {
        let mut by_station = BTreeMap::new();
        for (station, level_mm) in reports {
            by_station.entry(station).or_insert(level_mm);
        }
        let mut levels = Vec::from_iter(by_station.into_values());
        levels.sort_unstable();
        let (reports, liars) = (levels.len(), quorum.max_faulty().saturating_add(leavers));
        Some(match levels.get(liars) {
            Some(&not_passed_mm) => {
                let reached_mm = levels[reports - 1 - liars];
                Self::Bracket(Bracket { reached_mm, not_passed_mm, reports })
            }
            None => Self::Unconfirmed(Unconfirmed {
                reports,
                lowest_mm: *levels.first()?,
                median_mm: levels[(reports - 1) / 2],
                highest_mm: levels[reports - 1],
            }),
        })
    }

    /// The newest bracket of these epochs. Without any, it is the summary that has the most reports. So the
    /// first few reports of an epoch displace nothing.
    pub fn most_telling(epochs: impl IntoIterator<Item = (Epoch, Self)>) -> Option<(Epoch, Self)> {
        let weight = |it: Self| it.bracket().map_or(it.reports(), |_| usize::MAX);
        epochs.into_iter().max_by_key(|&(epoch, it)| (weight(it), epoch))
    }

    pub fn bracket(self) -> Option<Bracket> {
        match self {
            Self::Bracket(bracket) => Some(bracket),
            Self::Unconfirmed(_) => None,
        }
    }

    /// How many stations have reported.
    pub fn reports(self) -> usize {
        match self {
            Self::Bracket(Bracket { reports, .. })
            | Self::Unconfirmed(Unconfirmed { reports, .. }) => reports,
        }
    }
}

impl Bracket {
    /// An honest gauge has reached this level, so it may raise a warning.
    pub fn low_mm(self) -> i32 {
        self.reached_mm.min(self.not_passed_mm)
    }

    /// An honest gauge is no higher than this level, so it may end a warning.
    pub fn high_mm(self) -> i32 {
        self.reached_mm.max(self.not_passed_mm)
    }

    /// No level in the bracket is further than this from the honest range.
    pub fn width_mm(self) -> u32 {
        self.reached_mm.abs_diff(self.not_passed_mm)
    }

    pub fn reports(self) -> usize {
        self.reports
    }

    /// The level of the bracket that is nearest to `level_mm`. It is no further from the honest range.
    pub fn nearest_mm(self, level_mm: i32) -> i32 {
        level_mm.clamp(self.low_mm(), self.high_mm())
    }

    /// The most by which `level_mm` can lie outside the honest range.
    pub fn bound_mm(self, level_mm: i32) -> u32 {
        let above_mm = level_mm.abs_diff(self.reached_mm.min(level_mm));
        above_mm.max(level_mm.abs_diff(self.not_passed_mm.max(level_mm)))
    }
}
