//! What members sign to show that a step is safe, and the deed that enacts it (O3, O5, O6).

use basin_reading::{Epoch, NodeKey};
use serde::{Deserialize, Serialize};

use crate::roster::{Change, KnownRoster, Rosters, Warrant};
use crate::seats::Seats;
use crate::statement::{Digest, Signed, Statement};

/// The author is connected, and could do its work under the next roster (O5). It is signed in the
/// charter's scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ready {
    pub author: NodeKey,
    /// The hash of the newest roster that it knows.
    pub roster: Digest,
    pub epoch: Epoch,
    /// It holds every outcome and page before this epoch (R4). Or else [`Ready::SPARES_NOBODY`].
    /// A station vouches for no history, and gives [`Ready::of_a_station`] here, so that the words in
    /// older records keep their bytes.
    pub whole_before: Epoch,
    /// The oldest and the newest wire version that it has a working program for (O11).
    pub wire_versions: (u8, u8),
}

impl Ready {
    const GOOD_EPOCHS: u64 = 3;
    /// No reach has an epoch so early. A word with this counts for any step but a witness's move or removal.
    pub const SPARES_NOBODY: Epoch = 1;
    const HAS_A_SHARE: Epoch = 2;
    const HAS_A_LEVEL: Epoch = 4;

    /// What a station says of itself: that it holds a share, and that its gauge gives levels.
    pub fn of_a_station(has_a_share: bool, has_a_level: bool) -> Epoch {
        (u64::from(has_a_share) * Self::HAS_A_SHARE) | (u64::from(has_a_level) * Self::HAS_A_LEVEL)
    }

    /// For a station's word.
    pub fn has_a_share(&self) -> bool {
        self.whole_before & Self::HAS_A_SHARE != 0
    }

    /// For a station's word.
    pub fn has_a_level(&self) -> bool {
        self.whole_before & Self::HAS_A_LEVEL != 0
    }

    /// Whether it counts at this time, for the step after this roster. Its author's clock may be a
    /// little ahead.
    pub fn is_good(&self, roster: &KnownRoster, at_ms: u64) -> bool {
        let epoch = roster.schedule.epoch_at(at_ms);
        let recent = epoch.saturating_sub(Self::GOOD_EPOCHS - 1)..=epoch.saturating_add(1);
        self.roster == roster.scope && recent.contains(&self.epoch)
    }

    pub fn speaks(&self, version: u32) -> bool {
        (u32::from(self.wire_versions.0)..=self.wire_versions.1.into()).contains(&version)
    }
}

impl Statement for Ready {
    const KIND: &'static str = "ready";
}

/// The station's disk holds no secret of any roster before this one (O6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wiped {
    pub author: NodeKey,
    pub generation: u64,
}

impl Wiped {
    /// That of the last recovery, or else the charter's. A recovery may give the number of a roster that
    /// it drops to another, so no word from before it may count afterwards.
    pub fn scope(rosters: &Rosters) -> Digest {
        rosters.last_recovery().map_or(rosters.charter(), |(roster, _)| roster).scope
    }
}

impl Statement for Wiped {
    const KIND: &'static str = "wiped";
}

/// A step of the adopted list becomes the next roster (O3).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enactment {
    /// The new roster's hash.
    pub roster: Digest,
    pub from_epoch: Epoch,
    pub change: Change,
    pub warrant: Warrant,
    /// The evidence, so that every witness judges by the same. It is in the order of its authors.
    pub ready: Vec<Signed<Ready>>,
    /// The indices of the steps that are not applicable, and are given up for good.
    pub skipped: Seats,
    /// Whether a station leaves that is neither barred nor guarded (O6).
    pub exposes_a_disk: bool,
}
