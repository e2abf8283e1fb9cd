//! How one roster may differ from the one before, and what every roster must satisfy.

use std::collections::BTreeSet;
use std::sync::Arc;

pub use basin_reading::MAX_STATIONS;
use basin_reading::{Epoch, Member, NodeKey, Roster, Settings};
use serde::{Deserialize, Serialize};

use super::{BadRecovery, Bequest, Calibration, Gauge, Recovery, Resize, Table};
use crate::identity::is_weak;
use crate::seats::Seats;
use crate::statement::{Digest, Statement};
/// Below this, no station may be faulty.
pub const MIN_STATIONS: usize = 3;
pub const MAX_WITNESSES: usize = 16;
/// Longer periods would only serve to overflow the protocol's sums.
pub const MAX_PERIOD_MS: u64 = 24 * 60 * 60 * 1000;

/// K2, K4: the founding need not wait for the charter's stations in these seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiver {
    pub founders: Seats,
}

impl Statement for Waiver {
    const KIND: &'static str = "waiver";
}

/// K6: keep this sharing, and erase every earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keep {
    /// The roster whose stations hold the sharing. An order that format 5 saved may name a later one.
    pub generation: u64,
    pub sharing: EntryId,
}

impl Keep {
    /// Later erasures rank higher. The roster counts first, so none of long ago can outrank them.
    pub fn rank(self) -> (u64, u64) {
        (self.generation, self.sharing.slot)
    }
}

impl Statement for Keep {
    const KIND: &'static str = "keep";
}

/// Names an entry of the reach's log. A sharing is named by the entry of its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub slot: u64,
    pub digest: Digest,
}

/// R1: a roster changes one witness at most, because nothing else can be said.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// The newcomer takes the leaver's seat.
    SwapStation {
        outgoing: NodeKey,
        incoming: Member,
    },
    /// R4: to swap a witness, add one and then remove one.
    AddWitness(Member),
    RemoveWitness(NodeKey),
    /// New addresses for a station or a witness.
    Readdress {
        member: NodeKey,
        peer: String,
        http: String,
    },
    /// Only in rosters that the authority signed itself. A step sets one setting, so that it undoes
    /// no other that was changed after it was planned.
    Settings(Settings),
    /// The station leaves, and its seat stays empty until a swap names it as the leaver (O8).
    Vacate(NodeKey),
    DeltaMs(u64),
    ToleranceMm(Option<u32>),
    Authority(NodeKey),
    WireVersion(u32),
    /// A [`Calibration`] of one table, as data format 6 stored it.
    Calibrate {
        station: NodeKey,
        table: Option<Table>,
    },
    /// It is no step of a list: the authority signs it, and its witnesses countersign (O12).
    Recover(Box<Recovery>),
    /// As data formats 7 and 8 stored it. It keeps the tables of an earlier datum, and begins no scale.
    OldRecalibrate(Box<Calibration>),
    Recalibrate(Box<Calibration>),
    /// A swap whose newcomer has its table and position from its first epoch (O11), or inherits the
    /// share of a station that is lost (K9).
    /// [`Self::swap`] matches both kinds of swap.
    SwapCalibrated {
        outgoing: NodeKey,
        incoming: Member,
        gauge: Box<Gauge>,
        bequest: Bequest,
    },
    Resize(Box<Resize>),
    /// The reach ends with the epoch before this roster's date (O16).
    Close,
    /// The rebuild of a seat that a resize has dropped, while its share is still needed. The seat comes
    /// back at the end of the roster, with an heir in it (K9).
    Reseat {
        outgoing: NodeKey,
        incoming: Member,
        gauge: Box<Gauge>,
        bequest: Bequest,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRoster {
    #[error("`period_ms` is {0}, but must be from 1 to {MAX_PERIOD_MS}")]
    Period(u64),
    #[error("`phase_ms` is {0}, but must be below `period_ms`")]
    Phase(u64),
    #[error("`delta_ms` is {0}, but must be above 0 and below `period_ms`")]
    Delta(u64),
    #[error("there are {0} stations, but a reach has {MIN_STATIONS} to {MAX_STATIONS}")]
    Stations(usize),
    #[error("there are {0} witnesses, of {MAX_WITNESSES} at most")]
    Witnesses(usize),
    #[error(
        "a reach needs witnesses: stations alone cannot both outlast silent liars and keep to one \
         reading in a partition"
    )]
    NoWitnesses,
    #[error("the name and addresses of {0:?} must each be one short word of ASCII")]
    Words(String),
    #[error("two members are named {0}")]
    SameName(String),
    #[error("{0} has the key of another member")]
    SameKey(String),
    #[error("anybody could sign for the key of {0}, which is of small order")]
    WeakKey(String),
    #[error("the roster has no such member")]
    NoSuchMember,
    #[error("it must be dated after epoch {0}, from which the roster before it holds")]
    Date(Epoch),
    #[error("it is roster {given}, but roster {next} comes next")]
    Generation { given: u64, next: u64 },
    #[error("it is not signed by the reach's authority, or follows another roster")]
    Signature,
    #[error("no quorum of the witnesses has settled it")]
    NotSettled,
    #[error(
        "roster {0} was signed by the authority alone, as earlier releases did. It is taken only \
         from the rosters file beside the charter, or on the witnesses' word"
    )]
    OldFormat(u64),
    #[error("{0} has been a member before, and needs a new identity")]
    FormerMember(String),
    #[error("the key of {0} cannot sign")]
    VacantKey(String),
    #[error("{0} does a witness's work, and needs an address")]
    NoAddress(String),
    #[error("it would leave {left} witnesses, but {remain} must remain")]
    TooFewRemain { left: usize, remain: usize },
    #[error(
        "with --delta-ms {delta_ms} an agreement can take {agreement_ms} ms, and the period is \
         {period_ms}: the longest that fits is {}",
        .period_ms / (.agreement_ms / .delta_ms)
    )]
    SlowAgreement { delta_ms: u64, agreement_ms: u64, period_ms: u64 },
    #[error("with more than {0} vacant seats the reach could never sign again")]
    Vacancies(usize),
    #[error(transparent)]
    Recovery(#[from] BadRecovery),
    #[error("it changes nothing")]
    NoChange,
    #[error("a step sets one setting at a time")]
    SeveralSettings,
    #[error(
        "a calibration table has 2 to {} points, whose raw values rise and whose levels do not fall",
        Table::MAX_POINTS
    )]
    Table,
    #[error("its tables take {0} bytes, of {most} at most: give them fewer points", most = Calibration::MAX_BYTES)]
    CalibrationBytes(usize),
    #[error("an earlier release planned this calibration: plan it again")]
    OldCalibration,
    #[error(
        "the reach has a datum, so {0} could report nothing without a table. Give it one with a \
         `calibrate` row in the same list, or with --table"
    )]
    NoTable(String),
    #[error("the table of {0} is for another datum than the reach's")]
    OtherDatum(String),
    #[error("the reach's datum has changed since this calibration was planned: make a new plan")]
    DatumHasChanged,
    #[error("{0} would be left without a table, which the plan did not foresee: make a new plan")]
    WouldSilence(String),
    #[error("it would leave {made} stations, but was ordered for {ordered}")]
    OtherSize { ordered: usize, made: usize },
    #[error("the reach is closed, and that cannot be undone")]
    Closed,
    #[error("the share of that dropped seat is no longer needed")]
    ShareIsErased,
}

/// What every roster must satisfy, the charter included.
pub fn check(roster: &Roster) -> Result<(), BadRoster> {
    let (period_ms, phase_ms) = (roster.schedule.period_ms, roster.schedule.phase_ms);
    if !(1..=MAX_PERIOD_MS).contains(&period_ms) {
        return Err(BadRoster::Period(period_ms));
    }
    if phase_ms >= period_ms {
        return Err(BadRoster::Phase(phase_ms));
    }
    if !(1..period_ms).contains(&roster.settings.delta_ms) {
        return Err(BadRoster::Delta(roster.settings.delta_ms));
    }
    if !(MIN_STATIONS..=MAX_STATIONS).contains(&roster.stations.len()) {
        return Err(BadRoster::Stations(roster.stations.len()));
    }
    if roster.witnesses.is_empty() {
        return Err(BadRoster::NoWitnesses);
    }
    if roster.witnesses.len() > MAX_WITNESSES {
        return Err(BadRoster::Witnesses(roster.witnesses.len()));
    }
    if is_weak(&roster.settings.authority) {
        return Err(BadRoster::WeakKey("the authority".into()));
    }
    let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
    for member in roster.members() {
        if !member.is_well_formed() {
            return Err(BadRoster::Words(member.name.clone()));
        }
        if !names.insert(&member.name) {
            return Err(BadRoster::SameName(member.name.clone()));
        }
        if is_weak(&member.key) {
            return Err(BadRoster::WeakKey(member.name.clone()));
        }
        if !keys.insert(member.key) {
            return Err(BadRoster::SameKey(member.name.clone()));
        }
    }
    Ok(())
}

/// Names a roster, and is the scope of all that is signed under it.
pub fn digest(roster: &Roster) -> Digest {
    Digest::of_bytes(roster.message().as_bytes())
}

impl Change {
    /// Whether it changes who holds a station's seat.
    pub fn changes_a_station(&self) -> bool {
        self.swap().is_some() || matches!(self, Self::Vacate(_) | Self::Resize(_))
    }

    /// The station that leaves and the one that takes its seat, if it is a swap of stations.
    pub fn swap(&self) -> Option<(&NodeKey, &Member)> {
        match self {
            Self::SwapStation { outgoing, incoming }
            | Self::SwapCalibrated { outgoing, incoming, .. }
            | Self::Reseat { outgoing, incoming, .. } => Some((outgoing, incoming)),
            _ => None,
        }
    }

    /// The stations that it brings in.
    pub fn new_stations(&self) -> impl Iterator<Item = &Member> + Clone {
        let joining = self.resize().into_iter().flat_map(|it| &it.joining);
        self.swap().map(|(_, it)| it).into_iter().chain(joining.map(|(it, _)| it))
    }

    /// The members that it brings in, and whether each is a witness.
    pub fn newcomers(&self) -> impl Iterator<Item = (&Member, bool)> {
        let witness = if let Self::AddWitness(it) = self { Some((it, true)) } else { None };
        self.new_stations().map(|it| (it, false)).chain(witness)
    }

    /// The stations that it takes out.
    pub fn leaving_stations(&self) -> impl Iterator<Item = &NodeKey> {
        let one = if let Self::Vacate(it) = self { Some(it) } else { self.swap().map(|it| it.0) };
        self.resize().into_iter().flat_map(|it| &it.leaving).chain(one)
    }

    /// The roster that follows `previous` from `from_epoch` on.
    pub fn apply(&self, previous: &Roster, from_epoch: Epoch) -> Result<Roster, BadRoster> {
        if from_epoch <= previous.from_epoch {
            return Err(BadRoster::Date(previous.from_epoch));
        }
        // Its last page may still need a recovery.
        if previous.annex.closed_from.is_some() && !matches!(self, Self::Recover(_)) {
            return Err(BadRoster::Closed);
        }
        let mut next = previous.clone();
        next.generation += 1;
        next.previous = digest(previous).0;
        next.from_epoch = from_epoch;
        match self {
            Self::SwapStation { outgoing, incoming }
            | Self::SwapCalibrated { outgoing, incoming, .. } => {
                let mut seats = next.stations.iter_mut();
                let seat = seats.find(|it| [*outgoing, outgoing.vacated()].contains(&it.key));
                *seat.ok_or(BadRoster::NoSuchMember)? = Arc::new(incoming.clone());
                next.annex.tables.remove(outgoing);
                next.annex.positions.remove(outgoing);
                if let Self::SwapCalibrated { gauge, .. } = self {
                    gauge.write_into(incoming, &mut next)?;
                }
                // Or the proof of a rebuild could pass for that of an ordinary swap of the same two.
                if let Some(bequest) = self.bequest() {
                    next.annex.rebuilt = Some((next.generation, Digest::of("bequest", bequest).0));
                }
            }
            Self::Reseat { outgoing, incoming, gauge, bequest } => {
                next.stations.push(Arc::new(incoming.clone()));
                gauge.write_into(incoming, &mut next)?;
                // No other line of the roster says whose seat it was.
                let digest = Digest::of("reseat", &(outgoing, bequest));
                next.annex.rebuilt = Some((next.generation, digest.0));
            }
            Self::Vacate(station) => {
                let seat =
                    next.stations.iter().position(|it| it.key == *station && !it.is_vacant());
                let seat = seat.ok_or(BadRoster::NoSuchMember)?;
                next.stations[seat] = Arc::new(Member::vacancy(seat, *station));
                next.annex.tables.remove(station);
                next.annex.positions.remove(station);
            }
            Self::AddWitness(witness) => next.witnesses.push(Arc::new(witness.clone())),
            Self::RemoveWitness(witness) => {
                find(next.witnesses.iter_mut(), witness)?;
                next.witnesses.retain(|member| member.key != *witness);
            }
            Self::Readdress { member, peer, http } => {
                let members = next.stations.iter_mut().chain(&mut next.witnesses);
                let member = Arc::make_mut(find(members, member)?);
                (member.peer, member.http) = (peer.clone(), http.clone());
            }
            Self::Recover(recovery) => recovery.apply(previous, &mut next)?,
            Self::Settings(settings) => next.settings = *settings,
            Self::DeltaMs(delta_ms) => next.settings.delta_ms = *delta_ms,
            Self::ToleranceMm(tolerance_mm) => next.settings.tolerance_mm = *tolerance_mm,
            Self::Authority(key) => next.settings.authority = *key,
            Self::WireVersion(version) => next.annex.wire_version = Some(*version),
            Self::Calibrate { .. } | Self::OldRecalibrate(_) => {
                self.calibration().iter().try_for_each(|it| it.write_into(&mut next))?;
            }
            Self::Recalibrate(calibration) => calibration.apply(&mut next)?,
            Self::Resize(resize) => resize.apply(&mut next)?,
            Self::Close => next.annex.closed_from = Some(from_epoch),
        }
        check(&next).map(|()| next)
    }
}

fn find<'a>(
    mut members: impl Iterator<Item = &'a mut Arc<Member>>,
    key: &NodeKey,
) -> Result<&'a mut Arc<Member>, BadRoster> {
    members.find(|member| member.key == *key && !member.is_vacant()).ok_or(BadRoster::NoSuchMember)
}
