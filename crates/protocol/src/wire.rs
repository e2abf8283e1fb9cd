//! The messages between the stations and witnesses of one reach.
//!
//! The transport authenticates the sender, so a message is signed only where its receiver may have
//! to show it to a third party.

use basin_reading::{Epoch, Signature, SignedScorecard};
use basin_threshold::{Commitment, SignatureShare};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::agreement::terms::Mandate;
use crate::agreement::warrant::Warrant;
use crate::generation::SignedGeneration;
use crate::machine::MAX_MESSAGE_BYTES;
use crate::motion::{Motion, PermitProof, Resolution, Slot, Topic};
use crate::offence::Offence;
use crate::seats::{Seat, Seats};
use crate::statement::Ballot;
use crate::statistic::Bounds;
use crate::tally::Endorsements;
use crate::{election, keeper, reputation, statement};

/// The first byte of every message. New variants go at the end of their enum and keep the version.
/// A node that cannot decode one rations its sender, so it is first sent a release later.
pub const VERSION: u8 = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// A step towards agreement on an epoch's level.
    Epoch {
        generation: u64,
        epoch: Epoch,
        step: Step,
    },
    /// To the witnesses, or without any, to the coordinators.
    Decide {
        motion: Motion,
        signature: Signature,
    },
    /// From a witness. Enough witnesses attach the decides that an honest one always does.
    Stamp {
        motion: Motion,
        signature: Signature,
        decides: Option<Endorsements>,
    },
    Permit(PermitProof),
    Signing(Hearing, Signing),
    /// A finished reading.
    Signed {
        epoch: Epoch,
        level_mm: i32,
        signature: Signature,
    },
    /// A finished succession.
    Generation(Box<SignedGeneration>),
    /// "I have just started, or have fallen behind, and this is the newest generation I know."
    Hello {
        generation: u64,
    },
    Welcome(Box<Welcome>),
    Ask(Ask),
    Answer(Answer),
    Keeper(keeper::Message),
    /// A call for a term, which is mostly a complaint about the last one's leader.
    Call {
        ballot: Ballot,
        term: u64,
        signature: Signature,
    },
    Mandate(Mandate),
    Reputation(reputation::Note),
    /// A finished scorecard.
    Scorecard(Box<SignedScorecard>),
    Election(Box<election::Message>),
    /// Starts a trial of epochs over which the witnesses are split.
    Doubt(Doubt),
    /// A permit for an epoch on trial, and the stations that have taken it in time.
    Exhibit {
        permit: PermitProof,
        chain: Endorsements,
    },
    Pledge(Pledge),
    Citation(Citation),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// The sender's own report, and the term that it is in.
    Report {
        term: u64,
        report: Report,
    },
    /// From the leader: whose reports it has.
    Have(Seats),
    /// To the leader: the sender's view, and those of its reports that the leader lacks.
    View {
        levels: Vec<(Seat, i32)>,
        reports: Vec<(Seat, Report)>,
    },
    Proposal(Proposal),
    Echo(Echo),
    Vote {
        level_mm: i32,
        signature: Signature,
    },
    /// The sender's view, so that others can send it the reports that it lacks.
    List(Vec<(Seat, i32)>),
    Reports(Vec<(Seat, Report)>),
    Bounds {
        bounds: Bounds,
        signature: Signature,
    },
    /// "I hold a certificate, and need nothing from the slow agreement."
    Certified,
    Relay {
        warrant: Warrant,
        chain: Endorsements,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub term: u64,
    pub level_mm: i32,
    pub signature: Signature,
    /// The reports behind the level. The receiver mostly has them already.
    pub levels: Vec<(Seat, i32)>,
    /// Those that its view shows it to lack.
    pub reports: Vec<(Seat, Report)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Echo {
    pub term: u64,
    pub level_mm: i32,
    /// The leader's signature, with which any two echoes of different levels convict it.
    pub proposed: Signature,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub level_mm: i32,
    pub signature: Signature,
}

/// One period's effort to sign a slot. A slot left unsigned gets a new hearing in every later
/// epoch, before the stations of that day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hearing {
    pub slot: Slot,
    pub epoch: Epoch,
    pub shares: Shares,
}

impl Hearing {
    /// The one that every slot gets. The first generation has no shares to sign with but its own.
    pub fn usual(slot: Slot, epoch: Epoch) -> Self {
        let is_founding = slot.topic == Topic::Succession(0);
        Self { slot, epoch, shares: if is_founding { Shares::Successor } else { Shares::InForce } }
    }

    pub fn is_usual(self) -> bool {
        self == Self::usual(self.slot, self.epoch)
    }
}

/// The sharing of the key that a hearing signs with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Shares {
    /// In the hearing's epoch.
    InForce,
    /// That of the generation which is to be signed.
    Successor,
    /// That of the earlier generation with this number.
    Ancestor(u64),
    /// The latest result, elected or not, of a ceremony that ends by the clock.
    Clocked,
    /// The same of a quick one.
    Quick,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Signing {
    /// To a coordinator: "I will sign, with this nonce."
    Ready {
        commitment: Commitment,
        wants_permit: bool,
    },
    /// From a coordinator: "Sign your permit's motion, together with these."
    Request {
        attempt: u8,
        signers: Vec<(Seat, Commitment)>,
    },
    Share {
        attempt: u8,
        share: SignatureShare,
        next: Commitment,
    },
    /// "I am still waiting. Send me the signature if you have it." To a station that has left:
    /// "I would give a share, and ask you to."
    Nudge,
    /// To a coordinator, during a slow agreement: "I will be ready, with these nonces."
    Enlist(Vec<Commitment>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Welcome {
    /// The epoch that is open by the sender's clock.
    pub epoch: Epoch,
    /// The sender's newest generation, if the greeter's is older.
    pub newer: Option<SignedGeneration>,
    /// The election that the sender has locked on.
    pub pending: Option<Resolution>,
}

/// One bit for each epoch of a [`Window`].
pub type Mask = u128;

/// The epochs that are in at least `count` of the masks.
pub(crate) fn named_by(masks: impl Iterator<Item = Mask>, count: usize) -> Mask {
    // `at_least[k]` is the epochs that are in k of the masks so far.
    let mut at_least = vec![0; count + 1];
    at_least[0] = Mask::MAX;
    for mask in masks {
        for k in (1..=count).rev() {
            at_least[k] |= at_least[k - 1] & mask;
        }
    }
    at_least[count]
}

/// A run of epochs that are asked about together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Window {
    pub index: u64,
}

impl Window {
    const EPOCHS: u64 = Mask::BITS as u64;

    pub fn of(epoch: Epoch) -> Self {
        Self { index: epoch / Self::EPOCHS }
    }

    /// The epoch's bit in its window.
    pub fn bit(epoch: Epoch) -> Mask {
        1 << (epoch % Self::EPOCHS)
    }

    pub fn first_epoch(self) -> Epoch {
        self.index.saturating_mul(Self::EPOCHS)
    }

    /// The epochs of `mask`, oldest first.
    pub fn epochs(self, mask: Mask) -> impl DoubleEndedIterator<Item = Epoch> {
        let offsets = (0..Self::EPOCHS).filter(move |offset| mask >> offset & 1 == 1);
        offsets.filter_map(move |offset| self.first_epoch().checked_add(offset))
    }

    /// The bits of the epochs that `keep` holds for.
    pub fn mask(self, keep: impl FnMut(Epoch) -> bool) -> Mask {
        self.sift(Mask::MAX, keep)
    }

    /// The same among the epochs of `among` alone.
    pub fn sift(self, among: Mask, mut keep: impl FnMut(Epoch) -> bool) -> Mask {
        self.epochs(among).filter(|epoch| keep(*epoch)).fold(0, |mask, it| mask | Self::bit(it))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ask {
    /// The asker's newest generation.
    pub generation: u64,
    pub window: Window,
    pub wanted: Mask,
    /// Whether to send the signed readings, or only to say which there are.
    pub with_readings: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub window: Window,
    pub claims: Claims,
    pub readings: Vec<(Epoch, i32, Signature)>,
}

/// What a node says of the epochs in a window whose deadlines have passed. Each of the last three
/// masks includes the one before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    pub signed: Mask,
    pub missed: Mask,
    /// A witness has closed these, or a station has waived them.
    pub refused: Mask,
    /// It holds no stamp, permit or signature for these.
    pub clear: Mask,
    /// A witness's signature on `refused`.
    pub closing: Option<Signature>,
    /// The newest generation that it knows.
    pub generation: u64,
}

/// The grounds for trying some epochs of a window.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Doubt {
    pub window: Window,
    pub epochs: Mask,
    /// All that each witness has closed in the window, and its signature on that.
    pub closings: Vec<(Seat, Mask, Signature)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    Miss,
    Sign,
}

/// A vote or a lock in an appeal, which is how a reach without witnesses settles past epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stance {
    pub generation: u64,
    pub window: Window,
    /// The epoch in which it is taken, but for the first round.
    pub round: Epoch,
    pub verdict: Verdict,
    pub locks: bool,
}

impl Stance {
    pub const FIRST_ROUND: Epoch = 0;
}

/// The sender's stance on some epochs of a window.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pledge {
    pub stance: Stance,
    pub epochs: Mask,
    pub signature: Signature,
}

/// It holds for the epochs that a quorum of its pledges name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Precedent {
    pub stance: Stance,
    pub pledges: Vec<(Seat, Mask, Signature)>,
}

/// A precedent, and unless it is final, the stations that have taken it in time in this round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Citation {
    pub precedent: Precedent,
    pub round: Epoch,
    pub chain: Endorsements,
}

impl Message {
    pub fn encode(&self) -> Bytes {
        statement::encode(&(VERSION, self)).into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Offence> {
        match bytes.split_first() {
            Some((&VERSION, body)) if bytes.len() <= MAX_MESSAGE_BYTES => {
                statement::decode(body).ok_or(Offence::Malformed)
            }
            _ => Err(Offence::Malformed),
        }
    }
}
