//! The reports of one epoch that a station holds.
//!
//! A report that comes from its own station is as good as the link, which is authenticated. Its
//! signature matters only when it is passed on, so it is checked then, and in a healthy epoch only
//! by the leader.

use std::collections::BTreeMap;

use basin_reading::{Epoch, Roster};

use crate::identity::verify_all;
use crate::offence::Offence;
use crate::seats::{Seat, Seats};
use crate::statement::Statement;
use crate::wire::Report;

/// One checked report from each of several stations.
pub type View = BTreeMap<Seat, Report>;

pub fn levels_of(view: &View) -> Vec<(Seat, i32)> {
    view.iter().map(|(seat, report)| (*seat, report.level_mm)).collect()
}

/// The reports of `view` that a peer's list lacks. An honest peer lacks only faulty stations', so
/// no more than that many are returned.
pub fn lacking(view: &View, listed: &[(Seat, i32)], roster: &Roster) -> Vec<(Seat, Report)> {
    let unlisted =
        view.iter().filter(|(seat, report)| !listed.contains(&(**seat, report.level_mm)));
    unlisted.map(|(seat, report)| (*seat, *report)).take(roster.quorum().max_faulty()).collect()
}

pub struct Reports {
    epoch: Epoch,
    /// Each station gets one try at sending its own report.
    heard: Seats,
    first_hand: View,
    unchecked: Seats,
    /// Checked reports, however they came. Two from one station convict it; more add nothing.
    checked: BTreeMap<Seat, Vec<Report>>,
    /// Checked reports that came with a proposal. They serve only to catch equivocators.
    shown: View,
}

impl Reports {
    pub fn new(epoch: Epoch) -> Self {
        let (heard, unchecked) = Default::default();
        Self {
            epoch,
            heard,
            first_hand: View::new(),
            unchecked,
            checked: BTreeMap::new(),
            shown: View::new(),
        }
    }

    pub fn heard(&self) -> Seats {
        self.heard
    }

    /// What each station itself sent, checked or not.
    pub fn first_hand(&self) -> &View {
        &self.first_hand
    }

    pub fn add_first_hand(&mut self, seat: Seat, report: Report) {
        if self.heard.insert(seat) {
            self.first_hand.insert(seat, report);
            self.unchecked.insert(seat);
        }
    }

    pub fn add_second_hand(
        &mut self,
        roster: &Roster,
        reports: Vec<(Seat, Report)>,
    ) -> Result<(), Offence> {
        if reports.len() > roster.stations.len() {
            return Err(Offence::Malformed);
        }
        let is_news = |(seat, report): &(Seat, Report)| {
            !self.is_equivocator(*seat) && !self.has_checked(*seat, report.level_mm)
        };
        let news: Vec<_> = reports.into_iter().filter(is_news).collect();
        self.check(roster, &news)?;
        news.into_iter().for_each(|(seat, report)| self.keep(seat, report));
        Ok(())
    }

    pub fn add_shown(&mut self, reports: &[(Seat, Report)]) {
        self.shown.extend(reports.iter().copied());
    }

    /// Two different reports from each station that has them here. One may be unchecked.
    pub fn contradictions(&self) -> impl Iterator<Item = (Seat, [Report; 2])> {
        self.reporters().iter().filter_map(|seat| {
            let checked = self.checked.get(&seat).into_iter().flatten();
            let mut all = checked.chain(self.shown.get(&seat)).chain(self.first_hand.get(&seat));
            let first = all.next()?;
            Some((seat, [*first, *all.find(|other| other.level_mm != first.level_mm)?]))
        })
    }

    /// Checks the signatures of some reports in one batch.
    pub fn check(&self, roster: &Roster, reports: &[(Seat, Report)]) -> Result<(), Offence> {
        let mut batch = Vec::new();
        for (seat, Report { level_mm, signature }) in reports {
            let station = roster.stations.get(usize::from(*seat)).ok_or(Offence::Malformed)?;
            let statement = Statement::Report { epoch: self.epoch, level_mm: *level_mm };
            batch.push((station.key, statement.bytes(roster.reach), *signature));
        }
        let items = batch.iter().map(|(key, signed, signature)| (*key, &signed[..], *signature));
        (batch.is_empty() || verify_all(items)).then_some(()).ok_or(Offence::Forged)
    }

    fn keep(&mut self, seat: Seat, report: Report) {
        if !self.is_equivocator(seat) && !self.has_checked(seat, report.level_mm) {
            self.checked.entry(seat).or_default().push(report);
        }
    }

    /// The first-hand reports whose signatures are good. The others are dropped.
    pub fn view(&mut self, roster: &Roster) -> View {
        let unchecked = std::mem::take(&mut self.unchecked);
        let fresh: Vec<_> = unchecked.iter().map(|seat| (seat, self.first_hand[&seat])).collect();
        let all_good = self.check(roster, &fresh).is_ok();
        for (seat, report) in fresh {
            if all_good || self.check(roster, &[(seat, report)]).is_ok() {
                self.keep(seat, report);
            } else {
                self.first_hand.remove(&seat);
            }
        }
        self.first_hand.clone()
    }

    /// A checked report from every station that has one, however it came.
    pub fn widest_view(&mut self, roster: &Roster) -> View {
        let own = self.view(roster);
        self.checked.iter().map(|(seat, reports)| (*seat, reports[0])).chain(own).collect()
    }

    /// The stations that have a report here, checked or not.
    pub fn reporters(&self) -> Seats {
        self.first_hand.keys().chain(self.checked.keys()).copied().collect()
    }

    fn has_checked(&self, seat: Seat, level_mm: i32) -> bool {
        self.checked.get(&seat).is_some_and(|all| all.iter().any(|it| it.level_mm == level_mm))
    }

    /// Whether this station knows that `seat` reported this level.
    pub fn holds(&self, seat: Seat, level_mm: i32) -> bool {
        self.first_hand.get(&seat).is_some_and(|report| report.level_mm == level_mm)
            || self.has_checked(seat, level_mm)
    }

    pub fn is_equivocator(&self, seat: Seat) -> bool {
        self.checked.get(&seat).is_some_and(|reports| reports.len() > 1)
    }

    /// Every checked level.
    pub fn levels(&self) -> impl Iterator<Item = i32> {
        self.checked.values().flatten().map(|report| report.level_mm)
    }

    /// The lowest and the highest level of each station with a checked report. An equivocator
    /// counts as having said everything, since it could have.
    pub fn spans(&self) -> (Vec<i32>, Vec<i32>) {
        let span = |reports: &Vec<Report>| match reports.as_slice() {
            [only] => (only.level_mm, only.level_mm),
            _ => (i32::MIN, i32::MAX),
        };
        self.checked.values().map(span).unzip()
    }
}
