//! `basin calibrate fit`: from records to tables, their residuals, and a list for `basin plan`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use basin_protocol::roster::{Calibration, Table};
use basin_reading::{Datum, Epoch};

use super::curve::{Fit, has_a_turn};
use super::records::{self, Records};
use super::series::Series;
use crate::authority::register::Register;
use crate::authority::stages::Prospect;
use crate::shared::show;
use crate::shared::system::{note, say};

/// The reach's own level serves as the reference only where liars cannot have moved it further.
const MAX_DOUBT_MM: f64 = 30.0;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    reach: super::Reach,
    /// CSV files: reports, or loggers' files that are named after their stations
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// A new directory for the tables, their residuals, and list.csv
    #[arg(short, long, value_name = "DIR")]
    output: PathBuf,
    /// The station at the reference section, or a CSV file of the stage there [default: the level
    /// of the stations that are calibrated already]
    #[arg(long, value_name = "STATION|FILE")]
    reference: Option<String>,
    /// The height of the reference gauge's zero above the datum [default: by its table, or 0 for a
    /// reach's first datum]
    #[arg(long, requires = "reference", allow_negative_numbers = true)]
    zero_mm: Option<i32>,
    /// What levels are measured from, such as NAVD88. A reach's first tables need it
    #[arg(long, value_parser = |it: &str| Datum::try_from(it.to_owned()))]
    datum: Option<Datum>,
    /// Write tables for these stations only. They need not be in the roster yet
    #[arg(long, value_delimiter = ',', value_name = "STATIONS")]
    only: Vec<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let ((register, confirmed), output) = (args.reach.register().await?, &args.output);
    let (roster, reach) = (register.newest(), register.reach());
    let has_datum = args.datum.is_some() || roster.annex.datum.is_some();
    ensure!(has_datum, "{reach} has no datum yet: name it with --datum");
    let is_free = fs::read_dir(output).map_or(true, |mut it| it.next().is_none());
    ensure!(is_free, "{} is not empty", output.display());

    let (records, has_reports) = records::read(&args.records, &register)?;
    let rests_on_tables = !roster.annex.tables.is_empty() && args.zero_mm.is_none();
    if has_reports || rests_on_tables || args.datum.is_none() {
        confirmed?;
    }
    let (reference, is_a_stations) = args.reference(&register, &records)?;
    let reference = reference.without_glitches();
    let seated = roster.stations.iter().filter(|it| !it.is_vacant());
    let seated = Vec::from_iter(seated.map(|it| it.name.to_lowercase()));
    let only = Vec::from_iter(args.only.iter().map(|it| it.to_lowercase()));
    let shift_mm = args.shift_of_the_zero_mm(&register, &records, &reference);
    let mut fits = BTreeMap::from_iter(seated.iter().chain(&only).map(|station| {
        let stages = records.get(station).context("the records have nothing of it");
        let in_force = table_of(&register, station).and_then(|it| raised(it, shift_mm));
        (station, stages.and_then(|it| Fit::new(it, &reference, in_force.as_ref())))
    }));
    ensure!(
        has_a_turn(&reference) || !fits.values().flatten().any(|it| it.may_hide_a_lag),
        "the river moves fast in this record and does not turn, so a gauge's lag cannot be told from a \
         bend in its table: go on recording until it has turned by 100 mm"
    );
    let followers = seated.iter().filter(|it| accepted(&fits[it]).is_some()).count();
    let compared = seated.iter().filter(|it| fits[it].is_ok()).count();
    fits.retain(|station, _| only.is_empty() || only.contains(station));
    let header =
        ["STATION", "SAMPLES", "FROM_MM", "TO_MM", "LAG_S", "STEADY_MM", "WORST_MM", "TABLE"];
    say(show::table(header, fits.iter().map(|(station, fit)| row(station, fit)).collect()))?;

    let needed = roster.quorum().max_faulty() + 1;
    ensure!(
        !is_a_stations || compared >= needed,
        "the records are enough to fit only {compared} stations, and it takes {needed} to be sure of \
         an honest one: give a longer record"
    );
    ensure!(
        !is_a_stations || followers >= needed,
        "only {followers} stations follow the reference, and it takes {needed} to be sure of an \
         honest one: the reference may be faulty, so choose another"
    );
    let tables = Vec::from_iter(fits.iter().filter_map(|(it, fit)| Some((*it, accepted(fit)?))));
    ensure!(!tables.is_empty(), "no station has a table that fits");
    args.write(&register, &tables)?;
    let keyed = tables.iter().filter_map(|(station, fit)| {
        Some((register.member(station)?.key, Some(fit.table.clone())))
    });
    let calibration = Calibration {
        datum: args.datum.clone(),
        tables: keyed.collect(),
        ..Calibration::default()
    };
    Prospect { rosters: register.rosters(), calibration }.suggest(&args.reach.dir).await?;
    note(format_args!(
        "Wrote tables for {} of {} stations. Read residuals.csv, then give {} to `basin plan`.",
        tables.len(),
        fits.len(),
        output.join("list.csv").display()
    ));
    Ok(())
}

impl Args {
    /// Levels above the datum, and whether they rest on the word of one station.
    fn reference(&self, register: &Register, records: &Records) -> Result<(Series, bool)> {
        let datum = &register.newest().annex.datum;
        let zero_mm = || {
            match datum {
            None => Ok(self.zero_mm.unwrap_or(0)),
            Some(datum) => self.zero_mm.with_context(|| {
                let datum = self.datum.as_ref().unwrap_or(datum);
                format!("nothing here is known to count from {datum}: give a --reference, and its --zero-mm")
            }),
        }
        };
        let raise =
            |stages: &Series| zero_mm().map(|zero| stages.map(|mm| mm.saturating_add(zero)));
        if self.changes_the_datum(register) {
            // The tables in force count from the old datum.
            zero_mm()?;
        }
        let Some(name) = &self.reference else {
            return Ok((common_level(register, records)?, false));
        };
        if let Some(stages) = records.get(&name.to_lowercase()) {
            return match table_of(register, name).filter(|_| self.zero_mm.is_none()) {
                Some(table) => Ok((stages.map(|mm| table.level_mm(mm)), true)),
                None => Ok((raise(stages)?, true)),
            };
        }
        let is_a_file = Path::new(name).exists();
        ensure!(is_a_file, "the reference {name:?} is neither a station in the records nor a file");
        let gauges = Vec::from_iter(records::read(&[name.into()], register)?.0.into_values());
        let [stages] = &gauges[..] else { bail!("{name} must hold the levels of one gauge") };
        Ok((raise(stages)?, false))
    }

    fn changes_the_datum(&self, register: &Register) -> bool {
        let in_force = &register.newest().annex.datum;
        self.datum.is_some() && !Datum::are_same(self.datum.as_ref(), in_force.as_ref())
    }

    /// How much higher the reference's levels are than those of the tables in force. What most gauges
    /// share is a new zero. What only a few have is their own mounting.
    fn shift_of_the_zero_mm(
        &self,
        register: &Register,
        records: &Records,
        reference: &Series,
    ) -> i32 {
        let shifts_mm = Vec::from_iter(records.iter().filter_map(|(station, stages)| {
            let table = table_of(register, station)?;
            let shift_mm = |&(time_ms, mm): &(i64, i32)| {
                Some(reference.at(time_ms)? - f64::from(table.level_mm(mm)))
            };
            median(stages.samples().iter().filter_map(shift_mm).collect())
        }));
        let is_shared = shifts_mm.len() > register.newest().quorum().max_faulty();
        let is_new_zero = self.zero_mm.is_some() && (is_shared || self.changes_the_datum(register));
        median(shifts_mm).filter(|_| is_new_zero).map_or(0, |mm| mm.round() as i32)
    }

    fn write(&self, register: &Register, tables: &[(&String, &Fit)]) -> Result<()> {
        let (reach, mut list, mut residuals) = (register.reach().to_string(), vec![], vec![]);
        let order =
            |action: &str, name: &str, value: &str| [action, &reach, name, value].map(String::from);
        // The reach's datum may change before the list is planned, so the list names that of its tables.
        let datum = self.datum.clone().or(register.newest().annex.datum.clone());
        list.extend(datum.map(|it| order("set", "datum", &it.to_string())));
        for (station, fit) in tables {
            let file = format!("table-{}.csv", station.replace('/', "%2F"));
            let points = fit.table.points().iter().map(|it| [it.0, it.1].map(|mm| mm.to_string()));
            self.write_csv(&file, ["raw_mm", "level_mm"], points.collect())?;
            list.push(order("calibrate", station, &file));
            residuals.extend(fit.bands.iter().map(|it| {
                let [level, bias, spread] = [it.level_mm, it.bias_mm, it.spread_mm].map(whole);
                [station.to_string(), level, it.samples.to_string(), bias, spread]
            }));
        }
        let header = ["station", "level_mm", "samples", "bias_mm", "spread_mm"];
        self.write_csv("residuals.csv", header, residuals)?;
        self.write_csv("list.csv", ["action", "reach", "name", "value"], list)
    }

    fn write_csv<const N: usize>(
        &self,
        file: &str,
        header: [&str; N],
        rows: Vec<[String; N]>,
    ) -> Result<()> {
        let path = self.output.join(file);
        let write = || {
            fs::create_dir_all(&self.output)?;
            let mut writer = csv::Writer::from_path(&path)?;
            writer.write_record(header)?;
            rows.iter().try_for_each(|row| writer.write_record(row))?;
            anyhow::Ok(writer.flush()?)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

fn table_of<'a>(register: &'a Register, station: &str) -> Option<&'a Table> {
    register.rosters().table(&register.member(station)?.key, Epoch::MAX)
}

fn raised(table: &Table, by_mm: i32) -> Option<Table> {
    let points = table.points().iter().map(|it| (it.0, it.1.saturating_add(by_mm)));
    Vec::from_iter(points).try_into().ok()
}

fn median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

/// The median of the calibrated stations, at the times when enough of them bear it out.
fn common_level(register: &Register, records: &Records) -> Result<Series> {
    let calibrated = Vec::from_iter(records.iter().filter_map(|(station, stages)| {
        table_of(register, station).map(|table| stages.map(|mm| table.level_mm(mm)))
    }));
    let liars = register.newest().quorum().max_faulty();
    let times = Series::from_iter(calibrated.iter().flat_map(Series::samples).copied());
    let level = |&(time_ms, _): &(i64, i32)| {
        let mut levels_mm = Vec::from_iter(calibrated.iter().filter_map(|it| it.at(time_ms)));
        levels_mm.sort_unstable_by(f64::total_cmp);
        let (from_below, from_above) = (levels_mm.get(liars)?, levels_mm.iter().nth_back(liars)?);
        let count = levels_mm.len();
        let median_mm = levels_mm[(count - 1) / 2].midpoint(levels_mm[count / 2]);
        let doubt_mm = (from_below - median_mm).max(median_mm - from_above);
        (doubt_mm <= MAX_DOUBT_MM).then_some((time_ms, median_mm.round() as i32))
    };
    let levels = Series::from_iter(times.samples().iter().filter_map(level));
    ensure!(
        !levels.samples().is_empty(),
        "the records never show {} calibrated stations that agree: give a --reference",
        liars + 1
    );
    Ok(levels)
}

fn accepted(fit: &Result<Fit>) -> Option<&Fit> {
    fit.as_ref().ok().filter(|it| it.objection().is_none())
}

fn whole(mm: f64) -> String {
    (mm.round() as i64).to_string()
}

fn row(station: &str, fit: &Result<Fit>) -> [String; 8] {
    let fit = match fit {
        Ok(fit) => fit,
        Err(why) => {
            let none = format!("none: {why}");
            return [station, "-", "-", "-", "-", "-", "-", &none].map(String::from);
        }
    };
    let points = || format!("{} points", fit.table.points().len());
    [
        station.into(),
        fit.bands.iter().map(|it| it.samples).sum::<usize>().to_string(),
        whole(fit.range_mm[0]),
        whole(fit.range_mm[1]),
        fit.lag_s.to_string(),
        fit.steady_mm.map_or("-".into(), whole),
        whole(fit.bands.iter().map(|it| it.spread_mm).fold(0.0, f64::max)),
        fit.objection().map_or_else(points, |why| format!("none: {why}")),
    ]
}
