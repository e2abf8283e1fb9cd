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

    /// Without witnesses: the most that liars can make an honest station pass on at once (3.5 MB).
    /// The cube is their late chains (A8), and the square is mostly the votes behind locks (C2).
    pub const fn burst_bytes(self) -> u64 {
        let stations = self.stations as u64;
        stations * stations * (40 * stations + 2700)
    }

    /// Without witnesses: the uplink that clears such a burst in half of Δ (375 Mbit/s at 150 ms).
    pub const fn uplink_kbit_s(self, delta_ms: u64) -> u64 {
        (2 * 8 * self.burst_bytes()).div_ceil(delta_ms)
    }
}

/// The thresholds among a reach's witnesses. The figures in the comments are for 4, and for 30
/// stations that are their own witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WitnessQuorum {
    witnesses: usize,
    settling: usize,
    parts: usize,
}

impl WitnessQuorum {
    /// Any two quorums share one witness more than may be faulty.
    pub const fn of(witnesses: usize) -> Self {
        let max_faulty = witnesses.saturating_sub(1) / 3;
        let settling = (witnesses + max_faulty) / 2 + 1;
        Self { witnesses, settling, parts: settling }
    }

    pub const fn among_stations(stations: Quorum) -> Self {
        let (settling, parts) = (stations.honest_alone(), stations.one_honest());
        Self { witnesses: stations.stations(), settling, parts }
    }

    /// The votes that lock or settle a slot (3; 16).
    pub const fn settling(self) -> usize {
        self.settling
    }

    /// One more than may be missing from a quorum: the rounds of Dolev-Strong (2; 15).
    pub const fn one_honest(self) -> usize {
        (self.witnesses + 1).saturating_sub(self.settling)
    }

    /// The parts that give a station its share back (3; 15).
    pub const fn parts(self) -> usize {
        self.parts
    }
}
