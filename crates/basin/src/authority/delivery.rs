//! Hands a signed list to its reach, and follows it until it is carried out (O2, O3).
//!
//! It keeps nothing of its own. The rosters prove which steps are done, so a second run, on any
//! machine, carries on where the first stopped.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use basin_protocol::orders::{List, Order, StepState, Wait};
use basin_protocol::roster::{Amendment, Basis, Change};
use basin_protocol::statement::Signed;
use basin_reading::Page;

use super::changes::displaces;
use super::effects::tell_of_old_shares;
use super::patience::ERASURE_PATIENCE;
use super::unverified_status::Hearsay;
use super::witness_client::Courier;
use super::words;
use crate::shared::show;
use crate::shared::system::note;

/// A wait that ends sooner is not worth a line.
const QUIET: Duration = Duration::from_secs(2);

/// What must be said of a step that has expired, until a later record is settled (O4).
pub const LOCKED_STEP: &str = "one step that the witnesses have voted on may still be enacted when they \
     settle their next record, however late that is";

pub struct Delivery<'a> {
    order: &'a Signed<List>,
    /// The newest roster when the list was made.
    planned_at: u64,
    /// For each step: how it stands, since when, and whether the operator has been told.
    news: Vec<(String, Instant, bool)>,
    /// How long a swap may wait for an erasure.
    pub erasure_patience: Duration,
}

enum Stage {
    InForce(u64),
    /// Enacted, with a date that is still to come.
    Dated(u64),
    /// In the live list, with what the witnesses say of it.
    Listed(Option<StepState>),
    /// In no list that the log has adopted.
    Unlisted,
}

impl Stage {
    /// How long it must last to be worth a line. An erasure mostly comes by itself, and the line for
    /// that wait advises a `retire`, which risks the key.
    fn quiet(&self) -> Duration {
        match self {
            Self::Listed(Some(StepState::Waiting(Wait::OldShares(_) | Wait::Leaver(_)))) => {
                ERASURE_PATIENCE
            }
            Self::Listed(_) => QUIET,
            _ => Duration::ZERO,
        }
    }

    /// Whether it is about to make a roster, which would outdate all that could be said of old shares.
    fn goes_on(&self) -> bool {
        matches!(
            self,
            Self::Dated(_)
                | Self::Listed(Some(
                    StepState::Ready | StepState::Waiting(Wait::Date(_) | Wait::Sharing)
                ))
        )
    }

    /// Whether the reach cannot end its wait by itself. A wait for old shares tells of them already.
    fn awaits_somebody(&self) -> bool {
        let Self::Listed(Some(StepState::Waiting(wait))) = self else { return false };
        !matches!(
            wait,
            Wait::Step(_) | Wait::Vacate | Wait::Date(_) | Wait::Sharing | Wait::OldShares(_)
        )
    }
}

impl<'a> Delivery<'a> {
    pub fn new(order: &'a Signed<List>, planned_at: u64) -> Self {
        let news = vec![(String::new(), Instant::now(), true); order.statement.steps.len()];
        Self { order, planned_at, news, erasure_patience: Duration::MAX }
    }

    /// Returns the generations that the steps with these indices have made, once all are in force.
    pub async fn follow(mut self, courier: &mut Courier, wanted: &[usize]) -> Result<Vec<u64>> {
        let (reach, list) = (courier.reach, &self.order.statement);
        for &index in wanted {
            note(format_args!("{reach}: ordered to {}", self.describe(courier, index)));
        }
        if list.steps.iter().any(|it| it.change == Change::Close) {
            let period_ms = courier.register.rosters().schedule().period_ms;
            courier.deadline += Duration::from_millis(Page::EPOCHS * period_ms);
        }
        let mut told_of = Vec::new();
        loop {
            let hearsay = courier.ask().await?;
            let progress = courier.state().orders;
            if progress.number < list.number {
                self.offer(courier, &hearsay).await?;
                continue;
            }
            ensure!(
                !wanted.is_empty() || progress.list.is_some_and(|it| it.digest == list.digest()),
                "{reach}: the order is stale, for list {} has taken its place. Make a new plan",
                progress.number
            );
            let stages = Vec::from_iter(wanted.iter().map(|it| self.stage(courier, &hearsay, *it)));
            let (mut made, mut waits, mut failures) = (Vec::new(), Vec::new(), Vec::new());
            let (mut awaits_somebody, mut goes_on) = (false, false);
            for (&index, stage) in wanted.iter().zip(stages) {
                let (line, lasted) = self.tell(courier, index, &stage)?;
                awaits_somebody |= stage.awaits_somebody();
                goes_on |= stage.goes_on();
                match stage {
                    Stage::InForce(generation) => made.push(generation),
                    Stage::Listed(Some(StepState::Waiting(
                        Wait::OldShares(_) | Wait::Leaver(_),
                    ))) if lasted > self.erasure_patience => {
                        bail!("{reach}: {line}");
                    }
                    Stage::Unlisted
                    | Stage::Listed(Some(StepState::Skipped(_) | StepState::Lapsed)) => {
                        failures.push(line)
                    }
                    Stage::Dated(_) | Stage::Listed(_) => waits.push(line),
                }
            }
            if waits.is_empty() {
                ensure!(failures.is_empty(), "{reach}: {}", failures.join("; "));
                return Ok(made);
            }
            // That wait may take days, and a stolen station's share cannot be left so long untold.
            let untold = untold(made, &told_of);
            if awaits_somebody && !goes_on && !untold.is_empty() {
                tell_of_old_shares(courier, &untold).await?;
                told_of.extend(untold);
            }
            courier.pause(&format!("its orders ({})", waits.join("; ")), &hearsay).await?;
        }
    }

    /// A witness forgets a list that the log has not adopted, so it is handed in until then.
    async fn offer(&self, courier: &Courier, hearsay: &Hearsay) -> Result<()> {
        let (reach, last) = (courier.reach, courier.state().orders.number);
        let is_current = !hearsay.says(|it| it.next_slot > courier.proofs.next_slot());
        if let Some(time_ms) = hearsay.at_least(|it| it.time_ms).filter(|_| is_current)
            && let Err(why) = self.order.check_adoption(courier.register.rosters(), last, time_ms)
        {
            bail!("{reach}: the order is refused: {why}");
        }
        let mut what = "the witnesses to adopt its orders".to_owned();
        if let Some(refusal) = courier.hand_in(&Order::List(self.order.clone())).await.first() {
            what += &format!(", of which one says: {refusal}");
        }
        courier.pause(&what, hearsay).await
    }

    /// A later list may have taken the step over, so it is known by its change.
    fn stage(&self, courier: &Courier, hearsay: &Hearsay, index: usize) -> Stage {
        let change = &self.order.statement.steps[index].change;
        let later = courier.register.rosters().since(self.planned_at + 1).iter();
        let later = Vec::from_iter(later.filter_map(|it| it.amendment.as_ref()));
        // A signer that was restored from a backup may give a second list the same number.
        let is_own = |it: &Amendment| matches!(&it.basis, Basis::Enacted(warrant, _) if warrant.list.signature == self.order.signature);
        // What another list has done, and a third has undone, is still to be done.
        let stands = |at: usize| !later[at + 1..].iter().any(|it| displaces(&it.change, change));
        let mut alike = later.iter().enumerate().filter(|(_, it)| it.change == *change);
        if let Some((_, made)) = alike.find(|(at, it)| is_own(it) || stands(*at)) {
            let stage = if courier.has_begun(made.from_epoch, hearsay) {
                Stage::InForce
            } else {
                Stage::Dated
            };
            return stage(made.generation);
        }
        let Some(adopted) = courier.state().orders.list else { return Stage::Unlisted };
        let Some(live) = hearsay.list(adopted.digest) else { return Stage::Listed(None) };
        match live.steps.iter().position(|it| it.change == *change) {
            Some(index) => Stage::Listed(hearsay.step_state(adopted.digest, index)),
            None => Stage::Unlisted,
        }
    }

    fn may_be_locked(&self, courier: &Courier, index: usize) -> bool {
        let list = &self.order.statement;
        !courier.proofs.has_a_record_since(list.expiry_ms(&list.steps[index]))
    }

    fn describe(&self, courier: &Courier, index: usize) -> String {
        let list = &self.order.statement;
        words::change(&courier.register, list, &list.steps[index].change)
    }

    /// Tells the operator what is new of a step. Returns how it stands, and for how long it has.
    fn tell(
        &mut self,
        courier: &Courier,
        index: usize,
        stage: &Stage,
    ) -> Result<(String, Duration)> {
        let date = |generation: &u64| courier.roster(*generation).map(|it| it.from_epoch);
        let state = match stage {
            Stage::InForce(it) => format!("roster {it} is in force from epoch {}", date(it)?),
            Stage::Dated(it) => format!("enacted as roster {it}, from epoch {}", date(it)?),
            Stage::Listed(Some(state @ StepState::Lapsed))
                if self.may_be_locked(courier, index) =>
            {
                format!("{}, but {LOCKED_STEP}", show::hearsay(state))
            }
            Stage::Listed(Some(state)) => show::hearsay(state),
            Stage::Listed(None) => "adopted".into(),
            Stage::Unlisted => {
                format!("stale, for list {} has cancelled it", courier.state().orders.number)
            }
        };
        let line = format!("step {}, {}: {state}", index + 1, self.describe(courier, index));
        let (last, since, is_told) = &mut self.news[index];
        if *last != line {
            (*last, *since, *is_told) = (line.clone(), Instant::now(), false);
        }
        if !*is_told && since.elapsed() >= stage.quiet() {
            note(format_args!("{}: {line}", courier.reach));
            *is_told = true;
        }
        Ok((line, since.elapsed()))
    }
}

/// Rosters are `made` in the order of their steps, which need not be that of their enactment.
fn untold(mut made: Vec<u64>, told_of: &[u64]) -> Vec<u64> {
    made.retain(|it| !told_of.contains(it));
    made
}

#[cfg(test)]
mod tests {
    use basin_protocol::orders::rehearsal::enact;
    use basin_protocol::roster::Change;

    use super::*;
    use crate::authority::fixture::{AUTHORITY, DATE, amended, identity};

    #[tokio::test]
    async fn a_change_that_another_list_made_counts_only_while_it_stands() {
        let (mut rosters, authority) = (amended(Change::DeltaMs(100)), identity(AUTHORITY));
        let steps = vec![Change::DeltaMs(100).into()];
        let list = List { number: 1, expires_ms: 7, steps, without: Default::default() };
        let order = Signed::new(list, rosters.charter().scope, &authority);
        let hearsay = Hearsay::new(rosters.newest().witness_quorum(), Vec::new());
        let is_made = |rosters: &basin_protocol::roster::Rosters| {
            let courier = Courier::unasked(rosters.clone().into(), Duration::ZERO);
            matches!(Delivery::new(&order, 0).stage(&courier, &hearsay, 0), Stage::Dated(1))
        };
        assert!(is_made(&rosters));
        let (back, witnesses) = (Change::DeltaMs(150), [11, 12, 13].map(identity));
        let back = enact(rosters.newest(), DATE + 9, back, &authority, &witnesses).unwrap();
        rosters.add(&back, 0).unwrap();
        assert!(!is_made(&rosters));
    }

    #[test]
    fn an_earlier_step_that_is_enacted_later_is_the_one_that_is_told_of() {
        assert_eq!(untold(vec![2, 1], &[1]), [2]);
    }

    #[test]
    fn a_retire_is_advised_only_once_an_erasure_has_had_its_time() {
        let quiet = |wait| Stage::Listed(Some(StepState::Waiting(wait))).quiet();
        assert!(quiet(Wait::OldShares("s1".into())) >= ERASURE_PATIENCE);
        assert!(quiet(Wait::Newcomer("s6".into())) < ERASURE_PATIENCE);
    }
}
