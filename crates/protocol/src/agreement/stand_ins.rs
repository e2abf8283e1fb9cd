//! At the last call, a missing station's report of the last epoch stands in for it (A3).
//!
//! It is taken to have moved no further than the timely gauges, and a little more. If the level is then
//! known to within what is borne, there is no overtime. A late gauge that jumps alone breaks that assumption.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Scale};

use super::statistic::BORNE_MM;
use super::{Hindsight, Instance, ReportList, Reports};
use crate::seats::{Seat, Seats};

const SLACK_MM: i32 = 50;

#[derive(Default)]
pub struct StandIns {
    of: Option<(Epoch, Scale)>,
    levels_mm: BTreeMap<NodeKey, i32>,
}

impl StandIns {
    /// From all the reports that came by the epoch's deadline.
    pub fn new(Instance { epoch, roster }: &Instance, reports: &Reports) -> Self {
        let level = |seat| Some((roster.station_key(seat)?, reports.level_mm(seat)?));
        let levels_mm = reports.authors().iter().filter_map(level).collect();
        Self { of: Some((*epoch, roster.annex.scale)), levels_mm }
    }

    /// A sound level for these reports that the `late` cannot move by more than is borne.
    pub(super) fn level_mm(
        &self,
        (instance, hindsight): (&Instance, &Hindsight),
        reports: &ReportList,
        late: Seats,
    ) -> Option<i32> {
        let Instance { epoch, roster } = instance;
        self.of.filter(|it| *it == (epoch.wrapping_sub(1), roster.annex.scale))?;
        let last_mm = |seat: Seat| self.levels_mm.get(&roster.station_key(seat)?).copied();
        let held = || reports.iter().map(|(seat, it)| (*seat, it.level_mm));
        let moves_mm = held().filter_map(|(seat, mm)| Some(mm.saturating_sub(last_mm(seat)?)));
        let mut moves_mm = Vec::from_iter(moves_mm);
        moves_mm.sort_unstable();
        // Some honest gauge has risen by no more than the 15th lowest move, and liars cannot raise that.
        let liars = roster.quorum().max_faulty();
        let up_mm = (*moves_mm.get(liars)?).max(0).saturating_add(SLACK_MM);
        let down_mm = (*moves_mm.iter().nth_back(liars)?).min(0).saturating_sub(SLACK_MM);
        let with = |move_mm: i32| {
            let stand_in = |seat| Some((seat, last_mm(seat)?.saturating_add(move_mm)));
            let stand_ins: Vec<_> = late.iter().map(stand_in).collect::<Option<_>>()?;
            hindsight.choose_among(instance, held().chain(stand_ins))
        };
        let sound = instance.sound_levels(reports)?;
        let level_mm = with(down_mm.midpoint(up_mm))?.clamp(sound.low_mm, sound.high_mm);
        let is_near = |move_mm| with(move_mm).is_some_and(|it| it.abs_diff(level_mm) <= BORNE_MM);
        (is_near(down_mm) && is_near(up_mm)).then_some(level_mm)
    }
}
