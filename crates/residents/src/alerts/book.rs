//! Which alerts a relay shows.
//!
//! The true log follows from the stages and every reading since the first, so it is the same at every
//! relay, whenever that was up. A warning cannot wait for a gap in the archive, though. Meanwhile the
//! relay goes by the readings that it holds, and may name an alert as no other relay does. Once it has
//! the true log it shows that, and cancels whatever a consumer could still be left with.
//!
//! If the sender, the status or the stage's words are changed in a flood, the warning is given again under
//! the first name that is free. Until that flood is over, each warning that ends is also cancelled under
//! the former sender and status. The same goes for a warning from while the relay was away for that
//! change, since another relay may have given it under the former ones.
//!
//! Relays are changed one at a time, so one may be alone in giving a warning again. So a relay that has
//! had a change ends that name along with the warning's own, unless it could be the true warning's.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};

use basin_archive::wire::OutcomeJson;
use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use super::log::{Alert, Log, Replaced, may_warn_beyond};
use crate::config::Author;
use crate::{Place, Stage};

const CANCELS_KEPT: usize = 4;
/// After its start a relay is taken to be away for so long, as a cache may still ask another.
const RETURN_EPOCHS: u64 = 12;
/// So far after a warning is the next reading sought. It bounds the work for one request.
const RENEWAL_EPOCHS: u64 = 720;

/// Ends warnings that the true log does not have, or whose end a consumer may have dropped as a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancel {
    pub epoch: Epoch,
    pub time_ms: u64,
    /// The epoch and the time of each.
    pub warnings: BTreeSet<(Epoch, u64)>,
    /// Who gave them, if that has changed since.
    #[serde(default)]
    pub former: Option<Author>,
}

impl Cancel {
    /// A name that is later than its `Cancel` is of an earlier numbering, and is left out.
    fn names(&self) -> impl Iterator<Item = Epoch> {
        self.warnings.range(..=(self.epoch, u64::MAX)).map(|(epoch, _)| *epoch)
    }
}

/// A log, and the first epoch that it has not been through.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    log: Log,
    pub next: Epoch,
}

impl Account {
    pub fn observe(&mut self, place: &Place, outcome: OutcomeJson) {
        self.log.observe(place, outcome);
        self.next = self.next.max(outcome.epoch.saturating_add(1));
    }

    /// Takes the place and the newest alert of a copy that has gone on.
    pub fn skip_to(&mut self, later: &Self) {
        self.log.skip_to(&later.log);
        self.next = self.next.max(later.next);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Book {
    /// Of every epoch, in order.
    pub whole: Account,
    pub shown: Account,
    cancels: VecDeque<Cancel>,
    /// The stages' levels and the hysteresis, by which `whole` is reckoned.
    bands: (Vec<i32>, u32),
    /// `whole` is reckoned anew under other stages, so most of its alerts were never due.
    is_restaged: bool,
    /// It may have ended any name before this, by an all clear or by a message that it has forgotten.
    #[serde(default)]
    spent_before: Epoch,
    /// Under earlier stages it has used or ended the name of the first reading of each. It passes over no
    /// other, since a relay that was changed sooner may warn by that.
    #[serde(default)]
    spent: Vec<Range<Epoch>>,
    /// The stages with their words, as of the last start.
    #[serde(default)]
    stages: Vec<Stage>,
    /// Who gives the alerts.
    #[serde(default)]
    author: Option<Author>,
    #[serde(default)]
    handover: Option<Handover>,
    #[serde(default)]
    absence: Option<Absence>,
    /// By which its epochs are numbered.
    #[serde(default)]
    period_ms: Option<u64>,
    /// For the warnings of an earlier numbering. They are given with the first reading of this one.
    #[serde(default)]
    owed: Vec<Cancel>,
}

/// The time for which the relay was away when its sender, status or words were last changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Absence {
    formers: Vec<Author>,
    /// The levels of the stages that had other words.
    #[serde(default)]
    reworded_mm: BTreeSet<i32>,
    epochs: RangeInclusive<Epoch>,
    /// The warning of those epochs that has been taken for the formers'.
    adopted: Option<Replaced>,
}

/// Of a flood in which the sender or the status was changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Handover {
    formers: Vec<Author>,
    /// The newest warning that has not been cancelled under those.
    warning: Replaced,
    /// It has been given under the present ones.
    is_given: bool,
    /// Earlier ones that have not been either. The log may have lost them to a change of the stages.
    #[serde(default)]
    earlier: BTreeSet<(Epoch, u64)>,
}

impl Handover {
    fn warnings(&self) -> impl Iterator<Item = (Epoch, u64)> {
        self.earlier.iter().copied().chain([(self.warning.epoch, self.warning.time_ms)])
    }
}

impl Book {
    /// Of a relay that saved only what it showed.
    pub fn showing(log: Log) -> Self {
        Self { shown: Account { log, next: 0 }, ..Self::default() }
    }

    /// A reach that is commissioned anew with a longer period has lower epochs, so the book starts afresh.
    pub fn set_period(&mut self, period_ms: u64) {
        if self.period_ms.is_some_and(|before| before < period_ms) {
            let mut warnings = warnings_but(self.alerts(), None);
            warnings.extend(self.handover.iter().flat_map(Handover::warnings));
            let formers = self.handover.take().into_iter().flat_map(|it| it.formers);
            let mut owed = std::mem::take(&mut self.owed);
            for former in formers.chain(self.author.take()).filter(|_| !warnings.is_empty()) {
                let warnings = warnings.clone();
                owed.push(Cancel { epoch: 0, time_ms: 0, warnings, former: Some(former) });
            }
            *self = Self { owed, ..Self::default() };
        }
        self.period_ms = Some(period_ms);
    }

    /// Gives the `Cancel`s that it owes, once it has been through the `latest` reading.
    pub fn end_earlier_numbering(&mut self, latest: OutcomeJson) {
        if self.shown.next > latest.epoch {
            for Cancel { warnings, former, .. } in std::mem::take(&mut self.owed) {
                self.cancel(latest, warnings, former);
            }
        }
    }

    /// Takes in the settings with which the relay has started.
    pub fn configure(&mut self, place: &Place, author: Author, open_epoch: Epoch) {
        let bands = (place.stages.iter().map(|it| it.level_mm).collect(), place.hysteresis_mm);
        let mut before = std::mem::replace(&mut self.stages, place.stages.clone());
        if self.bands != bands {
            self.is_restaged |= self.shown.next > 0 || self.shown.log.alerts().next().is_some();
            (self.bands, self.whole) = (bands, Account::default());
            self.record_spent_names();
            // Other levels give other alerts, which `reconcile` names alike at every relay.
            before.clear();
        }
        let reworded = before.iter().filter(|it| !place.stages.contains(it));
        let mut reworded_mm: BTreeSet<_> = reworded.map(|it| it.level_mm).collect();
        let former = self.author.replace(author.clone()).filter(|it| *it != author);
        if former.is_none() && reworded_mm.is_empty() {
            return;
        }
        let mut formers = self.handover.as_ref().map_or_else(Vec::new, |it| it.formers.clone());
        // It may be changed again before it has been through the last absence.
        let unseen = self.absence.take().filter(|it| *it.epochs.end() >= self.shown.next);
        reworded_mm.extend(unseen.iter().flat_map(|it| &it.reworded_mm));
        for it in unseen.into_iter().flat_map(|it| it.formers).chain(former.clone()) {
            formers.retain(|before| *before != it && *before != author);
            formers.push(it);
        }
        let epochs = self.shown.next..=open_epoch.saturating_add(RETURN_EPOCHS);
        self.absence =
            Some(Absence { formers: formers.clone(), reworded_mm, epochs, adopted: None });
        let Some(former) = former else { return };
        for cancel in &mut self.cancels {
            cancel.former.get_or_insert_with(|| former.clone());
        }
        let warning = self.shown.log.in_force();
        let earlier = self.handover.take().map(|it| it.earlier).unwrap_or_default();
        self.handover =
            warning.map(|warning| Handover { formers, warning, is_given: false, earlier });
    }

    fn record_spent_names(&mut self) {
        let ended = self.alerts().filter_map(|it| Some(it.replaces.as_ref()?.epoch));
        let used = self.alerts().map(|it| it.reading.epoch).chain(ended);
        let used = used.map(|epoch| epoch..epoch.saturating_add(1));
        let renewals = self.alerts().filter_map(|it| self.renewal_epochs(it));
        let names: Vec<_> = used.chain(renewals).filter(|it| !self.spent.contains(it)).collect();
        self.spent.extend(names);
        self.spent_before = self.spent_before.max(self.shown.log.flood_known_from());
        self.spent.retain(|it| it.end > self.spent_before);
    }

    /// Takes the newest warning from the relay's absence for one that was given as it was set before.
    pub fn adopt(&mut self) {
        let Some(Absence { formers, reworded_mm, epochs, adopted }) = &mut self.absence else {
            return;
        };
        let alerts = self.shown.log.alerts().filter(|it| epochs.contains(&it.reading.epoch));
        let newest = alerts.filter(|it| !it.is_a_repeat()).filter_map(Alert::warning).last();
        let differs =
            |it: &Replaced| !formers.is_empty() || reworded_mm.contains(&it.stage.level_mm);
        if let Some(warning) = newest.filter(|it| differs(it) && Some(it) != adopted.as_ref()) {
            *adopted = Some(warning.clone());
            let earlier = self.handover.iter().flat_map(Handover::warnings).collect();
            self.handover =
                Some(Handover { formers: formers.clone(), warning, is_given: false, earlier });
        }
    }

    /// Gives the warning in force again, if its author or its stage's words have changed.
    /// `reading_among` finds the first of these epochs' readings.
    pub fn renew(
        &mut self,
        place: &Place,
        reading_among: impl FnOnce(Range<Epoch>) -> Option<OutcomeJson>,
    ) {
        let Some(warning) = self.shown.log.in_force() else { return };
        let stage = place.stages.iter().find(|it| it.level_mm == warning.stage.level_mm);
        let stage = stage.unwrap_or(&warning.stage);
        let is_a_formers = |it: &Handover| !it.is_given && it.warning == warning;
        if (*stage != warning.stage || self.handover.as_ref().is_some_and(is_a_formers))
            && let Some(reading) = reading_among(self.first_free_name()..self.shown.next)
        {
            self.shown.log.repeat(reading, stage.clone());
        }
    }

    /// Once another warning is in force, or none, cancels those before it under the former authors.
    pub fn hand_over(&mut self, latest: OutcomeJson) {
        let Some(Handover { formers, warning, earlier, .. }) = self.handover.clone() else {
            return;
        };
        let in_force = self.shown.log.in_force();
        let standing = in_force.as_ref().map(|it| it.epoch);
        if standing == Some(warning.epoch) {
            return;
        }
        let mut warnings = warnings_but(self.alerts(), in_force.as_ref());
        warnings.insert((warning.epoch, warning.time_ms));
        warnings.extend(earlier.into_iter().filter(|it| Some(it.0) != standing));
        for former in &formers {
            self.cancel(latest, warnings.clone(), Some(former.clone()));
        }
        let earlier = BTreeSet::new();
        self.handover =
            in_force.map(|warning| Handover { formers, warning, is_given: true, earlier });
    }

    fn cancel(
        &mut self,
        at: OutcomeJson,
        warnings: BTreeSet<(Epoch, u64)>,
        former: Option<Author>,
    ) {
        let forgotten = self.cancels().skip(CANCELS_KEPT - 1).flat_map(Cancel::names).max();
        self.spent_before = self.spent_before.max(forgotten.map_or(0, |it| it.saturating_add(1)));
        self.cancels.truncate(CANCELS_KEPT - 1);
        self.cancels.push_front(Cancel { epoch: at.epoch, time_ms: at.time_ms, warnings, former });
    }

    /// The readings by which another relay may have named this flood's earlier warnings when it gave
    /// them again. An update leaves out any that could name the true warning, should this log have gaps.
    pub fn renewals_ended_by(
        &self,
        place: &Place,
        alert: &Alert,
        reading_among: impl Fn(Range<Epoch>) -> Option<OutcomeJson>,
    ) -> Vec<OutcomeJson> {
        let so_far = self.alerts().filter(|it| it.reading.epoch <= alert.reading.epoch);
        let so_far: Vec<_> = so_far.collect();
        let flood = so_far.into_iter().rev().map_while(|it| Some((it, self.renewal_epochs(it)?)));
        let ended = flood.filter_map(|(successor, epochs)| {
            let reading = reading_among(epochs)?;
            let is_past = self.whole.log.alerts().any(|it| it.reading.epoch > reading.epoch);
            let is_over = is_past || !may_warn_beyond(place, reading, successor.level_mm);
            (is_over || alert.stage.is_none()).then_some(reading)
        });
        ended.collect()
    }

    /// The first reading among these names the warning that this alert replaces, if that was given again.
    fn renewal_epochs(&self, alert: &Alert) -> Option<Range<Epoch>> {
        self.absence.as_ref()?;
        let first = alert.replaces.as_ref()?.epoch.saturating_add(1);
        Some(first..alert.reading.epoch.min(first.saturating_add(RENEWAL_EPOCHS)))
    }

    pub fn is_restaged(&self) -> bool {
        self.is_restaged
    }

    pub fn alerts(&self) -> impl Iterator<Item = &Alert> {
        self.shown.log.alerts()
    }

    /// Those that it does not show yet too.
    pub fn all_alerts(&self) -> impl Iterator<Item = &Alert> {
        self.alerts().chain(self.whole.log.alerts())
    }

    pub fn cancels(&self) -> impl Iterator<Item = &Cancel> {
        self.cancels.iter()
    }

    /// `whole` has reached the `latest` reading. Returns whether it is shown from now on. If not,
    /// `shown` has to go on by itself.
    pub fn reconcile(
        &mut self,
        place: &Place,
        latest: OutcomeJson,
        reading_among: impl Fn(Range<Epoch>) -> Option<OutcomeJson>,
    ) -> bool {
        // Nothing new, unless the saved place was damaged.
        self.whole.observe(place, latest);
        if std::mem::take(&mut self.is_restaged) {
            if self.whole.log.in_force() == self.shown.log.in_force() {
                self.whole.log = self.shown.log.clone();
            } else {
                self.whole.log.keep_only_the_warning_in_force();
                // Should it need another name for that, it takes the first that is free, as the
                // other relays do whenever they are restarted.
                self.shown.next = self.first_free_name();
            }
        }
        if self.has_spent_the_true_warning(reading_among) {
            return false;
        }
        if self.has_strayed() {
            let warnings = warnings_but(self.all_alerts(), self.whole.log.in_force().as_ref());
            if !warnings.is_empty() {
                self.cancel(latest, warnings, None);
            }
        }
        // A true warning that it could not give is not given now that it is over.
        let is_given = |alert: &Alert| self.shown.log.alerts().any(|it| it == alert);
        self.whole.log.forget(|it| it.reading.epoch < self.spent_before && !is_given(it));
        self.shown = self.whole.clone();
        true
    }

    pub fn first_free_name(&self) -> Epoch {
        let cancelled = self.cancels().flat_map(Cancel::names);
        let taken = self.all_alerts().map(|it| it.reading.epoch).chain(cancelled);
        taken.max().map_or(0, |epoch| epoch.saturating_add(1)).max(self.spent_before)
    }

    /// Whether it has shown an alert that the true log does not lead on from.
    fn has_strayed(&self) -> bool {
        let is_true = |alert: &Alert| self.whole.log.alerts().any(|it| it == alert);
        let is_in_doubt = |alert: &Alert| !is_true(alert) && !self.whole.log.has_dropped(alert);
        self.alerts().any(is_in_doubt) || self.alerts().last().is_some_and(|it| !is_true(it))
    }

    /// A consumer takes each identifier once. If this relay has ended that of the true warning, or used
    /// it for another stage, its own log must stand until the true one moves on: that would leave
    /// nobody warned.
    fn has_spent_the_true_warning(
        &self,
        reading_among: impl Fn(Range<Epoch>) -> Option<OutcomeJson>,
    ) -> bool {
        let Some(warning) = self.whole.log.in_force() else { return false };
        if self.shown.log.in_force().as_ref() == Some(&warning) {
            return false;
        }
        let is_first_of = |epochs: &Range<Epoch>| {
            epochs.contains(&warning.epoch) && reading_among(epochs.start..warning.epoch).is_none()
        };
        let has_ended =
            |it: &Alert| it.replaces.as_ref().is_some_and(|it| it.epoch == warning.epoch);
        let has_misused = |it: &Alert| {
            it.reading.epoch == warning.epoch && it.stage.as_ref() != Some(&warning.stage)
        };
        self.alerts().any(|it| has_ended(it) || has_misused(it))
            || warning.epoch < self.spent_before
            || self.spent.iter().any(is_first_of)
            || self.cancels().any(|it| it.warnings.contains(&(warning.epoch, warning.time_ms)))
    }
}

fn warnings_but<'a>(
    alerts: impl Iterator<Item = &'a Alert>,
    in_force: Option<&Replaced>,
) -> BTreeSet<(Epoch, u64)> {
    let warnings = alerts.filter(|it| it.stage.is_some()).map(|it| it.reading);
    let ended = warnings.filter(|it| Some(it.epoch) != in_force.map(|it| it.epoch));
    ended.map(|it| (it.epoch, it.time_ms)).collect()
}
