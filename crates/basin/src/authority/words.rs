//! Lists and their steps in words. All that a list orders is said, for the signer trusts these words.

use std::collections::BTreeSet;

use basin_protocol::orders::{List, Step};
use basin_protocol::roster::Change;
use basin_reading::NodeKey;

use super::register::Register;
use super::{calibrations, resizing};
use crate::shared::desk_files::fingerprint;
use crate::shared::settings::Tolerance;
use crate::shared::show;

/// Of members, former members and this list's newcomers.
pub fn names<'a>(
    register: &Register,
    list: &List,
    keys: impl IntoIterator<Item = &'a NodeKey>,
) -> String {
    let name = |key: &NodeKey| {
        let mut newcomers = list.steps.iter().flat_map(|it| it.change.newcomers());
        let newcomer = newcomers.find(|(it, _)| it.key == *key);
        newcomer.map_or_else(|| register.name_of(key), |(it, _)| it.name.clone())
    };
    let mut names = Vec::from_iter(keys.into_iter().map(name));
    names.sort();
    names.join(", ")
}

/// What the change orders, as a verb phrase.
pub fn change(register: &Register, list: &List, change: &Change) -> String {
    let name = |key| names(register, list, [key]);
    match change {
        Change::SwapStation { outgoing, incoming }
        | Change::SwapCalibrated { outgoing, incoming, .. } => match change.bequest() {
            Some(_) => format!("rebuild the seat of {} with {}", name(outgoing), incoming.name),
            None => format!("swap {} for {}", name(outgoing), incoming.name),
        },
        Change::Reseat { outgoing, incoming, .. } => {
            format!(
                "bring back the dropped seat of {}, and rebuild it with {}",
                name(outgoing),
                incoming.name
            )
        }
        Change::Vacate(station) => format!("vacate the seat of {}", name(station)),
        Change::AddWitness(witness) => {
            format!("add the witness {} at {}", witness.name, place(&witness.peer, &witness.http))
        }
        Change::RemoveWitness(key) => format!("remove the witness {}", name(key)),
        Change::Readdress { member, peer, http } => {
            format!("move {} to {}", name(member), place(peer, http))
        }
        Change::Resize(resize) => resizing::summary(resize),
        Change::Close => "close the reach".into(),
        Change::Recover(it) => format!("carry out recovery {}", it.number),
        Change::Settings(_) => "change several settings".into(),
        Change::DeltaMs(delta_ms) => format!("set delta_ms to {delta_ms}"),
        Change::ToleranceMm(mm) => format!("set tolerance_mm to {}", Tolerance(*mm)),
        Change::Authority(key) => format!("hand the authority over to the key {key}"),
        Change::WireVersion(version) => format!("speak version {version} of the wire format"),
        Change::Recalibrate(calibration) | Change::OldRecalibrate(calibration) => {
            calibrations::summary(calibration, |key| names(register, list, [key]))
        }
        Change::Calibrate { station, table: Some(_) } => format!("calibrate {}", name(station)),
        Change::Calibrate { station, .. } => {
            format!("take away the calibration of {}", name(station))
        }
    }
}

pub fn place(peer: &str, http: &str) -> String {
    if peer == http { peer.to_owned() } else { format!("{peer}, with HTTP at {http}") }
}

/// A paragraph, with a line for each step and for each thing that the signer vouches for.
pub fn list(register: &Register, list: &List, taken_back: &[Change]) -> String {
    let (roster, until) = (register.newest(), show::time(list.expires_ms));
    let (reach, generation, number) = (roster.reach, roster.generation, list.number);
    let mut lines =
        vec![format!("{reach}, at roster {generation}: list {number}, good until {until}")];
    for (step, number) in list.steps.iter().zip(1..) {
        lines.push(format!("  {number}. {}", change(register, list, &step.change)));
        lines.extend(particulars(register, list, step).iter().map(|it| format!("       {it}")));
    }
    if !list.without.is_empty() {
        lines.push(format!("  Erase old shares without {}.", names(register, list, &list.without)));
        lines.push(format!(
            "       YOU VOUCH that these, the liars and the vacant seats are {} at most. Otherwise the key may be lost",
list.preview(register.rosters()).map_or(roster.quorum(), |it| it.quorum()).max_faulty()
        ));
    }
    for old in taken_back {
        lines.push(format!("  Cancel the unfinished order to {}.", change(register, list, old)));
    }
    if list.steps.is_empty() {
        lines.push("  Cancel whatever is unfinished of earlier lists.".into());
    }
    lines.join("\n")
}

fn particulars(
    register: &Register,
    list: &List,
    Step { change, conditions }: &Step,
) -> Vec<String> {
    let mut lines = Vec::new();
    for (it, _) in change.newcomers() {
        lines.push(format!("{} has the key {}", it.name, it.key));
        lines.push(format!("and the fingerprint {}", fingerprint(it)));
    }
    match change {
        Change::Calibrate { table: Some(table), .. } => lines.push(calibrations::points(table)),
        Change::Recalibrate(calibration) | Change::OldRecalibrate(calibration) => {
            lines
                .extend(calibrations::particulars(calibration, |key| names(register, list, [key])));
        }
        Change::SwapCalibrated { incoming, gauge, .. } | Change::Reseat { incoming, gauge, .. } => {
            lines.extend(calibrations::particulars(&gauge.of(incoming.key), |_| {
                incoming.name.clone()
            }));
        }
        Change::Resize(resize) => lines.extend(resizing::particulars(register, list, resize)),
        Change::Close => lines.push("YOU ACCEPT that its readings end with the running page, and that its key is destroyed for good".into()),
Change::Vacate(_) => {
            lines.push("its share counts as a liar's until the old shares are erased".into())
        }
        Change::RemoveWitness(_) => {
            lines.push(format!("only if {} witnesses remain", conditions.remain))
        }
        _ => {}
    }
    lines.extend(conditions.premise.as_ref().map(|it| match &it.datum {
        Some(datum) => format!("only while the reach's datum is {:?}", datum.to_string()),
        None => "only while the reach has no datum".into(),
    }));
    lines.extend(
        conditions.expires_ms.map(|it| format!("this step is good until {}", show::time(it))),
    );
    lines.extend(of_a_rebuild(register, list, change));
    if let Change::Reseat { .. } = change {
        lines.push("the reach grows by one seat. YOU VOUCH that fewer than half of its stations lie, before this step and after it".into());
    }
    if conditions.is_guarded {
        lines.push(
            "YOU VOUCH that the leaver's disk is locked away until the old shares are erased, and then destroyed".into(),
        );
    }
    if conditions.despite_lacking_history {
        lines.push(
            "YOU VOUCH that its archive is kept, for the others may lack some history".into(),
        );
    }
    if !conditions.excused.is_empty() && change.resize().is_some() {
        lines.push(format!("YOU VOUCH that the disks of {} are locked away until the old shares are erased, and then destroyed", names(register, list, &conditions.excused)));
    } else if !conditions.excused.is_empty() {
        let risk = match change {
            Change::WireVersion(_) => "who are out until they speak it",
            _ => "who may then be unable to get a lost share back",
        };
        lines.push(format!(
            "without waiting for {}, {risk}",
            names(register, list, &conditions.excused)
        ));
    }
    lines
}

/// What the signer vouches for, if this change is a rebuild.
fn of_a_rebuild(register: &Register, list: &List, change: &Change) -> Option<String> {
    let (bequest, rosters) = (change.bequest()?, register.rosters());
    let holders = change.lost_station(rosters).map(|it| bequest.holders(rosters, it));
    // The sharings may be of several sizes, and the key is as weak as the smallest.
    let sizes = bequest.sharings().filter_map(|it| rosters.get(it.generation));
    let roster = sizes.min_by_key(|it| it.stations.len()).unwrap_or(rosters.newest());
    let holders = BTreeSet::from_iter(holders.into_iter().flatten());
    let gift = match holders.is_empty() {
        true => "its seat has no share yet".to_owned(),
        false => format!("it is given the share of {}", names(register, list, &holders)),
    };
    Some(format!(
        "{gift}. YOU ACCEPT that {} lost disks, or {} beside the liars, are the key for ever",
        roster.quorum().honest_alone(),
        roster.quorum().honest_alone() - roster.quorum().max_faulty()
    ))
}
