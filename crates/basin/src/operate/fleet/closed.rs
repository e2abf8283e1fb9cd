//! What the fleet says of reaches whose readings have ended. They have no health to show.

use std::fmt;
use std::path::Path;

use basin_protocol::roster::Rosters;
use basin_reading::{ReachId, ReachPhase};
use futures_util::future::join_all;

use crate::shared::relays::Relay;
use crate::shared::source::phase_of;

pub struct Ended {
    pub reach: ReachId,
    /// If so, an operator can still help.
    pub awaits_its_last_page: bool,
}

impl Ended {
    pub async fn among(reaches: &[Rosters], dir: &Path) -> Vec<Self> {
        // The witnesses may have been replaced since. The caller tells of relays that cannot be listed.
        let relays = Vec::from_iter(Relay::all(dir).into_iter().flatten().map(|it| it.address));
        let of = async |rosters: &Rosters| {
            let awaits_its_last_page = match phase_of(rosters, &relays).await {
                ReachPhase::Open | ReachPhase::Closing => return None,
                ReachPhase::AwaitingLastPage => true,
                ReachPhase::Closed => false,
            };
            Some(Self { reach: rosters.charter().reach, awaits_its_last_page })
        };
        let closing = reaches.iter().filter(|it| !it.newest().is_open());
        join_all(closing.map(of)).await.into_iter().flatten().collect()
    }
}

impl fmt::Display for Ended {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let rest = match self.awaits_its_last_page {
            true => {
                ", but no server shows its last page. Its stations can sign that within a day of \
                 the closing: see docs/runbooks/close-a-reach.md"
            }
            false => "",
        };
        write!(f, "{} is closed{rest}.", self.reach)
    }
}
