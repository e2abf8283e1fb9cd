//! What one change of a roster means beside another.

use std::mem::discriminant;

use basin_protocol::roster::Change;
use basin_reading::NodeKey;

/// The members that a change takes out of the roster.
pub fn leavers(change: &Change) -> impl Iterator<Item = NodeKey> {
    let witness = if let Change::RemoveWitness(key) = change { Some(key) } else { None };
    change.leaving_stations().chain(witness).copied()
}

/// The same, unless it is a resize.
fn leaver(change: &Change) -> Option<NodeKey> {
    match change {
        Change::Vacate(key) | Change::RemoveWitness(key) => Some(*key),
        _ => change.swap().map(|(outgoing, _)| *outgoing),
    }
}

/// Whether `new` makes `old` needless or impossible. A swap still fills a seat that is vacated first.
pub fn displaces(new: &Change, old: &Change) -> bool {
    if let Change::Recalibrate(_) = old {
        // A new calibration is joined to it instead, a swap follows it, and a `vacate` takes its station out.
        return false;
    }
    if new.resize().or(old.resize()).is_some() {
        // Both name the size that they leave, so only one can apply.
        let moves_a_leaver =
            matches!(old, Change::Readdress { member, .. } if leavers(new).any(|it| it == *member));
        return new.resize().and(old.resize()).is_some() || moves_a_leaver;
    }
    let subject = |change: &Change| match change {
        Change::Readdress { member: key, .. } | Change::Calibrate { station: key, .. } => {
            Some(*key)
        }
        Change::AddWitness(witness) => Some(witness.key),
        _ => leaver(change),
    };
    let newcomer = |change: &Change| change.newcomers().next().map(|(it, _)| it.name.clone());
    let is_alike = discriminant(new) == discriminant(old) || new.swap().and(old.swap()).is_some();
    let is_of_a_leaver = leaver(new).is_some() && leaver(old).is_none();
    (subject(new) == subject(old) && (is_alike || is_of_a_leaver))
        || (newcomer(new).is_some() && newcomer(new) == newcomer(old))
}
