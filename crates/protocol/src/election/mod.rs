//! How a generation gets its one successor.
//!
//! A reading that fails is simply missed. A successor that fails must be tried again, and no proof
//! that an attempt has failed is to be had: a lying witness can close a slot and stamp it too, and
//! a quorum of stations that renounce it may be nearly all liars. So nothing here is ever given up.
//! Each epoch holds a *poll*, and a successor that may have won one is put to every later one.
//!
//! 1. **Nominate.** A station nominates the successor that it has [locked](Lock) on, or without a
//!    lock, one that its keeper has made.
//! 2. **Second.** A *teller* seconds the first successor that a quorum has nominated, unless it has
//!    locked on another. The tellers are the witnesses, or without any, the stations themselves.
//! 3. **Relay.** The stations pass seconded nominations on by Dolev-Strong, and each decides the
//!    one that it ends with.
//! 4. **Lock.** A quorum of decides is an *election*. Everybody locks on the latest that it has seen.
//! 5. **Stamp.** A teller stamps its lock, unless it has seconded anything in a later poll. With a
//!    quorum of stamps the election is a permit, and is signed like any other.
//!
//! **Why there is one successor on any network,** if any two quorums of tellers share an honest
//! one. The steps are the two phases of PBFT, with Tendermint's locks. A poll has one seconded
//! nomination. If it gets a permit, then every later quorum of seconds includes a teller that has
//! locked on it, or on a later election. By induction that names the same successor.
//!
//! **Why there is one on a timely network,** whatever the tellers do. After step 3 all honest
//! stations decide the same or none does. So no election can be hidden: all of them lock on it
//! before the tick, start that epoch under its roster, and never nominate another.
//!
//! On a bad network liars can hide an election, and show it later to some. It then
//! [binds](Lock) only after another poll, which tells all at once.

mod calendar;
mod clearance;
mod elector;
mod lock;
mod poll;
mod teller;

use basin_reading::{Epoch, Member, NodeKey, Roster, Signature};
use serde::{Deserialize, Serialize};

pub use self::calendar::Calendar;
pub use self::clearance::Clearance;
pub(crate) use self::elector::Elector;
pub(crate) use self::lock::Lock;
pub(crate) use self::teller::Teller;
use crate::context::Cx;
use crate::motion::{Motion, Resolution};
use crate::statement::Digest;
use crate::tally::Endorsements;
use crate::{Lane, wire};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// To the tellers.
    Nominate {
        motion: Motion,
        signature: Signature,
    },
    /// From a teller, with the nominations that it goes by.
    Second {
        nominated: Resolution,
        signature: Signature,
    },
    /// "I hold the nomination of the motion with this digest, so leave that out of a relay to me."
    /// If `seconded`, the sender has accepted it, and needs no relay at all.
    Holds {
        epoch: Epoch,
        motion: Digest,
        seconded: bool,
    },
    Relay(Relay),
    /// To the stations: a decide, without the motion that they have just agreed on.
    Decide {
        epoch: Epoch,
        signature: Signature,
    },
    /// The sender's lock.
    Elected(Resolution),
    /// To the tellers of a successor that changes them, from whoever holds its permit.
    Cleared(Clearance),
}

/// A seconded nomination on its way through the stations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relay {
    pub epoch: Epoch,
    pub motion: Digest,
    pub seconds: Endorsements,
    pub chain: Endorsements,
    /// Most of the bytes: a copy for everybody would keep a cellular uplink busy beyond Δ.
    pub nominated: Option<Resolution>,
}

impl From<Message> for wire::Message {
    fn from(message: Message) -> Self {
        Self::Election(Box::new(message))
    }
}

fn tellers_of(roster: &Roster) -> &[Member] {
    if roster.witnesses.is_empty() { &roster.stations } else { &roster.witnesses }
}

fn send(cx: &mut Cx, to: Vec<NodeKey>, message: Message) {
    cx.send(Lane::Urgent, to, message.into());
}
