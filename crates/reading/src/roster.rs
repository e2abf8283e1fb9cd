//! Who speaks for a reach, as a text that is named by its hash.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::{String, ToString};
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::fmt;

use serde::{Deserialize, Serialize};

use crate::key::Hex;
use crate::{Datum, Epoch, Position, Quorum, ReachId, Scale, Schedule, WitnessQuorum};

/// The Ed25519 public key by which a station, a witness or the authority is known.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeKey(pub [u8; 32]);

/// The order of the bytes. Nodes look keys up for every message, and the first byte nearly always decides.
impl Ord for NodeKey {
    #[inline]
    fn cmp(&self, other: &Self) -> core::cmp::Ordering {
        self.0[0].cmp(&other.0[0]).then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for NodeKey {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<core::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl NodeKey {
    /// Nobody can find the secret of a key that begins with 16 chosen bytes.
    const VACANT_PREFIX: &[u8; 16] = b"basin empty seat";

    /// The key that stands in this station's seat once that is vacated. It signs nothing (O8).
    #[must_use]
    pub fn vacated(self) -> Self {
        let mut key = self.0;
        key[..Self::VACANT_PREFIX.len()].copy_from_slice(Self::VACANT_PREFIX);
        Self(key)
    }

    pub fn is_vacant(&self) -> bool {
        self.0.starts_with(Self::VACANT_PREFIX)
    }
}

impl fmt::Display for NodeKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Hex(&self.0).fmt(f)
    }
}

impl fmt::Debug for NodeKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "NodeKey({}..)", Hex(&self.0[..4]))
    }
}

/// A station or a witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub key: NodeKey,
    /// `host:port` of its QUIC socket.
    pub peer: String,
    /// `host:port` of its HTTP API.
    pub http: String,
}

impl Member {
    /// What a roster lists in place of a station whose seat is vacated, so that the other seats keep
    /// their positions (O8).
    pub fn vacancy(seat: usize, former: NodeKey) -> Self {
        let name = format!("vacant:{}", seat + 1);
        Self { name, key: former.vacated(), peer: "-".into(), http: "-".into() }
    }

    pub fn is_vacant(&self) -> bool {
        self.key.is_vacant()
    }

    /// Whether each field is one short word, which makes a roster's text unambiguous.
    pub fn is_well_formed(&self) -> bool {
        [&self.name, &self.peer, &self.http].into_iter().all(|field| is_word(field))
    }
}

/// Whether a roster could have this as a name or an address.
pub fn is_word(field: &str) -> bool {
    const MAX_FIELD_BYTES: usize = 255;
    (1..=MAX_FIELD_BYTES).contains(&field.len()) && field.bytes().all(|it| it.is_ascii_graphic())
}

/// What the authority may change on a running reach, besides its members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Δ: the bound on a station's way to another through a witness, with processing and skew.
    pub delta_ms: u64,
    /// `None` turns the tolerance rule off.
    pub tolerance_mm: Option<u32>,
    /// The key that signs the lists of orders.
    pub authority: NodeKey,
}

/// What only an order can set (O11). An empty one adds nothing to a roster's text.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Annex {
    /// The version of the messages between members. `None` until one is ordered.
    pub wire_version: Option<u32>,
    /// The hash of each station's calibration table, if it has one.
    pub tables: BTreeMap<NodeKey, [u8; 32]>,
    pub recovered: Option<Recovered>,
    pub datum: Option<Datum>,
    /// It changes with the datum, and with the table of any station that reports.
    pub scale: Scale,
    /// Of the section whose stage the reach publishes.
    pub reference: Option<Position>,
    /// Of each station's gauge.
    pub positions: BTreeMap<NodeKey, Position>,
    /// The last roster that handed a lost station's share to a newcomer, and the hash of what that
    /// newcomer was given (K9).
    pub rebuilt: Option<(u64, [u8; 32])>,
    /// The reach has no epochs from this one on, which would have begun a page (O16).
    pub closed_from: Option<Epoch>,
}

impl Annex {
    /// Whether this station must not report. Its gauge's own stage is no level above the datum, and
    /// as an honest report it would widen the range in which liars can move the reading.
    pub fn awaits_table(&self, station: &NodeKey) -> bool {
        self.datum.is_some() && !self.tables.contains_key(station)
    }
}

/// The last recovery in a chain of rosters (O14).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recovered {
    pub number: u64,
    /// Whoever has the chain up to this generation can take the recovery, whatever it has after that.
    pub common: u64,
}

/// How far somebody has followed a reach's rosters. A recovery may drop rosters, so its number counts
/// before the generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChainPosition {
    pub recovery: u64,
    pub generation: u64,
}

impl ChainPosition {
    /// Both as one number, in the same order. Until a reach's first recovery that is the generation.
    pub fn number(self) -> u64 {
        self.recovery << u32::BITS | self.generation
    }

    /// The end of this chain that somebody at this position lacks. The chain begins with the charter.
    pub fn lacking<T>(self, chain: &[T], roster: impl Fn(&T) -> &Roster) -> &[T] {
        let recovery_at = chain.partition_point(|it| roster(it).recovery() <= self.recovery);
        let recovered = chain.get(recovery_at).and_then(|it| roster(it).annex.recovered);
        match recovered {
            Some(it) if it.common <= self.generation => &chain[recovery_at..],
            _ => &chain[chain.partition_point(|it| roster(it).position() <= self)..],
        }
    }
}

/// A reach's stations, witnesses and settings from one epoch on (R1).
///
/// Generation 0 is the *charter*, which every node has in its configuration.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    pub reach: ReachId,
    /// The same in every roster of a reach.
    pub schedule: Schedule,
    pub generation: u64,
    /// The SHA-256 of the text of the roster before. Zeros in the charter.
    pub previous: [u8; 32],
    /// Zero in the charter.
    pub from_epoch: Epoch,
    pub settings: Settings,
    /// A station's position here is its seat, and the index of its key share.
    pub stations: Vec<Arc<Member>>,
    /// Never empty.
    pub witnesses: Vec<Arc<Member>>,
    /// Empty in the charter.
    pub annex: Annex,
}

impl Roster {
    pub fn quorum(&self) -> Quorum {
        Quorum::of(self.stations.len())
    }

    pub fn witness_quorum(&self) -> WitnessQuorum {
        WitnessQuorum::of(self.witnesses.len())
    }

    /// Stations, then witnesses.
    pub fn members(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.stations.iter().chain(&self.witnesses)
    }

    /// Whether the reach is closed, and so never has this epoch.
    pub fn ends_before(&self, epoch: Epoch) -> bool {
        self.annex.closed_from.is_some_and(|it| it <= epoch)
    }

    /// The number of the last recovery, or zero.
    pub fn recovery(&self) -> u64 {
        self.annex.recovered.map_or(0, |it| it.number)
    }

    pub fn position(&self) -> ChainPosition {
        ChainPosition { recovery: self.recovery(), generation: self.generation }
    }

    /// The text whose hash names the roster.
    pub fn message(&self) -> String {
        self.to_string()
    }
}

impl fmt::Display for Roster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Schedule { period_ms, phase_ms } = self.schedule;
        let Settings { delta_ms, tolerance_mm, authority } = self.settings;
        writeln!(f, "basin roster v2\nreach {}\ngeneration {}", self.reach, self.generation)?;
        writeln!(f, "previous {}\nfrom_epoch {}", Hex(&self.previous), self.from_epoch)?;
        writeln!(f, "period_ms {period_ms}\nphase_ms {phase_ms}\ndelta_ms {delta_ms}")?;
        match tolerance_mm {
            Some(tolerance_mm) => writeln!(f, "tolerance_mm {tolerance_mm}")?,
            None => writeln!(f, "tolerance_mm off")?,
        }
        writeln!(f, "authority {authority}")?;
        for (role, members) in [("station", &self.stations), ("witness", &self.witnesses)] {
            for member in members {
                let Member { name, key, peer, http } = &**member;
                writeln!(f, "{role} {name} {key} {peer} {http}")?;
            }
        }
        if let Some(Recovered { number, common }) = self.annex.recovered {
            writeln!(f, "recovery {number} {common}")?;
        }
        if let Some(version) = self.annex.wire_version {
            writeln!(f, "wire_version {version}")?;
        }
        for (station, table) in &self.annex.tables {
            writeln!(f, "table {station} {}", Hex(table))?;
        }
        self.annex.scale.fmt(f)?;
        if let Some(datum) = &self.annex.datum {
            writeln!(f, "datum {datum}")?;
        }
        if let Some(position) = self.annex.reference {
            writeln!(f, "reference {position}")?;
        }
        for (station, position) in &self.annex.positions {
            writeln!(f, "position {station} {position}")?;
        }
        if let Some((generation, bequest)) = &self.annex.rebuilt {
            writeln!(f, "rebuilt {generation} {}", Hex(bequest))?;
        }
        if let Some(epoch) = self.annex.closed_from {
            writeln!(f, "closed_from {epoch}")?;
        }
        Ok(())
    }
}
