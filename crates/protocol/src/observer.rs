//! Checking what a node publishes, for a relay or a tool that takes no part and believes nobody.

use std::ops::RangeInclusive;

use basin_reading::{Epoch, GroupKey};

use crate::consensus::Settled;
use crate::log::{Record, check_head};
use crate::roster::Rosters;
use crate::statement::decode;
use crate::verdict::Proof;

/// The group key and the first epoch, if the proof is a record that the witnesses have settled (K4).
pub fn key(rosters: &Rosters, proof: &[u8]) -> Option<(GroupKey, Epoch)> {
    let head: Settled<Record> = decode(proof).ok()?;
    if check_head(&head, rosters, None) != Ok(true) {
        return None;
    }
    let founding = head.value.state.founding?;
    Some((founding.group_key()?, founding.first_epoch))
}

/// The epochs that the proof shows to be missed (C2).
pub fn missed(rosters: &Rosters, proof: &[u8]) -> Option<RangeInclusive<Epoch>> {
    match Proof::check(decode(proof).ok()?, rosters).ok()?? {
        Proof::Missed(settled) => Some(settled.span.slots()),
        Proof::Permit(_) => None,
    }
}
