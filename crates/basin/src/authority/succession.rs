//! What a list does to the orders before it.
//!
//! Its adoption cancels all that it does not repeat (O2), and days may pass between its plan and its
//! sending. So the plan records what it knew, and the sender compares that with the reach as it is.

use anyhow::{Result, ensure};
use basin_protocol::log::SharingRef;
use basin_protocol::orders::{List, Premise, Step};
use basin_protocol::roster::{Change, EntryId};
use serde::{Deserialize, Serialize};

use super::changes::displaces;
use super::register::Register;
use super::standing::Standing;
use super::witness_client::Courier;
use super::{calibrations, words};
use crate::shared::system::note;

/// A `cancel` row is meant for lists that are still to be sent too.
const ALL_LISTS: u64 = u64::MAX;

/// It travels with its list, unsigned: a false one can only make the sender refuse or say less.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Succession {
    /// The number of the newest list that the plan knew of. `None` without a plan, and [`ALL_LISTS`] for
    /// a `cancel` row. Both cancel whatever there is.
    planned_after: Option<u64>,
    /// The unfinished steps that the plan left out on purpose.
    pub taken_back: Vec<Change>,
    /// The sharing that a `retire` would have erased, if the plan takes that back, or one that may be unsent.
    spared: Option<EntryId>,
    /// The unfinished steps that the plan repeats, and whether it repeats a `retire`.
    repeated: Vec<Change>,
    repeats_a_retire: bool,
}

impl Succession {
    pub fn of(standing: &Standing, list: &List, cancels_all: bool) -> Self {
        let taken_back = Vec::from_iter(left_out(standing, list).cloned());
        let unfinished = standing.unfinished_steps().iter().map(|it| it.change.clone());
        let repeats = standing.unfinished_erasure().map(|it| it.is_subset(&list.without));
        let may_kill_a_retire =
            cancels_all && list.without.is_empty() && !standing.absent.is_empty();
        Self {
            planned_after: Some(if cancels_all { ALL_LISTS } else { standing.last_number }),
            repeated: unfinished.filter(|it| !taken_back.contains(it)).collect(),
            taken_back,
            spared: standing.old_sharing.filter(|_| repeats == Some(false) || may_kill_a_retire),
            repeats_a_retire: repeats == Some(true),
        }
    }

    pub fn has_a_plan(&self) -> bool {
        self.planned_after.is_some()
    }

    /// Refuses a list that would cancel orders of which its plan knew nothing, or bring back any that
    /// have been cancelled since.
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
        let last = standing.last_number;
        let stands =
            |change: &Change| standing.unfinished_steps().iter().any(|it| it.change == *change);
        let has_cancelled_nothing = self.taken_back.iter().any(stands)
            || (self.spared.is_some()
                && standing.unfinished_erasure().is_some_and(|it| !it.is_subset(&list.without)));
        ensure!(
            live < list.number || !has_cancelled_nothing,
            "{}: the orders are stale, for list {live} has taken their place, and repeats what they were to cancel. Make a new plan",
            register.reach()
        );
        // A later list may have taken back the operator's word, such as that a disk is guarded.
        let has_lost_a_word = |ours: &Step| {
            let mut live = standing.unfinished_steps().iter().filter(|it| it.change == ours.change);
            self.repeated.contains(&ours.change) && live.any(|it| waivers(it) != waivers(ours))
        };
        let revives = !self.repeated.iter().all(stands)
            || list.steps.iter().any(has_lost_a_word)
            || (self.repeats_a_retire && standing.unfinished_erasure().is_none());
        ensure!(
            !revives || last >= list.number || self.planned_after.is_none_or(|it| it >= last),
            "{}: nothing is sent, because list {last} came after this plan was made. These orders repeat \
             some that no longer wait. Make a new plan",
            register.reach()
        );
        Ok(())
    }

    /// Once the list is adopted: fails if it came too late for anything that it was to take back.
    pub async fn check_in_time(
        &self,
        courier: &mut Courier,
        planned_at: u64,
        list: &List,
    ) -> Result<()> {
        if let Some(kept) = self.spared.and(courier.proofs.sharings().first().copied()) {
            courier.unconfirmed(&kept).await;
        }
        self.check_after(courier, planned_at, list)
    }

    /// The same by what the courier holds. A step of the list makes up for an enacted one that it overwrites.
    pub(super) fn check_after(
        &self,
        courier: &Courier,
        planned_at: u64,
        list: &List,
    ) -> Result<()> {
        let Courier { reach, register, proofs, .. } = courier;
        let needed_no_order = |kept: &SharingRef| {
            let barred = courier.state().barred;
            courier.not_shown_to_confirm(kept).iter().all(|it| barred.contains(&it.key))
        };
        ensure!(
            self.spared.is_none_or(|it| proofs.sharings().iter().any(|left| left.id == it))
                || proofs.sharings().first().is_some_and(needed_no_order),
            "{reach}: too late to cancel the `retire`, for the old shares are erased"
        );
        let overwrites = |new: &Change, old: &Change| {
            displaces(new, old)
                || matches!((new, old), (Change::Recalibrate(_), Change::Recalibrate(_)))
        };
        for (generation, change) in register.changes().take_while(|(it, _)| *it > planned_at) {
            let origin = courier.roster(generation)?.amendment.as_ref().and_then(|it| it.origin());
            // A `cancel` is meant for unsent orders too. But an eviction overtakes one that has work of its own.
            let has_overtaken = matches!(change, Change::Vacate(_))
                && (!self.taken_back.is_empty() || self.spared.is_some());
            let was_to_be_killed = self.planned_after == Some(ALL_LISTS)
                && !has_overtaken
                && origin.is_some_and(|(number, _)| number < list.number);
            ensure!(
                !(was_to_be_killed || self.taken_back.contains(change))
                    || list.steps.iter().any(|it| overwrites(&it.change, change)),
                "{}: too late to cancel the order to {}, which is enacted as roster {generation}. The \
                 rest is cancelled. If that one was not wanted, undo it with another order",
                register.reach(),
                words::change(register, list, change)
            );
        }
        Ok(())
    }
}

/// Refuses a calibration that was planned for another datum, before its list can cancel anything. The
/// witnesses would skip the step, unless an earlier release has signed it without its premise.
pub fn check_datum(courier: &Courier, planned_at: u64, list: &List) -> Result<()> {
    let (then, now) = (courier.roster(planned_at)?, courier.register.newest());
    let is_stale = |change: &Change| {
        change.calibration().is_some_and(|it| {
            let planned = Premise { datum: then.annex.datum.clone(), silenced: Default::default() };
            !it.tables.is_empty() && !planned.fits(&it, now.annex.datum.as_ref())
        })
    };
    ensure!(
        courier.state().orders.number >= list.number
            || !list.steps.iter().any(|it| is_stale(&it.change)),
        "{}: nothing is sent, because the datum has changed since this plan was made. Make a new plan, \
         with tables for the present datum",
        courier.reach
    );
    Ok(())
}

/// Names all that the adoption of this list cancels.
pub fn announce(register: &Register, standing: &Standing, list: &List) {
    for what in cancelled(register, standing, list) {
        note(format_args!("{}: this cancels the unfinished order to {what}", register.reach()));
    }
}

fn waivers(Step { conditions, .. }: &Step) -> impl PartialEq + use<> {
    (conditions.is_guarded, conditions.despite_lacking_history, conditions.excused.clone())
}

fn left_out<'a>(standing: &'a Standing, list: &List) -> impl Iterator<Item = &'a Change> {
    let is_repeated = |old: &Change| {
        let old = calibrations::after_vacating(old, list.steps.iter().map(|it| &it.change));
        list.steps.iter().any(|it| calibrations::is_part_of(&old, &it.change))
    };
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
