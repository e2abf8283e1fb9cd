//! When a sharing that has no fault must be replaced all the same (K2).

use crate::log::{DAY_MS, SharingRef, State};
use crate::roster::{KnownRoster, Rosters};

/// Reaches that were founded or ordered together have their daily sharings spread over so long.
const SPREAD_MS: u64 = DAY_MS / 8;

/// Whether those who hold its shares, or their parts, are no longer the members of this roster.
///
/// A witness that leaves takes its parts along, and only an erasure makes those useless. One that
/// joins needs no new sharing, since each station splits its present share again (K5).
pub fn is_outdated(sharing: &SharingRef, roster: &KnownRoster, rosters: &Rosters) -> bool {
    let Some(holders) = rosters.get(sharing.generation) else { return false };
    let since = rosters.since(sharing.generation).iter();
    let mut keepers =
        since.take_while(|it| it.generation < roster.generation).flat_map(|it| &it.witnesses);
    let has_lost_a_keeper = keepers.any(|it| roster.witness_seat(&it.key).is_none());
    // One or two witnesses have no part to spare. So neither may leave until the stations have signed
    // that a newcomer has parts too (R4), and they sign that only of a new sharing.
    let needs_confirmations = holders.witnesses_since < roster.witnesses_since
        && holders.witness_quorum().settling() == holders.witnesses.len();
    // A recovery may have dropped the very rosters with which members came and went (O14).
    let is_recovered = holders.recovery() != roster.recovery();
    // Its parts open to the authority of its roster, whose key may have been stolen or destroyed (K9).
    let has_another_authority = holders.settings.authority != roster.settings.authority;
    !holders.has_the_stations_of(roster)
        || has_lost_a_keeper
        || needs_confirmations
        || is_recovered
        || has_another_authority
}

/// Whether it is 21 to 24 hours old. Its digest picks the moment, so all witnesses agree on that.
pub(super) fn is_stale(sharing: &SharingRef, time_ms: u64) -> bool {
    let [a, b, c, d, ..] = sharing.id.digest.0;
    let early_ms = u64::from(u32::from_be_bytes([a, b, c, d])) % SPREAD_MS;
    State::age_ms(sharing.made_ms, time_ms) >= DAY_MS - early_ms
}
