//! K6: when the authority may order old shares erased, though not every holder has confirmed a new one.
//!
//! It rests on signatures alone. A holder that has not confirmed may be honest and have no share,
//! whatever a witness hears of it. So each must be a proven liar, or be given up by the operator.

use basin_reading::NodeKey;

use super::record::{SharingRef, State};
use crate::roster::{KnownRoster, Rosters};
use crate::seats::{Seats, keys_of};

/// Liars can pile sharings up, so only the newest are looked at.
const MAX_CANDIDATES: usize = 4;

/// What the holders of one sharing have signed.
pub struct Support {
    /// The holders that have not confirmed it, and are not barred.
    pub missing: Vec<String>,
    /// Whether those that have confirmed, and are not barred, are enough to sign.
    pub can_sign: bool,
}

impl Support {
    /// Whether the earlier sharings may be erased, if the operator gives up these stations.
    pub fn is_enough(&self, without: &[String]) -> bool {
        self.can_sign && self.missing.iter().all(|name| without.contains(name))
    }
}

impl State {
    /// The sharings that an order could keep, newest first. Keeping one that a leaver holds would not
    /// do what the operator came for.
    pub fn worth_keeping(&self, rosters: &Rosters) -> Vec<SharingRef> {
        let later = self.sharings.iter().skip(1).rev();
        later
            .filter(|it| it.is_of_present_stations(rosters))
            .take(MAX_CANDIDATES)
            .copied()
            .collect()
    }

    /// Whether this station would be one more leaver with a share of some unerased sharing, and the
    /// leavers' disks and as many liars as a reach bears would then give the key. A first leaver
    /// cannot be avoided, and a barred one is among the liars.
    pub fn is_exposed_by(&self, rosters: &Rosters, outgoing: &NodeKey) -> bool {
        let present = rosters.newest();
        let spare = present.quorum().honest_alone() - present.quorum().max_faulty();
        let has_left =
            |key: &NodeKey| present.station_seat(key).is_none() && !self.barred.contains(key);
        let mut holders = self.sharings.iter().filter_map(|it| rosters.get(it.generation));
        !self.barred.contains(outgoing)
            && holders.any(|roster| {
                let leavers = roster.stations.iter().filter(|it| has_left(&it.key)).count();
                roster.station_seat(outgoing).is_some() && leavers > 0 && leavers + 1 >= spare
            })
    }

    /// `confirmed` are the seats of `holders` whose confirmations the caller has checked.
    pub fn support(&self, holders: &KnownRoster, confirmed: Seats) -> Support {
        let seated = holders.stations.iter().zip(0..);
        let unbarred = seated.filter(|(member, _)| !self.barred.contains(&member.key));
        let (sure, missing): (Vec<_>, Vec<_>) =
            unbarred.partition(|(_, seat)| confirmed.contains(*seat));
        Support {
            missing: missing.into_iter().map(|(member, _)| member.name.clone()).collect(),
            can_sign: sure.len() >= holders.quorum().honest_alone(),
        }
    }
}

impl SharingRef {
    pub fn is_of_present_stations(&self, rosters: &Rosters) -> bool {
        let holders = rosters.get(self.generation).map(|roster| keys_of(&roster.stations));
        holders == Some(keys_of(&rosters.newest().stations))
    }
}
