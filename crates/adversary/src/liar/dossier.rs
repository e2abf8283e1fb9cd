//! Everything that honest nodes have told this liar in one epoch, and signed.

use std::collections::BTreeMap;

use basin_protocol::agreement::{self, Instance, Report};
use basin_protocol::consensus::{self, FIRST_ROUND, Span};
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::statement::Signatures;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::{NodeKey, Signature};

/// Signatures by level.
pub type ByLevel = BTreeMap<i32, Signatures>;

#[derive(Default)]
pub struct Dossier {
    pub reports: BTreeMap<Seat, Report>,
    /// The longest that a report took to come, which is the liar's guess at a hop.
    pub lag_ms: Option<u64>,
    /// The stations that each witness hears (A2).
    pub views: BTreeMap<NodeKey, Seats>,
    pub votes: ByLevel,
    pub decides: ByLevel,
    /// The witnesses', in round 0.
    pub precommits: ByLevel,
}

impl Dossier {
    /// Notes the message of an honest node, if it is about this epoch.
    pub fn note(&mut self, of: &Instance, now_ms: u64, from: NodeKey, message: &Message) {
        let Message::ToWitness(message) = message else { return };
        let (roster, station) = (&of.roster, of.roster.station_seat(&from));
        match message {
            ToWitness::Agreement { epoch, step, .. } if *epoch == of.epoch => match step {
                agreement::ToWitness::Report(report) => {
                    self.reports.extend(station.zip(Some(*report)));
                    let lag_ms = now_ms.saturating_sub(roster.schedule.tick_ms(of.epoch));
                    self.lag_ms = self.lag_ms.max(Some(lag_ms));
                }
                agreement::ToWitness::View(list) => {
                    self.views.insert(from, list.iter().map(|(author, _)| *author).collect());
                }
                agreement::ToWitness::Vote(vote) => {
                    file(&mut self.votes, vote.statement.level_mm, station, vote.signature);
                }
                _ => {}
            },
            ToWitness::Decide { decide, .. } if decide.statement.epoch == of.epoch => {
                file(&mut self.decides, decide.statement.level_mm, station, decide.signature);
            }
            ToWitness::Epochs(consensus::Message::Precommit(lock, signature))
                if (lock.span, lock.round) == (Span::one(of.epoch), FIRST_ROUND) =>
            {
                if let Some(level_mm) = lock.value.level_mm() {
                    file(&mut self.precommits, level_mm, roster.witness_seat(&from), *signature);
                }
            }
            _ => {}
        }
    }

    /// The honest stations that have decided this level.
    pub fn deciders(&self, level_mm: i32) -> Seats {
        self.decides.get(&level_mm).map(Signatures::seats).unwrap_or_default()
    }
}

fn file(by_level: &mut ByLevel, level_mm: i32, seat: Option<Seat>, signature: Signature) {
    by_level.entry(level_mm).or_default().0.extend(seat.zip(Some(signature)));
}
