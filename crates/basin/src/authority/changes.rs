//! What one change of a roster means beside another.

use std::mem::discriminant;

use basin_protocol::roster::Change;
use basin_reading::NodeKey;

/// The member that a change takes out of the roster.
pub fn leaver(change: &Change) -> Option<NodeKey> {
    match change {
        Change::Vacate(key) | Change::RemoveWitness(key) => Some(*key),
        _ => change.swap().map(|(outgoing, _)| *outgoing),
    }
}

/// Whether `new` makes `old` needless or impossible. A swap still fills a seat that is vacated first.
pub fn displaces(new: &Change, old: &Change) -> bool {
    if let Change::Recalibrate(calibration) = old {
        // A new calibration is joined to it instead, and a swap follows it.
        return calibration.stations().any(|it| *new == Change::Vacate(*it));
    }
    let subject = |change: &Change| match change {
        Change::Readdress { member: key, .. } | Change::Calibrate { station: key, .. } => {
            Some(*key)
        }
        Change::AddWitness(witness) => Some(witness.key),
        _ => leaver(change),
    };
    let newcomer = |change: &Change| change.newcomer().map(|(it, _)| it.name.clone());
    let is_alike = discriminant(new) == discriminant(old) || new.swap().and(old.swap()).is_some();
    let is_of_a_leaver = leaver(new).is_some() && leaver(old).is_none();
    (subject(new) == subject(old) && (is_alike || is_of_a_leaver))
        || (newcomer(new).is_some() && newcomer(new) == newcomer(old))
}
