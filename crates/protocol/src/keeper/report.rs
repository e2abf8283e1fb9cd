//! What the keeper tells the operator.

use serde::{Deserialize, Serialize};

use super::attempt::{Attempt, Progress};
use super::{Charge, Keeper};
use crate::Status;
use crate::ceremony::{Pace, Phase};
use crate::seats::Seats;

/// A station's view of its reach's key, served as the status document [`Report::NAME`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The newest that it knows, which may not be in force yet. 0 until the key is made.
    pub generation: u64,
    pub holds_share: bool,
    /// Shares of earlier generations that it has not erased.
    pub old_shares: usize,
    /// The stations whose confirmation it awaits before it erases them.
    pub unconfirmed: Vec<String>,
    /// The stations that were caught dealing a bad share.
    pub barred: Vec<String>,
    /// The stations that keep asking for new shares.
    pub debtors: Vec<String>,
    /// The order that is being carried out.
    pub order: Option<String>,
    /// How far the ceremony has come, if one is under way.
    pub ceremony: Option<String>,
    pub last_failure: Option<String>,
}

impl Report {
    pub const NAME: &str = "keys";
}

impl Keeper {
    fn summary(&self) -> Report {
        let stations = &self.reign.roster.stations;
        let names = |seats: Seats| {
            seats
                .iter()
                .filter_map(|it| Some(stations.get(usize::from(it))?.name.clone()))
                .collect()
        };
        let old_shares = self.old_shares();
        Report {
            generation: self.reign.roster.generation,
            holds_share: self.holds_share(),
            old_shares,
            unconfirmed: if old_shares > 0 { names(self.unconfirmed()) } else { Vec::new() },
            barred: names(self.reign.charge.barred),
            debtors: names(self.reign.charge.debtors(self.reign.from_ms)),
            order: self.causes.swap().map(|signed| signed.order.change.to_string()),
            ceremony: self.foremost_attempt().and_then(describe),
            last_failure: self.last_failure.clone(),
        }
    }

    /// Of those that go by the clock, the next to end. A quick one has no progress worth showing.
    fn foremost_attempt(&self) -> Option<&Attempt> {
        self.attempts.iter().min_by_key(|it| (it.agenda.pace == Pace::Quick, it.agenda.end_ms()))
    }

    /// Adds the keeper's metrics, warnings and report.
    pub fn report(&self, status: &mut Status) {
        let report = self.summary();
        let metrics = [
            ("basin_holds_share", report.holds_share.into()),
            ("basin_old_shares", report.old_shares as u64),
            ("basin_barred_dealers", report.barred.len() as u64),
        ];
        status.metrics.extend(metrics.map(|(name, value)| (name.to_owned(), value)));
        if report.generation > 0 && !report.holds_share && self.seat().is_some() {
            status.warnings.push("this station has no key share, and has asked for one".into());
        }
        if !report.unconfirmed.is_empty() {
            status.warnings.push(format!(
                "old key shares are not erased, because {} did not confirm new ones; \
                 `basin retire` orders it",
                report.unconfirmed.join(", ")
            ));
        }
        let unended = report.generation.saturating_sub(self.ended_before.max(1));
        if unended >= Charge::most_ancestors(false) as u64 {
            status.warnings.push(
                "too many generations are not erased: no share is repaired until `basin retire`"
                    .into(),
            );
        }
        if !report.debtors.is_empty() {
            status.warnings.push(format!(
                "{} asked for new key shares many times: a failing disk, or a liar",
                report.debtors.join(", ")
            ));
        }
        if let Ok(json) = serde_json::to_string(&report) {
            status.documents.insert(Report::NAME, json);
        }
    }
}

fn describe(attempt: &Attempt) -> Option<String> {
    let step = match &attempt.progress {
        Progress::Running(ceremony) => match ceremony.phase()? {
            Phase::Keys => "exchanging keys",
            Phase::Dealings => "dealing",
            Phase::Complaints => "hearing complaints",
            Phase::Appraisals => "choosing the dealings",
        },
        Progress::Confirming(..) => "confirming",
        Progress::Over => return None,
    };
    let pace = match attempt.agenda.pace {
        Pace::Quick => "quick",
        Pace::Certain => "certain",
        Pace::Steady => "steady",
        Pace::Dogged => "dogged",
    };
    Some(format!("{step} ({pace} attempt)"))
}
