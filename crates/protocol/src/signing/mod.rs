//! Threshold signing that liars cannot stall: FROST, driven as in ROAST.
//!
//! A signer tells a coordinator that it is ready, with a nonce commitment. Whenever enough signers
//! are free, the coordinator starts an attempt among them. Each answers with a share and a fresh
//! commitment, and is free again. A signer that withholds its share stays busy, and one that
//! corrupts it is barred, so each liar spoils one attempt and then the honest sign alone.
//!
//! Coordinators may lie too. Signers therefore turn to more of them in waves, until one is surely
//! honest. A coordinator chooses only who signs: each signer signs the motion of its own permit.
//!
//! **After a slow agreement** there is barely time for a round trip to each liar. So signers enlist
//! while it runs, with several nonces, and the first round is an [`opening`] that is sent ahead.
//!
//! **Nonces** live in memory only, belong to one coordinator in one hearing, and are consumed by
//! signing. A signer that restarts has none, so it cannot use one twice.

mod coordinator;
mod opening;
mod signer;
mod waves;

use basin_reading::Roster;

pub(crate) use self::coordinator::{Coordinator, Strikes};
pub(crate) use self::signer::Signer;
pub(crate) use self::waves::{FirstWave, Wave};
use crate::seats::{Seat, Seats};
use crate::statement::digest;

/// The seats in the order in which they lead, starting with the leader of `term`.
///
/// The order is shuffled, so that neighbouring stations, which one flood or one thief takes
/// together, do not follow each other.
pub fn leaders(roster: &Roster, term: u64) -> Vec<Seat> {
    let mut seats: Vec<Seat> = Seats::all(roster.stations.len()).iter().collect();
    seats.sort_by_cached_key(|seat| digest("leaders", &(roster.reach, seat)));
    let first = term % seats.len() as u64;
    seats.rotate_left(first as usize);
    seats
}

/// No coordinator needs more rounds in one hearing, so no signer answers more.
fn max_rounds(roster: &Roster) -> usize {
    // One for each liar to spoil, one to succeed, and one that starts while that one finishes.
    roster.quorum().one_honest() + 1
}
