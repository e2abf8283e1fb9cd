//! What is posted on the board for the log, where each post goes, and how it is checked.

use std::ops::RangeInclusive;

use basin_reading::{Epoch, NodeKey, Signature};
use basin_threshold::{
    CheckedDealing, Complaint, OldPart, OldWrappedPart, Part, Terms, WrappedPart,
};
use serde::{Deserialize, Serialize};

use super::founding::{Endorsement, Founded};
use super::record::{Deed, Entry, Plan, PlanResult, Record};
use super::statements::{Dealt, KeyPost, Plea, Scores};
use crate::board;
use crate::consensus::Settled;
use crate::machine::Label;
use crate::offence::{Offence, require};
use crate::orders::{List, Wiped};
use crate::roster::{Keep, Rosters, Waiver};
use crate::seats::{Seat, Seats};
use crate::statement::{Digest, Signed, Statement};

/// B2: a place holds one post, or two dealings. A plan or a sharing is named by its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Place {
    Head { slot: u64 },
    Entry { slot: u64 },
    Key { author: NodeKey, epoch: Epoch },
    Plea { sharing: u64, author: NodeKey },
    Dealing { plan: u64, dealer: Seat },
    Complaint { plan: u64, dealer: Seat },
    Confirmation { sharing: u64, holder: Seat },
    OldOrder { sharing: u64 },
    Scores { last_epoch: Epoch, author: NodeKey },
    Part(PartPlace),
    Waiver { founders: Seats },
    Wrapped(PartPlace),
    List { number: u64 },
    Wiped { author: NodeKey, generation: u64 },
    Endorsement { founder: Seat },
    Founded,
}

impl Place {
    /// Wrapped or not.
    pub(super) fn part(self) -> Option<PartPlace> {
        match self {
            Self::Part(part) | Self::Wrapped(part) => Some(part),
            _ => None,
        }
    }
}

/// K5: `set` is the first generation of the set of witnesses that the share is split among.
/// K4: for a founder's decryption key, `sharing` is the slot of the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartPlace {
    pub sharing: u64,
    pub holder: Seat,
    pub set: u64,
    pub keeper: Seat,
}

impl PartPlace {
    pub(super) fn all_of(sharing: u64, holder: Seat) -> RangeInclusive<Place> {
        let place = |set, keeper| Place::Part(Self { sharing, holder, set, keeper });
        place(0, 0)..=place(u64::MAX, Seat::MAX)
    }

    /// The one that it was made for.
    pub fn keeper_in(self, rosters: &Rosters) -> Option<NodeKey> {
        let set = rosters.get(self.set).filter(|roster| roster.witnesses_since == self.set)?;
        set.witnesses.get(usize::from(self.keeper)).map(|keeper| keeper.key)
    }
}

/// K5: a part that other witnesses pass on to its keeper. Its holder signs it, in the charter's scope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wrapped<P = WrappedPart> {
    pub place: PartPlace,
    /// It serves once, to agree on a secret with the keeper's identity.
    pub key: NodeKey,
    pub part: P,
}

impl<P: Serialize> Statement for Wrapped<P> {
    const KIND: &'static str = "wrapped part";
}

pub type Name = board::Name<Place>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Post {
    /// The newest settled record.
    Head(Box<Settled<Record>>),
    /// An entry that the head names.
    Entry(Entry),
    Key(Signed<KeyPost>),
    Plea(Signed<Plea>),
    Dealing(Signed<Dealt>),
    /// K3: it opens one member's piece of this dealing, which is bad.
    Complaint {
        dealt: Signed<Dealt>,
        member: Seat,
        complaint: Complaint,
    },
    /// The holder's signature on the sharing's [`Confirmation`](super::Confirmation).
    Confirmation {
        sharing: u64,
        holder: Seat,
        signature: Signature,
    },
    /// An order to erase, as format 5 saved it until it was settled. It is dropped.
    OldOrder(Signed<Keep>),
    Scores(Signed<Scores>),
    /// As format 4 saved it. It serves until its sharing is erased, and so does a wrapped one.
    OldPart(PartPlace, OldPart),
    Waiver(Signed<Waiver>),
    OldWrapped(Signed<Wrapped<OldWrappedPart>>),
    /// It passes only between its holder and its keeper.
    Part(PartPlace, Part),
    Wrapped(Signed<Wrapped>),
    /// Until the log adopts it, or a higher one.
    List(Signed<List>),
    Wiped(Signed<Wiped>),
    /// K4: by the founder in this seat.
    Endorsement(Seat, Signed<Endorsement>),
    Founded(Founded),
}

impl Post {
    pub fn place(&self) -> Place {
        match self {
            Self::Head(head) => Place::Head { slot: head.value.entry.slot },
            Self::Entry(entry) => Place::Entry { slot: entry.slot },
            Self::Key(Signed { statement: it, .. }) => {
                Place::Key { author: it.author, epoch: it.epoch }
            }
            Self::Plea(Signed { statement: it, .. }) => {
                Place::Plea { sharing: it.sharing, author: it.author }
            }
            Self::Dealing(Signed { statement: it, .. }) => {
                Place::Dealing { plan: it.plan, dealer: it.dealer }
            }
            Self::Complaint { dealt: Signed { statement: it, .. }, .. } => {
                Place::Complaint { plan: it.plan, dealer: it.dealer }
            }
            Self::Confirmation { sharing, holder, .. } => {
                Place::Confirmation { sharing: *sharing, holder: *holder }
            }
            Self::OldOrder(order) => Place::OldOrder { sharing: order.statement.sharing.slot },
            Self::Scores(Signed { statement: it, .. }) => {
                Place::Scores { last_epoch: it.last_epoch, author: it.author }
            }
            Self::Part(place, _) | Self::OldPart(place, _) => Place::Part(*place),
            Self::Waiver(waiver) => Place::Waiver { founders: waiver.statement.founders },
            Self::OldWrapped(it) => Place::Wrapped(it.statement.place),
            Self::Wrapped(it) => Place::Wrapped(it.statement.place),
            Self::List(it) => Place::List { number: it.statement.number },
            Self::Wiped(Signed { statement: it, .. }) => {
                Place::Wiped { author: it.author, generation: it.generation }
            }
            Self::Endorsement(founder, _) => Place::Endorsement { founder: *founder },
            Self::Founded(_) => Place::Founded,
        }
    }

    /// The plan that a newest record repeats, if that is a result.
    pub fn repeated_plan(&mut self) -> Option<&mut Plan> {
        let Self::Head(head) = self else { return None };
        let Deed::Result(result) = &mut head.value.entry.deed else { return None };
        Some(&mut result.plan)
    }

    pub fn name(&self) -> Name {
        match self {
            Self::Entry(entry) => (self.place(), entry.id().digest),
            _ => (self.place(), Digest::of("post", self)),
        }
    }
}

pub const POST_PREFIX: &str = "post-";
pub const PART_PREFIX: &str = "secret-part-";

/// Parts must be gone for good once their sharing is erased (K6).
pub(super) fn label((place, digest): &Name) -> Label {
    let prefix = if place.part().is_some() { PART_PREFIX } else { POST_PREFIX };
    Label(format!("{prefix}{digest}"))
}

impl PlanResult {
    /// K4: whether these dealings, which have been checked, add up to its sharing.
    pub fn is_the_sum_of(&self, dealings: &[&Signed<Dealt>], rosters: &Rosters) -> bool {
        let terms = self.plan.terms(rosters);
        let checked = Vec::from_iter(dealings.iter().filter_map(|it| it.reopen(&terms)));
        terms.combine(&Vec::from_iter(&checked)).as_ref() == Ok(&self.sharing)
    }
}

impl Signed<Dealt> {
    /// K3: checks all that can be seen of a dealing without opening a piece.
    pub fn check_in(&self, plan: &Plan, rosters: &Rosters) -> Result<CheckedDealing, Offence> {
        let (Dealt { ceremony, dealer, dealing, .. }, terms) =
            (&self.statement, plan.terms(rosters));
        require(*ceremony == terms.ceremony, Offence::Malformed)?;
        let signer = plan.dealer(rosters, *dealer).ok_or(Offence::Signers)?;
        self.check(rosters.charter().scope, &signer)?;
        let checked = dealing.check(&terms, *dealer).map_err(|_| Offence::BadProof)?;
        require(checked.holders().eq(plan.keys.keys().copied()), Offence::BadProof)?;
        Ok(checked)
    }

    /// For a dealing that has passed [`check_in`](Self::check_in) before. It skips the costly part.
    pub fn reopen(&self, terms: &Terms) -> Option<CheckedDealing> {
        self.statement.dealing.screen(terms, self.statement.dealer).ok()
    }

    /// K3: checks that the complaint convicts the dealer.
    pub fn check_complaint(
        &self,
        plan: &Plan,
        rosters: &Rosters,
        member: Seat,
        complaint: &Complaint,
    ) -> Result<(), Offence> {
        let key = plan.keys.get(&member).ok_or(Offence::Signers)?;
        let recipient = key.recipient(rosters.charter().scope, member)?;
        let dealing = self.check_in(plan, rosters)?;
        require(dealing.is_convicted_by(complaint, recipient), Offence::BadProof)
    }
}
