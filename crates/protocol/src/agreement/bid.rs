//! What witnesses tell each other while they choose a level (A1-A4).
//!
//! Each message stands alone: it rests on nothing that the sender has sent before, only on what the
//! receiver has shown that it holds. So messages may be lost, repeated or reordered.

use basin_reading::{Epoch, Signature};
use serde::{Deserialize, Serialize};

use super::{Instance, Report, ReportList, Reports};
use crate::offence::{Offence, require};
use crate::seats::{Seat, Seats};
use crate::statement::{Signatures, Statement};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// A1: reports that the receiver may lack.
    Reports(ReportList),
    /// A2: one report of each author, and the sender's signature on [`Viewed`].
    View(Listed, Signature),
    /// A3, A4: the sender's bid, or one that it relays.
    Bid(Box<SignedBid>),
    /// A3: at the epoch's end, how often the sender wishes the [`LeftOut`](super::LeftOut) view to have moved.
    LeaveOut(u64),
}

/// A2: a witness has closed on these authors' reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Viewed {
    pub epoch: Epoch,
    pub authors: Seats,
}

impl Statement for Viewed {
    const KIND: &'static str = "view";
}

/// A view without its reports, as a bid cites it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedView {
    pub witness: Seat,
    pub authors: Seats,
    /// On [`Viewed`].
    pub signature: Signature,
}

impl ClosedView {
    pub(super) fn check(&self, Instance { epoch, roster }: &Instance) -> Result<(), Offence> {
        let witness = roster.witnesses.get(usize::from(self.witness)).ok_or(Offence::Signers)?;
        let viewed = Viewed { epoch: *epoch, authors: self.authors };
        viewed.check(roster.scope, &witness.key, &self.signature)
    }
}

/// A3, A4: what a bid's author signs, and whoever relays it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bid {
    pub epoch: Epoch,
    /// From 1.
    pub turn: u8,
    pub author: Seat,
    pub level_mm: i32,
}

impl Statement for Bid {
    const KIND: &'static str = "bid";
}

/// A bid with all that makes it valid, as it travels: not yet checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedBid {
    pub bid: Bid,
    /// The author's, and those of the witnesses that have relayed it.
    pub signatures: Signatures,
    /// A quorum, in seat order.
    pub views: Vec<ClosedView>,
    /// One report of each author, among whom are all the views'.
    pub reports: Listed,
}

/// A list of reports for one receiver (B3).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// The author and level of each that the receiver has itself shown the sender.
    pub known: Vec<(Seat, i32)>,
    pub others: ReportList,
}

impl From<ReportList> for Listed {
    fn from(others: ReportList) -> Self {
        Self { known: Vec::new(), others }
    }
}

impl Listed {
    pub(super) fn for_holder_of(shown: &Reports, list: &[(Seat, Report)]) -> Self {
        let (known, others): (ReportList, _) =
            list.iter().partition(|(author, it)| shown.get(*author, it.level_mm).is_some());
        Self { known: known.iter().map(|(author, it)| (*author, it.level_mm)).collect(), others }
    }

    /// The whole list in seat order, unchecked. `None` if a known report is not held, as after a restart.
    pub fn resolve(self, held: &Reports) -> Result<Option<ReportList>, Offence> {
        let mut list = self.others;
        for (author, level_mm) in self.known {
            let Some(report) = held.get(author, level_mm) else { return Ok(None) };
            list.push((author, report));
        }
        list.sort_by_key(|(author, _)| *author);
        require(list.is_sorted_by(|a, b| a.0 < b.0), Offence::Malformed)?;
        Ok(Some(list))
    }
}
