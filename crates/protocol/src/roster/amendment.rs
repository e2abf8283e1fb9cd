//! What the authority signs: the step from one roster to the next, and the order to erase.

use std::collections::BTreeSet;
use std::sync::Arc;

use basin_reading::{Epoch, Member, NodeKey, Roster, Schedule, Settings, Signature};
use serde::{Deserialize, Serialize};

use crate::identity::{Identity, is_weak, verify};
use crate::seats::Seats;
use crate::statement::{Digest, Signed, Statement};

/// The largest reach: a set of seats is one 64-bit word.
pub const MAX_STATIONS: usize = 64;
/// Below this, no station may be faulty.
pub const MIN_STATIONS: usize = 3;
pub const MAX_WITNESSES: usize = 16;
/// Longer periods would only serve to overflow the protocol's sums.
pub const MAX_PERIOD_MS: u64 = 24 * 60 * 60 * 1000;

/// What may be handed to any node of the reach.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    Amend(Amendment),
    /// Signed by the authority of the roster that it names, in that roster's scope.
    Keep(Signed<Keep>),
    /// Signed by the charter's authority, in the charter's scope.
    Found(Signed<Waiver>),
}

/// K2, K4: the founding need not wait for the charter's stations in these seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiver {
    pub founders: Seats,
}

impl Statement for Waiver {
    const KIND: &'static str = "waiver";
}

/// K6: keep this sharing, and erase every earlier one. It goes stale only if its key is replaced first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keep {
    /// The newest roster when it was signed.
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

/// R1: a roster changes one member at most, because nothing else can be said.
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
    Settings(Settings),
}

/// A roster, written as its difference from the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    pub generation: u64,
    pub from_epoch: Epoch,
    pub change: Change,
    /// On the whole text of the new roster, by the authority that the one before names.
    pub signature: Signature,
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
    /// R1: the first epoch that a roster may name, if it is handed in at this time.
    ///
    /// Two ticks leave everybody a period to learn of it, and a new witness must be up for that long
    /// before it votes (C5). A removal has no newcomer, and follows an addition just after a tick, so
    /// it takes the next tick if that leaves time for a stalled radio: 3 s of the usual 5.
    pub fn earliest_date(&self, schedule: Schedule, handed_in_ms: u64) -> Epoch {
        let notice_ms = match self {
            Self::RemoveWitness(_) => schedule.period_ms * 3 / 5,
            _ => schedule.period_ms,
        };
        schedule.epoch_at(handed_in_ms.saturating_add(notice_ms)) + 1
    }

    /// The roster that follows `previous` from `from_epoch` on.
    pub fn apply(&self, previous: &Roster, from_epoch: Epoch) -> Result<Roster, BadRoster> {
        if from_epoch <= previous.from_epoch {
            return Err(BadRoster::Date(previous.from_epoch));
        }
        let mut next = previous.clone();
        next.generation += 1;
        next.previous = digest(previous).0;
        next.from_epoch = from_epoch;
        match self {
            Self::SwapStation { outgoing, incoming } => {
                *find(next.stations.iter_mut(), outgoing)? = Arc::new(incoming.clone());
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
            Self::Settings(settings) => next.settings = *settings,
        }
        check(&next).map(|()| next)
    }
}

fn find<'a>(
    mut members: impl Iterator<Item = &'a mut Arc<Member>>,
    key: &NodeKey,
) -> Result<&'a mut Arc<Member>, BadRoster> {
    members.find(|member| member.key == *key).ok_or(BadRoster::NoSuchMember)
}

impl Amendment {
    pub fn sign(
        previous: &Roster,
        from_epoch: Epoch,
        change: Change,
        authority: &Identity,
    ) -> Result<Self, BadRoster> {
        let next = change.apply(previous, from_epoch)?;
        let signature = authority.sign(next.message().as_bytes());
        Ok(Self { generation: next.generation, from_epoch, change, signature })
    }

    /// The roster that it makes of `previous`, if the authority signed that.
    pub fn verify(&self, previous: &Roster) -> Result<Roster, BadRoster> {
        let (given, next) = (self.generation, previous.generation + 1);
        if given != next {
            return Err(BadRoster::Generation { given, next });
        }
        let roster = self.change.apply(previous, self.from_epoch)?;
        let authority = &previous.settings.authority;
        let is_signed = verify(authority, roster.message().as_bytes(), &self.signature);
        if is_signed { Ok(roster) } else { Err(BadRoster::Signature) }
    }
}
