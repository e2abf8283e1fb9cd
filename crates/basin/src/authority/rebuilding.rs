//! The desk's and the signer's side of a rebuild, which hands lost stations' shares to newcomers (K9).
//!
//! A plan names the sharings and holds no secret. The signer works out each seat's sealing key and
//! encrypts it for the heir. It never sees a part, so the authority's machine learns no share.

use anyhow::{Context, Result, ensure};
use basin_protocol::Identity;
use basin_protocol::orders::List;
use basin_protocol::roster::{Bequest, Change};
use basin_reading::{Member, NodeKey};

use super::register::Register;
use super::standing::Standing;
use crate::shared::system::note;

/// The `value` of a `rebuild` row, by which the operator accepts the risk of the lost disk.
pub const OPERATORS_WORD: &str = "despite-lost-disk";

/// The swap that hands this station's share to the newcomer, with its keys still blank.
pub fn change(
    register: &Register,
    standing: &Standing,
    outgoing: NodeKey,
    incoming: Member,
) -> Result<Change> {
    let mut bequest = standing.state.blank_bequest();
    ensure!(
        !bequest.is_empty(),
        "this reach cannot be rebuilt, because its stations have made no new sharing since the \
         upgrade. Bring 16 shares back, or commission it anew"
    );
    let (rosters, gauge) = (register.rosters(), Box::default());
    if !rosters.is_dropped(&outgoing) {
        return Ok(Change::SwapCalibrated { outgoing, incoming, gauge, bequest });
    }
    bequest.0.retain(|(sharing, _)| rosters.holder_of(*sharing, &outgoing).is_some());
    ensure!(
        !bequest.is_empty(),
        "the seat of {} was dropped, and its share is no longer needed. Leave this row out",
        register.name_of(&outgoing)
    );
    Ok(Change::Reseat { outgoing, incoming, gauge, bequest })
}

/// Fills in every bequest of the list. `authorities` are the present key, and then any former ones.
pub fn fill_in(register: &Register, list: &mut List, authorities: &[&Identity]) -> Result<()> {
    for step in list.steps.iter_mut().filter(|it| it.change.bequest().is_some()) {
        let lost = step.change.lost_station(register.rosters()).copied();
        let (Change::SwapCalibrated { incoming, bequest, .. }
        | Change::Reseat { incoming, bequest, .. }) = &mut step.change
        else {
            continue;
        };
        let lost =
            lost.with_context(|| format!("{} takes no lost station's seat", incoming.name))?;
        let filled = bequest.filled_in(register.rosters(), (&lost, &incoming.key), authorities);
        let lack = format!(
            "a share that {} is to inherit was made under a former key of the authority. Give that \
             key with `basin order sign --former-authority`",
            incoming.name
        );
        ensure!(!filled.is_empty(), "{lack}");
        let shares = |it: &Bequest| it.holders(register.rosters(), &lost).count();
        if shares(&filled) < shares(bequest) {
            note(format_args!("warning: {lack}, if you still have it"));
        }
        *bequest = filled;
    }
    Ok(())
}
