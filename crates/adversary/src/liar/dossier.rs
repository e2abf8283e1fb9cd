//! Everything that honest nodes have told this liar in one epoch, and signed.

use std::collections::BTreeMap;

use basin_protocol::agreement::{
    ClosedView, Instance, Listed, Report, ReportList, SignedBid, Step,
};
use basin_protocol::consensus::{self, Ballot, FIRST_ROUND, Span};
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::signing::Offer;
use basin_protocol::statement::{Digest, Signatures};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::{NodeKey, Signature};

use super::Gang;

/// The witnesses' votes in round 0, by the value that they name.
pub type Votes = BTreeMap<Digest, Signatures>;

/// The author and level of each report in a list. The gang can sign its own again.
pub type Levels = BTreeMap<Seat, i32>;

/// An honest witness's own bid.
pub struct HeardBid {
    pub at_ms: u64,
    pub level_mm: i32,
    pub views: Vec<ClosedView>,
    pub reports: Levels,
}

#[derive(Default)]
pub struct Dossier {
    /// The honest stations', whoever passed them on.
    pub reports: BTreeMap<Seat, Report>,
    /// The nonces that came with them.
    pub offers: BTreeMap<Seat, Vec<Offer>>,
    /// The longest that a report took to come, which is the liar's guess at a hop.
    pub lag_ms: Option<u64>,
    pub views: BTreeMap<Seat, ClosedView>,
    /// By turn and author.
    pub bids: BTreeMap<(u8, Seat), HeardBid>,
    /// Each level that might be proposed, with reports for which it is sound.
    pub grounds: BTreeMap<i32, Levels>,
    pub prevotes: Votes,
    pub precommits: Votes,
    /// By level.
    pub echoes: BTreeMap<i32, Seats>,
}

impl Dossier {
    /// Notes the message of an honest node, if it is about this epoch.
    pub fn note(&mut self, of: &Instance, gang: &Gang, now_ms: u64, from: NodeKey, it: &Message) {
        let Message::ToWitness(message) = it else { return };
        if let Some(station) = of.roster.station_seat(&from) {
            self.note_a_stations(of, now_ms, station, message);
        } else if let Some(witness) = of.roster.witness_seat(&from) {
            match message {
                ToWitness::Choosing { epoch, step, .. } if *epoch == of.epoch => {
                    let passed_on = self.note_step(now_ms, witness, step).iter().copied();
                    let liars = gang.seats(&of.roster.stations);
                    self.reports.extend(passed_on.filter(|(author, _)| !liars.contains(*author)));
                }
                ToWitness::Epochs(vote) => self.note_vote(of, witness, vote),
                _ => {}
            }
        }
    }

    fn note_a_stations(&mut self, of: &Instance, now_ms: u64, station: Seat, message: &ToWitness) {
        match message {
            ToWitness::Report { epoch, report, offers, .. } if *epoch == of.epoch => {
                self.reports.insert(station, *report);
                self.offers.insert(station, offers.clone());
                self.lag_ms = self.lag_ms.max(Some(now_ms.saturating_sub(of.tick_ms())));
            }
            ToWitness::Echo(echo) if echo.proposal.epoch == of.epoch => {
                self.echoes.entry(echo.proposal.level_mm).or_default().insert(station);
            }
            _ => {}
        }
    }

    /// Returns the signed reports in it.
    fn note_step<'a>(&mut self, at_ms: u64, witness: Seat, step: &'a Step) -> &'a ReportList {
        match step {
            Step::LeaveOut(_) => const { &Vec::new() },
            Step::Reports(reports) => reports,
            &Step::View(ref listed, signature) => {
                let authors = levels_of(listed).into_keys().collect();
                self.views.insert(witness, ClosedView { witness, authors, signature });
                &listed.others
            }
            Step::Bid(signed) => {
                let SignedBid { bid, views, reports, .. } = &**signed;
                if bid.author == witness {
                    let (level_mm, views, reports) =
                        (bid.level_mm, views.clone(), levels_of(reports));
                    self.grounds.insert(level_mm, reports.clone());
                    let heard = HeardBid { at_ms, level_mm, views, reports };
                    self.bids.entry((bid.turn, witness)).or_insert(heard);
                }
                &reports.others
            }
        }
    }

    fn note_vote(&mut self, of: &Instance, witness: Seat, vote: &consensus::Message<Verdict>) {
        let file = |votes: &mut Votes, ballot: Ballot, signature: &Signature| {
            let round = (Span::one(of.epoch), FIRST_ROUND, of.roster.generation);
            if (ballot.span, ballot.round, ballot.generation) == round {
                votes.entry(ballot.value).or_default().0.insert(witness, *signature);
            }
        };
        match vote {
            consensus::Message::Prevote(ballot, it) => file(&mut self.prevotes, *ballot, it),
            consensus::Message::Precommit(lock, it) => {
                file(&mut self.precommits, lock.ballot(), it);
            }
            _ => {}
        }
    }

    /// The honest stations that have echoed this level.
    pub fn echoers(&self, level_mm: i32) -> Seats {
        self.echoes.get(&level_mm).copied().unwrap_or_default()
    }
}

pub fn levels_of(listed: &Listed) -> Levels {
    let others = listed.others.iter().map(|(author, report)| (*author, report.level_mm));
    listed.known.iter().copied().chain(others).collect()
}
