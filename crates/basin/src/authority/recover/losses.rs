//! The operator's word that the reach has lost stations as well as witnesses (O12, K9).

use basin_protocol::disaster_recovery::{Evidence, Finding, Lacking};
use basin_protocol::roster::Rosters;
use basin_protocol::statement::Digest;

#[derive(clap::Args, Clone, Copy, Default)]
pub struct Losses {
    // Gains the key of a reach that has lost both quorums. Off, since the stations' shares then no longer
    // show which branch of a forked log is the true one. Turn it on when they are destroyed
    // (journal/bugs/recovery/bug-1011-stations-and-witnesses-lost-together.md).
    /// Go on though too few stations hold shares. You vouch that the others are lost for good, and
    /// rebuild their seats afterwards
    #[arg(long)]
    pub despite_lost_stations: bool,
}

impl Losses {
    pub fn weigh(
        self,
        evidence: &Evidence,
        known: &Rosters,
        named: &[Digest],
    ) -> Result<Finding, Lacking> {
        match self.despite_lost_stations {
            true => evidence.weigh_before_a_rebuild(known, named),
            false => evidence.weigh_named(known, named),
        }
    }
}
