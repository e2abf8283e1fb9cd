//! For `basin status` and `basin fleet`: the orders that a reach has yet to carry out, and its vacant seats.

use basin_api::wire::StatusJson;
use basin_protocol::health::HealthReport;
use basin_protocol::orders::StepState;
use basin_protocol::roster::{Change, Rosters};

use super::register::Register;
use super::unverified_status::{Answer, Hearsay};
use super::words;
use crate::shared::show;

/// `views` are the answers of servers, by name. Only the witnesses' count.
pub fn lines<'a>(
    rosters: &Rosters,
    views: impl Iterator<Item = (&'a str, &'a StatusJson)>,
) -> Vec<String> {
    let (register, roster) = (Register::from(rosters.clone()), rosters.newest());
    let answer = |(name, view)| {
        let witness = roster.witnesses.iter().find(|it| it.name == name)?;
        Answer::check(view, roster, &witness.key)
    };
    let hearsay = Hearsay::new(roster.witness_quorum(), views.filter_map(answer).collect());
    let mut lines = orders(&register, &hearsay);
    for (_, change) in register.changes() {
        if let Change::Vacate(key) = change
            && roster.station_seat(&key.vacated()).is_some()
        {
            lines.push(format!(
                "the seat of {} is vacant, until a swap fills it",
                register.name_of(key)
            ));
        }
    }
    lines
}

/// The pending orders, by the witnesses' reports of health, whose signatures are already checked.
pub fn of_reports<'a>(
    rosters: &Rosters,
    reports: impl Iterator<Item = &'a HealthReport>,
) -> Vec<String> {
    let hearsay =
        Hearsay::new(rosters.newest().witness_quorum(), reports.map(Answer::of).collect());
    orders(&Register::from(rosters.clone()), &hearsay)
}

fn orders(register: &Register, hearsay: &Hearsay) -> Vec<String> {
    let Some(list) = hearsay.live_list() else { return Vec::new() };
    let lines = list.steps.iter().enumerate().filter_map(|(index, step)| {
        let state = hearsay.step_state(list.digest(), index).filter(StepState::is_pending)?;
        let what = words::change(register, list, &step.change);
        Some(format!("ordered to {what}: {}", show::hearsay(state)))
    });
    lines.collect()
}
