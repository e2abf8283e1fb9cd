//! Every threshold in the system, named for what it guarantees.

/// The thresholds of a reach. The figures in the comments are for 30 stations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorum {
    stations: usize,
}

impl Quorum {
    pub const fn of(stations: usize) -> Self {
        Self { stations }
    }

    pub const fn stations(self) -> usize {
        self.stations
    }

    /// The most stations that may lie or be out (14).
    pub const fn max_faulty(self) -> usize {
        self.stations.saturating_sub(1) / 2
    }

    /// So many stations always include an honest one (15).
    pub const fn one_honest(self) -> usize {
        self.max_faulty() + 1
    }

    /// The honest stations reach this without help, and so many shares sign (16).
    pub const fn honest_alone(self) -> usize {
        self.stations - self.max_faulty()
    }

    /// Among so many stations the honest outnumber the liars, whoever is absent (29).
    pub const fn honest_majority(self) -> usize {
        2 * self.max_faulty() + 1
    }

    /// The liars whom the median of the smallest usable view outvotes on any network (7).
    pub const fn outvoted_on_any_network(self) -> usize {
        self.honest_alone().saturating_sub(1) / 2
    }
}

/// The thresholds among a reach's witnesses. The figures in the comments are for 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WitnessQuorum {
    witnesses: usize,
}

impl WitnessQuorum {
    pub const fn of(witnesses: usize) -> Self {
        Self { witnesses }
    }

    /// The stamps in a permit (3), and the closings that prove an epoch missed. Zero without
    /// witnesses, where closings prove nothing.
    pub const fn majority(self) -> usize {
        if self.witnesses == 0 { 0 } else { self.witnesses / 2 + 1 }
    }

    /// If so many witnesses truly gave no stamp, the rest cannot make a majority (2).
    pub const fn blocking(self) -> usize {
        self.witnesses.div_ceil(2)
    }
}
