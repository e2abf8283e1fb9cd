//! For `basin status`: the orders that a reach has yet to carry out, and its vacant seats.

use basin_protocol::orders::StepState;
use basin_protocol::roster::{Change, Rosters};
use basin_relay::wire::StatusJson;

use super::hearsay::{Answer, Hearsay};
use super::register::Register;
use super::words;
use crate::show;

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
    let mut lines = Vec::new();
    if let Some(list) = hearsay.live_list() {
        for (index, step) in list.steps.iter().enumerate() {
            if let Some(state @ (StepState::Waiting(_) | StepState::Ready)) =
                hearsay.step_state(list.digest(), index)
            {
                let what = words::change(&register, list, &step.change);
                lines.push(format!("ordered to {what}: {}", show::hearsay(state)));
            }
        }
    }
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
