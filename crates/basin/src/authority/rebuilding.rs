//! The desk's and the signer's side of a rebuild, which hands lost stations' shares to newcomers (K9).
//!
//! A plan names the sharings and holds no secret. The signer works out each seat's sealing key and
//! encrypts it for the heir. It never sees a part, so the authority's machine learns no share.

use anyhow::{Context, Result, ensure};
use basin_protocol::Identity;
use basin_protocol::orders::List;
use basin_protocol::roster::{Bequest, Change};
use basin_reading::{Member, NodeKey};

use super::draft::draft;
use super::register::Register;
use super::request::Request;
use super::standing::Standing;
use super::words;
use crate::shared::system::note;

/// The `value` of a `rebuild` row, by which the operator accepts the risk of the lost disk.
pub const OPERATORS_WORD: &str = "despite-lost-disk";
const RUNBOOK: &str = "docs/runbooks/rebuild-a-reach.md";

/// The swap that hands this station's share to the newcomer, with its keys still blank.
pub fn change(standing: &Standing, outgoing: NodeKey, incoming: Member) -> Result<Change> {
    let bequest = standing.state.blank_bequest();
    ensure!(
        !bequest.is_empty(),
        "this reach cannot be rebuilt, because its stations have made no new sharing since the \
         upgrade. Bring 16 shares back, or commission it anew"
    );
    Ok(Change::SwapCalibrated { outgoing, incoming, gauge: Box::default(), bequest })
}

/// Refuses ordinary swaps while too few shares are left to deal their newcomers one. Each would use a
/// newcomer up, and hold up the swaps after it.
pub async fn check_shares(
    register: &Register,
    standing: &Standing,
    requests: &[Request],
) -> Result<()> {
    let (draft, mut standing) = (draft(register, standing, requests, 0)?, standing.clone());
    let (reach, roster, steps) = (register.reach(), register.newest(), &draft.list.steps);
    let swaps = draft.fresh.iter().map(|it| &steps[*it].change).filter(|it| it.swap().is_some());
    let swaps = Vec::from_iter(swaps);
    if swaps.is_empty() {
        return Ok(());
    }
    // A station that has not confirmed the newest sharing may still deal from an older one.
    standing.absent.clear();
    standing.name_the_unheard(register).await;
    let at_hand = standing.state.shares_at_hand(register.rosters(), |sharing, seat, dealer| {
        let is_left = |it: &Bequest| it.sharings().any(|it| it == sharing.keep());
        let mut of_the_seat = steps.iter().filter(|it| it.change.seat_in(&roster) == Some(seat));
        of_the_seat.any(|it| it.change.bequest().is_some_and(is_left))
            || (standing.linked.contains(dealer) && !standing.absent.contains(dealer))
    });
    let needed = roster.quorum().honest_alone();
    if at_hand < needed {
        let lack =
            format!("only {at_hand} shares of {reach} are within reach, and it takes {needed}");
        ensure!(
            swaps.iter().all(|it| it.bequest().is_some()),
            "{lack}, so no swap can finish. Bring stations back. If they are lost for good, order \
             `rebuild` in place of `swap`: see {RUNBOOK}"
        );
        note(format_args!(
            "warning: even with these heirs {lack}. Rebuild more seats when you can"
        ));
    }
    Ok(())
}

/// Fills in every bequest of the list. `authorities` are the present key, and then any former ones.
pub fn fill_in(register: &Register, list: &mut List, authorities: &[&Identity]) -> Result<()> {
    for step in list.steps.iter_mut().filter(|it| it.change.bequest().is_some()) {
        let seat = step.change.seat_in(&register.newest());
        let Change::SwapCalibrated { incoming, bequest, .. } = &mut step.change else { continue };
        let seat =
            seat.with_context(|| format!("{} takes no lost station's seat", incoming.name))?;
        let filled = bequest.filled_in(register.rosters(), (seat, &incoming.key), authorities);
        let lack = format!(
            "a share that {} is to inherit was made under a former key of the authority. Give that \
             key with `basin order sign --former-authority`",
            incoming.name
        );
        ensure!(!filled.is_empty(), "{lack}");
        if !filled.sharings().eq(bequest.sharings()) {
            note(format_args!("warning: {lack}, if you still have it"));
        }
        *bequest = filled;
    }
    Ok(())
}

/// What the signer vouches for, if this change is a rebuild.
pub fn particulars(register: &Register, list: &List, change: &Change) -> Option<String> {
    let (bequest, roster) = (change.bequest()?, register.newest());
    let holders = change.seat_in(&roster).map(|it| bequest.holders(register.rosters(), it));
    let holders = std::collections::BTreeSet::from_iter(holders.into_iter().flatten());
    Some(format!(
        "it is given the share of {}. YOU ACCEPT that {} lost disks, or {} beside the liars, are the key for ever",
        words::names(register, list, &holders),
        roster.quorum().honest_alone(),
        roster.quorum().honest_alone() - roster.quorum().max_faulty()
    ))
}
