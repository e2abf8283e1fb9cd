//! A station fetches the open epoch's reports for the dams that follow it (P4).
//!
//! A dam acts only on what reports prove, and a station sees only its own report unless a level is proposed.
//! So while a client waits for reports, the station asks the witnesses in turn for those that it lacks. One honest
//! witness is enough, and each report crosses the station's metered link about once. Nothing here bears on a vote.

use basin_reading::{Epoch, NodeKey, SignedReport};

use super::{Node, Turn};
use crate::agreement::{Instance, Report, ReportList, Reports};
use crate::machine::{Action, Lane};
use crate::offence::Offence;
use crate::seats::Seats;
use crate::wire::Message;

#[derive(Default)]
pub(super) struct PassedReports {
    /// The epoch and the roster's generation that it has last asked about.
    asked: (Epoch, u64),
    held: Reports,
    /// How many witnesses it has asked since its start.
    turns: usize,
}

impl Node {
    pub(super) fn ask_for_reports(&mut self, turn: &mut Turn) {
        let epoch = turn.view(&self.known).epoch();
        let (roster, passed) = (self.known.rosters.at(epoch), &mut self.passed_reports);
        let asked = (epoch, roster.generation);
        if passed.asked != asked {
            *passed = PassedReports { asked, turns: passed.turns, ..PassedReports::default() };
        }
        let held = passed.held.authors();
        let seated = roster.stations.iter().filter(|it| !it.is_vacant());
        if self.station.is_some() && held.len() < seated.count() {
            let witness = roster.witnesses[passed.turns % roster.witnesses.len()].key;
            passed.turns += 1;
            turn.send(vec![witness], &Message::AskReports { epoch, generation: asked.1, held });
        }
    }

    pub(super) fn pass_reports_on(
        &mut self,
        turn: &mut Turn,
        to: NodeKey,
        (epoch, generation): (Epoch, u64),
        held: Seats,
    ) -> Result<(), Offence> {
        let checked = self.witness.as_ref().ok_or(Offence::Malformed)?.checked_reports(epoch);
        let reports = checked.first_of(checked.authors().without(held));
        if !reports.is_empty() && self.known.rosters.at(epoch).generation == generation {
            self.serve_on(Lane::Once, turn, to, &Message::Reports { epoch, generation, reports });
        }
        Ok(())
    }

    /// It checks only reports that it has asked for and lacks.
    pub(super) fn on_passed_reports(
        &mut self,
        turn: &mut Turn,
        (epoch, generation): (Epoch, u64),
        mut reports: ReportList,
    ) -> Result<(), Offence> {
        let PassedReports { asked, held, .. } = &mut self.passed_reports;
        let instance = Instance::new(epoch, &self.known.rosters);
        if *asked == (epoch, generation) && instance.roster.generation == generation {
            let authors = held.authors();
            reports.retain(|(seat, _)| !authors.contains(*seat));
            held.add(&instance, &reports)?;
            let news =
                reports.into_iter().filter_map(|(seat, Report { level_mm, signature, .. })| {
                    Some(SignedReport {
                        station: instance.roster.station_key(seat)?,
                        level_mm,
                        signature,
                    })
                });
            turn.actions.push(Action::Reports(epoch, news.collect()));
        }
        Ok(())
    }
}
