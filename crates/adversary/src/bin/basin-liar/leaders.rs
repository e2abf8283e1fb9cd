//! The order in which the founders of a reach lead, told before the reach exists.

use basin_protocol::signing::leaders;
use basin_reading::{Member, NodeKey, ReachId, Roster};

/// The order depends only on the reach and its size, so a roster of bare names is enough.
pub fn names(reach: ReachId, stations: u8) -> Vec<String> {
    let member = |number| Member {
        name: format!("{reach}-s{number:02}"),
        key: NodeKey([0; 32]),
        peer: String::new(),
        http: String::new(),
    };
    let roster = Roster {
        reach,
        generation: 0,
        first_epoch: 0,
        from_epoch: 0,
        stations: (1..=stations).map(member).collect(),
        witnesses: Vec::new(),
        sharing_digest: [0; 32],
    };
    let name = |seat| roster.stations[usize::from(seat)].name.clone();
    leaders(&roster, 0).into_iter().map(name).collect()
}
