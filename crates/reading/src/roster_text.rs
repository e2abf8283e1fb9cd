//! Reading a roster back from its text, for a client that has no charter.

use alloc::string::ToString;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::{
    Annex, Member, NodeKey, Position, ReachId, Recovered, Roster, Scale, Schedule, Settings,
};

impl Roster {
    /// `None` unless this is exactly the [`Roster::message`] of a roster.
    pub fn from_message(text: &str) -> Option<Self> {
        let mut roster = Self {
            reach: ReachId(0),
            schedule: Schedule { period_ms: 0, phase_ms: 0 },
            generation: 0,
            previous: [0; 32],
            from_epoch: 0,
            settings: Settings { delta_ms: 0, tolerance_mm: None, authority: NodeKey([0; 32]) },
            stations: Vec::new(),
            witnesses: Vec::new(),
            annex: Annex::default(),
        };
        text.lines().skip(1).try_for_each(|line| roster.read_line(line))?;
        (roster.message() == text).then_some(roster)
    }

    fn read_line(&mut self, line: &str) -> Option<()> {
        let ((name, value), annex) = (line.split_once(' ')?, &mut self.annex);
        let number = || value.parse::<u64>().ok();
        match (name, value.split_once(' ')) {
            ("reach", _) => self.reach = value.parse().ok()?,
            ("generation", _) => self.generation = number()?,
            ("previous", _) => self.previous = bytes(value)?,
            ("from_epoch", _) => self.from_epoch = number()?,
            ("period_ms", _) => self.schedule.period_ms = number()?,
            ("phase_ms", _) => self.schedule.phase_ms = number()?,
            ("delta_ms", _) => self.settings.delta_ms = number()?,
            ("tolerance_mm", _) => self.settings.tolerance_mm = value.parse().ok(),
            ("authority", _) => self.settings.authority = NodeKey(bytes(value)?),
            ("station", _) => self.stations.push(member(value)?),
            ("witness", _) => self.witnesses.push(member(value)?),
            ("wire_version", _) => annex.wire_version = value.parse().ok(),
            ("scale", _) => annex.scale = Scale { from_epoch: number()? },
            ("datum", _) => annex.datum = value.to_string().try_into().ok(),
            ("reference", _) => annex.reference = position(value),
            ("recovery", Some((number, common))) => {
                let (number, common) = (number.parse().ok()?, common.parse().ok()?);
                annex.recovered = Some(Recovered { number, common });
            }
            ("table", Some((key, hash))) => {
                annex.tables.insert(NodeKey(bytes(key)?), bytes(hash)?);
            }
            ("position", Some((key, place))) => {
                annex.positions.insert(NodeKey(bytes(key)?), position(place)?);
            }
            ("rebuilt", Some((generation, hash))) => {
                annex.rebuilt = Some((generation.parse().ok()?, bytes(hash)?));
            }
            _ => return None,
        }
        Some(())
    }
}

fn member(fields: &str) -> Option<Arc<Member>> {
    let [name, key, peer, http] = Vec::from_iter(fields.split(' ')).try_into().ok()?;
    let key = NodeKey(bytes(key)?);
    Some(Arc::new(Member { name: name.into(), key, peer: peer.into(), http: http.into() }))
}

/// Its angles always have six decimals.
fn position(degrees: &str) -> Option<Position> {
    let (latitude, longitude) = degrees.split_once(' ')?;
    let millionths = |angle: &str| angle.replace('.', "").parse::<i32>().ok();
    [millionths(latitude)?, millionths(longitude)?].try_into().ok()
}

fn bytes(text: &str) -> Option<[u8; 32]> {
    let mut bytes = [0; 32];
    hex::decode_to_slice(text, &mut bytes).ok().map(|()| bytes)
}
