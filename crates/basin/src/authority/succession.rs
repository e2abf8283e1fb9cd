//! What a list does to the orders before it.
//!
//! Its adoption cancels all that it does not repeat (O2), and days may pass between its plan and its
//! sending. So the plan records what it knew, and the sender compares that with the reach as it is.

use anyhow::{Result, ensure};
use basin_protocol::orders::List;
use basin_protocol::roster::Change;
use serde::{Deserialize, Serialize};

use super::draft::displaces;
use super::register::Register;
use super::standing::Standing;
use super::{calibrations, words};
use crate::system::note;

/// It travels with its list, unsigned: a false one can only make the sender refuse or say less.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Succession {
    /// The number of the newest list that the plan knew of. `None` if it cancels whatever there is.
    planned_after: Option<u64>,
    /// The unfinished steps that the plan left out on purpose.
    pub taken_back: Vec<Change>,
}

impl Succession {
    pub fn of(standing: &Standing, list: &List, cancels_all: bool) -> Self {
        let taken_back = left_out(standing, list).cloned().collect();
        Self { planned_after: (!cancels_all).then_some(standing.last_number), taken_back }
    }

    /// Refuses a list that would cancel orders of which its plan knew nothing.
    pub fn check_before(
        &self,
        register: &Register,
        standing: &Standing,
        list: &List,
    ) -> Result<()> {
        let live = standing.unfinished.as_ref().map_or(0, |it| it.number);
        let cancelled = cancelled(register, standing, list);
        ensure!(
            cancelled.is_empty() || self.planned_after.is_none_or(|it| it >= live),
            "{}: nothing is sent, because list {live} came after this plan was made. These orders would \
             cancel its order to {}. Make a new plan",
            register.reach(),
            cancelled.join(", and to ")
        );
        Ok(())
    }

    /// Once the list is adopted: fails if a roster after `planned_at` has enacted a step that was to be
    /// taken back, unless a step of the list overwrites that.
    pub fn check_after(&self, register: &Register, planned_at: u64, list: &List) -> Result<()> {
        let overwrites = |new: &Change, old: &Change| {
            displaces(new, old)
                || matches!((new, old), (Change::Recalibrate(_), Change::Recalibrate(_)))
        };
        for (generation, change) in register.changes().take_while(|(it, _)| *it > planned_at) {
            ensure!(
                !self.taken_back.contains(change)
                    || list.steps.iter().any(|it| overwrites(&it.change, change)),
                "{}: too late to cancel the order to {}, which is enacted as roster {generation}. Undo \
                 it with another order",
                register.reach(),
                words::change(register, list, change)
            );
        }
        Ok(())
    }
}

/// Names all that the adoption of this list cancels.
pub fn announce(register: &Register, standing: &Standing, list: &List) {
    for what in cancelled(register, standing, list) {
        note(format_args!("{}: this cancels the unfinished order to {what}", register.reach()));
    }
}

fn left_out<'a>(standing: &'a Standing, list: &List) -> impl Iterator<Item = &'a Change> {
    let is_repeated =
        |old: &Change| list.steps.iter().any(|it| calibrations::is_part_of(old, &it.change));
    standing.unfinished_steps().iter().map(|it| &it.change).filter(move |it| !is_repeated(it))
}

/// As verb phrases. A list cancels only lists with lower numbers.
fn cancelled(register: &Register, standing: &Standing, list: &List) -> Vec<String> {
    let Some(live) = standing.unfinished.as_ref().filter(|it| it.number < list.number) else {
        return Vec::new();
    };
    let erasure = standing.unfinished_erasure().filter(|it| !it.is_subset(&list.without));
    let erasure =
        erasure.map(|it| format!("erase old shares without {}", words::names(register, live, it)));
    left_out(standing, list).map(|it| words::change(register, live, it)).chain(erasure).collect()
}
