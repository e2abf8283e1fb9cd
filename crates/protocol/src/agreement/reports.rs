//! The reports of one epoch that a station holds, and the tolerance rule.

use std::collections::BTreeMap;

use basin_reading::{Epoch, Quorum, Roster};

use crate::offence::Offence;
use crate::seats::Seat;
use crate::statement::Statement;
use crate::statistic::{Weighted, statistic};
use crate::wire::Report;

/// Checked reports, first-hand and second-hand.
pub struct Reports {
    epoch: Epoch,
    /// The first report that each station sent here itself.
    first_hand: BTreeMap<Seat, Report>,
    /// The lowest and the highest level that each station is known to have signed.
    extremes: BTreeMap<Seat, (i32, i32)>,
}

impl Reports {
    pub fn new(epoch: Epoch) -> Self {
        Self { epoch, first_hand: BTreeMap::new(), extremes: BTreeMap::new() }
    }

    pub fn first_hand(&self) -> &BTreeMap<Seat, Report> {
        &self.first_hand
    }

    pub fn add_first_hand(
        &mut self,
        roster: &Roster,
        seat: Seat,
        report: Report,
    ) -> Result<(), Offence> {
        if !self.first_hand.contains_key(&seat) {
            self.check_and_note(roster, seat, report)?;
            self.first_hand.insert(seat, report);
        }
        Ok(())
    }

    pub fn add_second_hand(
        &mut self,
        roster: &Roster,
        seat: Seat,
        report: Report,
    ) -> Result<(), Offence> {
        let known = |(lowest, highest): &(i32, i32)| (lowest..=highest).contains(&&report.level_mm);
        if self.extremes.get(&seat).is_some_and(known) {
            return Ok(());
        }
        self.check_and_note(roster, seat, report)
    }

    fn check_and_note(
        &mut self,
        roster: &Roster,
        seat: Seat,
        report: Report,
    ) -> Result<(), Offence> {
        let Report { level_mm, signature } = report;
        let station = roster.stations.get(usize::from(seat)).ok_or(Offence::Malformed)?;
        let statement = Statement::Report { epoch: self.epoch, level_mm };
        if !statement.is_signed_by(roster.reach, &station.key, &signature) {
            return Err(Offence::Forged);
        }
        let (lowest, highest) = self.extremes.entry(seat).or_insert((level_mm, level_mm));
        (*lowest, *highest) = (level_mm.min(*lowest), level_mm.max(*highest));
        Ok(())
    }

    pub fn statistic(&self, quorum: Quorum) -> Option<i32> {
        let equal = |report: &Report| Weighted { level_mm: report.level_mm, weight: 1 };
        statistic(self.first_hand.values().map(equal).collect(), quorum)
    }

    /// The tolerance rule: some honest station has reported no more than the tolerance above this
    /// level, and some honest station no more than the tolerance below, whatever the network did.
    pub fn back(&self, level_mm: i32, tolerance_mm: Option<u32>, quorum: Quorum) -> bool {
        let Some(tolerance_mm) = tolerance_mm else { return true };
        let ceiling = level_mm.saturating_add_unsigned(tolerance_mm);
        let floor = level_mm.saturating_sub_unsigned(tolerance_mm);
        let not_above = self.extremes.values().filter(|(lowest, _)| *lowest <= ceiling).count();
        let not_below = self.extremes.values().filter(|(_, highest)| *highest >= floor).count();
        not_above.min(not_below) >= quorum.one_honest()
    }
}
