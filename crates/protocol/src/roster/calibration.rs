//! Tables, positions and the datum, which one step sets together (O11).
//!
//! Were each table a step, a reach would report on two scales for minutes, and its level would
//! wander from the one to the other. For the same reason a newcomer's table is part of its swap: as a
//! later step it would leave the seat silent meanwhile, which costs the reach an honest report.

use std::borrow::Cow;
use std::collections::BTreeMap;

use basin_reading::{Datum, Epoch, Member, NodeKey, Position, Roster, Scale};
use serde::{Deserialize, Serialize};

use super::{BadRoster, Change, Rosters, Table};
use crate::statement::encode;

/// Whatever it does not name stays as it is, except that a new datum ends all earlier tables.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calibration {
    pub datum: Option<Datum>,
    /// Of the section whose stage the reach publishes.
    pub reference: Option<Position>,
    /// `None` takes the station's table away.
    #[serde(with = "pairs")]
    pub tables: BTreeMap<NodeKey, Option<Table>>,
    #[serde(with = "pairs")]
    pub positions: BTreeMap<NodeKey, Position>,
}

/// What a swap or a resize says of a newcomer's gauge. It begins no new scale.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gauge {
    /// The datum that the table was made for. The swap applies only to a roster with that datum.
    pub datum: Option<Datum>,
    pub table: Option<Table>,
    pub position: Option<Position>,
}

impl Gauge {
    /// The same as a calibration of this station.
    pub fn of(&self, station: NodeKey) -> Calibration {
        Calibration {
            tables: self.table.iter().map(|it| (station, Some(it.clone()))).collect(),
            positions: self.position.iter().map(|it| (station, *it)).collect(),
            ..Calibration::default()
        }
    }

    pub(super) fn write_into(
        &self,
        station: &Member,
        roster: &mut Roster,
    ) -> Result<(), BadRoster> {
        if self.table.is_some()
            && !Datum::are_same(self.datum.as_ref(), roster.annex.datum.as_ref())
        {
            return Err(BadRoster::OtherDatum(station.name.clone()));
        }
        self.of(station.key).write_into(roster)
    }
}

/// A witness's status shows the live list as JSON, in which only text can be a map's key.
mod pairs {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(
        map: &BTreeMap<NodeKey, impl Serialize>,
        out: S,
    ) -> Result<S::Ok, S::Error> {
        out.collect_seq(map)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
        input: D,
    ) -> Result<BTreeMap<NodeKey, T>, D::Error> {
        Vec::<(NodeKey, T)>::deserialize(input).map(BTreeMap::from_iter)
    }
}

impl Calibration {
    /// Enough for 30 stations with a position and a table of 60 points each.
    pub const MAX_BYTES: usize = 16 * 1024;

    /// The stations that it names, some perhaps twice.
    pub fn stations(&self) -> impl Iterator<Item = &NodeKey> {
        self.tables.keys().chain(self.positions.keys())
    }

    /// Adds what `later` says, which prevails.
    pub fn extend(&mut self, later: Self) {
        self.datum = later.datum.or(self.datum.take());
        self.reference = later.reference.or(self.reference);
        self.tables.extend(later.tables);
        self.positions.extend(later.positions);
    }

    /// `roster` is a copy of the one before, with its new date.
    ///
    /// A newcomer's first table begins no new scale, since that station has reported nothing on the old one.
    pub(super) fn apply(&self, roster: &mut Roster) -> Result<(), BadRoster> {
        let before = roster.annex.clone();
        let is_new_datum =
            self.datum.is_some() && !Datum::are_same(self.datum.as_ref(), before.datum.as_ref());
        if is_new_datum {
            roster.annex.tables.clear();
        }
        self.write_into(roster)?;
        let reports_otherwise = |station: &NodeKey| {
            let after = &roster.annex;
            !before.awaits_table(station) && before.tables.get(station) != after.tables.get(station)
        };
        if is_new_datum || self.tables.keys().any(reports_otherwise) {
            roster.annex.scale = Scale { from_epoch: roster.from_epoch };
        }
        Ok(())
    }

    pub(super) fn write_into(&self, roster: &mut Roster) -> Result<(), BadRoster> {
        let bytes = encode(self).len();
        if bytes > Self::MAX_BYTES {
            return Err(BadRoster::CalibrationBytes(bytes));
        }
        let is_seated =
            |key: &NodeKey| !key.is_vacant() && roster.stations.iter().any(|it| it.key == *key);
        if !self.stations().all(is_seated) {
            return Err(BadRoster::NoSuchMember);
        }
        let annex = &mut roster.annex;
        annex.datum = self.datum.clone().or(annex.datum.take());
        annex.reference = self.reference.or(annex.reference);
        annex.positions.extend(&self.positions);
        for (station, table) in &self.tables {
            match table {
                Some(table) => annex.tables.insert(*station, table.digest().0),
                None => annex.tables.remove(station),
            };
        }
        Ok(())
    }
}

impl From<Calibration> for Change {
    fn from(calibration: Calibration) -> Self {
        Self::Recalibrate(Box::new(calibration))
    }
}

impl Change {
    /// The tables and positions that it sets: those of a calibration, or of newcomers.
    pub fn gauges(&self) -> Option<Cow<'_, Calibration>> {
        let Some(gauges) = self.newcomers_gauges() else { return self.calibration() };
        let mut all = Calibration::default();
        gauges.into_iter().for_each(|(station, it)| all.extend(it.of(station.key)));
        Some(Cow::Owned(all))
    }

    /// It has no wildcard, so that a new kind of change cannot leave its newcomer without its table.
    fn newcomers_gauges(&self) -> Option<Vec<(&Member, &Gauge)>> {
        match self {
            Self::SwapCalibrated { incoming, gauge, .. } | Self::Reseat { incoming, gauge, .. } => {
                Some(vec![(incoming, gauge)])
            }
            Self::Resize(it) => {
                Some(it.joining.iter().map(|(station, it)| (station, it)).collect())
            }
            Self::SwapStation { .. }
            | Self::AddWitness(_)
            | Self::RemoveWitness(_)
            | Self::Readdress { .. }
            | Self::Settings(_)
            | Self::Vacate(_)
            | Self::DeltaMs(_)
            | Self::ToleranceMm(_)
            | Self::Authority(_)
            | Self::WireVersion(_)
            | Self::Calibrate { .. }
            | Self::Recover(_)
            | Self::OldRecalibrate(_)
            | Self::Recalibrate(_)
            | Self::Close => None,
        }
    }

    /// The calibration that it makes, in whichever data format it was ordered. A swap is none, since it
    /// never changes the scale.
    pub fn calibration(&self) -> Option<Cow<'_, Calibration>> {
        match self {
            Self::Recalibrate(it) | Self::OldRecalibrate(it) => Some(Cow::Borrowed(it)),
            Self::Calibrate { station, table } => {
                let tables = [(*station, table.clone())].into();
                Some(Cow::Owned(Calibration { tables, ..Calibration::default() }))
            }
            _ => None,
        }
    }
}

impl Rosters {
    /// The calibration table for this station's report of this epoch.
    pub fn table(&self, station: &NodeKey, epoch: Epoch) -> Option<&Table> {
        let roster = self.at(epoch);
        roster.annex.tables.get(station)?;
        let so_far = (0..=roster.generation).rev().filter_map(|it| self.get(it));
        let mut changes = so_far.filter_map(|it| Some(&it.amendment.as_ref()?.change));
        let last = changes.find_map(|change| match change {
            Change::Recalibrate(it) | Change::OldRecalibrate(it) => it.tables.get(station),
            Change::Calibrate { station: its, table } if its == station => Some(table),
            _ => {
                let mut gauges = change.newcomers_gauges()?.into_iter();
                gauges.find(|(it, _)| it.key == *station).map(|(_, it)| &it.table)
            }
        });
        last?.as_ref()
    }

    /// Up to data format 8, a step that gave a new datum with new tables left the other stations theirs.
    fn is_left_on_an_old_datum(&self, station: &NodeKey, epoch: Epoch) -> bool {
        let so_far = self.since(0).windows(2).rev().skip_while(|it| it[1].from_epoch > epoch);
        let mut verdicts = so_far.filter_map(|it| {
            let step = it[1].amendment.as_ref()?.change.gauges()?;
            let [before, after] = [&it[0], &it[1]].map(|it| it.annex.datum.as_ref());
            let is_set = step.tables.contains_key(station);
            let moves_the_rest =
                before.is_some() && !Datum::are_same(before, after) && !step.tables.is_empty();
            (is_set || moves_the_rest).then_some(!is_set)
        });
        verdicts.next().unwrap_or(false)
    }

    /// What a station reports when its gauge shows this stage. `None` if it awaits its table.
    pub fn calibrated_mm(&self, station: &NodeKey, epoch: Epoch, stage_mm: i32) -> Option<i32> {
        let annex = &self.at(epoch).annex;
        if annex.awaits_table(station) || self.is_left_on_an_old_datum(station, epoch) {
            return None;
        }
        match annex.tables.contains_key(station) {
            true => Some(self.table(station, epoch)?.level_mm(stage_mm)),
            false => Some(stage_mm),
        }
    }
}
