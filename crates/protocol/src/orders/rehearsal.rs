//! Amendments for tests, made by somebody who holds every key and needs no running reach.

use std::collections::BTreeSet;

use basin_reading::{Epoch, Roster};

use super::List;
use crate::identity::Identity;
use crate::roster::{Amendment, BadRoster, Basis, Change, KnownRoster, Seal};
use crate::statement::{Signed, Statement};

/// As if a list of this one change had been enacted by those of `witnesses` that `previous` lists.
/// The list has the number of the new roster.
pub fn enact<'a>(
    previous: &KnownRoster,
    from_epoch: Epoch,
    change: Change,
    authority: &Identity,
    witnesses: impl IntoIterator<Item = &'a Identity>,
) -> Result<Amendment, BadRoster> {
    let next = change.apply(previous, from_epoch)?;
    let (generation, steps) = (next.generation, vec![change.clone().into()]);
    let list = List { number: generation, expires_ms: u64::MAX, steps, without: BTreeSet::new() };
    let warrant = Signed::new(list, previous.charter_scope, authority).warrant(0);
    let mut seal = Seal::default();
    let vote = seal.vote(&next);
    seal.votes.0.extend(witnesses.into_iter().filter_map(|witness| {
        Some((previous.witness_seat(&witness.key())?, vote.sign(previous.scope, witness)))
    }));
    let basis = Basis::Enacted(Box::new(warrant.expect("the list has one step")), seal);
    Ok(Amendment { generation, from_epoch, change, basis })
}

/// As the authority signed a roster by itself, up to data format 5.
pub fn sign_old_format(
    previous: &Roster,
    from_epoch: Epoch,
    change: Change,
    authority: &Identity,
) -> Result<Amendment, BadRoster> {
    let next = change.apply(previous, from_epoch)?;
    let basis = Basis::OldFormat(authority.sign(next.message().as_bytes()));
    Ok(Amendment { generation: next.generation, from_epoch, change, basis })
}
