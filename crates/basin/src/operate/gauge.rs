//! `basin gauge`: for whoever wires a gauge to a station.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use basin_node::{ByteOrder, ModbusGauge, SensorConfig, SlowGauge, StationConfig, TraceFile};
use tokio::time::{MissedTickBehavior, interval};

use crate::shared::system::{note, now_ms, say};

/// A gauge's signs of life are dated by the sample before, so it is asked as often as a station asks.
const LONGEST_PAUSE_MS: u64 = 5000;

#[derive(clap::Args)]
pub struct Args {
    /// The station's configuration
    config: PathBuf,
    /// The time from one sample to the next
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    every_ms: u64,
    /// Print a record for `basin calibrate fit`
    #[arg(long)]
    csv: bool,
    /// What the staff gauge reads now. Check a Modbus gauge's byte order and scale by it, and end
    #[arg(long, conflicts_with = "csv", allow_negative_numbers = true)]
    staff_mm: Option<i32>,
}

pub async fn run(args: Args) -> Result<()> {
    let config = StationConfig::load(&args.config)?;
    if args.staff_mm.is_some() {
        let SensorConfig::Modbus(gauge) = &config.sensor else { bail!(ByteOrder::ONLY_MODBUS) };
        let registers = ModbusGauge::new(gauge.clone(), None).registers().await?;
        let (stage_mm, is_proved) =
            ByteOrder::of(gauge, &config).check(&registers, args.staff_mm)?;
        if !is_proved {
            note("warning: another byte order agrees too. Check again once the level has moved");
        }
        return say(format_args!("{stage_mm} mm, which agrees with the staff gauge"));
    }
    let mut gauge = match config.sensor.clone() {
        SensorConfig::Trace { .. } => {
            let mut file = TraceFile::checked(&config)?;
            let sample_mm = async || {
                let level_mm = file.sample_mm(now_ms());
                file.take_warning().inspect(|it| note(format_args!("warning: {it}")));
                level_mm
            };
            return print(&args, &config, sample_mm).await;
        }
        SensorConfig::Sdi12(it) => SlowGauge::sdi12(it, None),
        SensorConfig::Command(it) => SlowGauge::command(it, &config)?,
        SensorConfig::Modbus(it) => {
            let order = ByteOrder::of(&it, &config);
            let mut gauge = ModbusGauge::new(it, None).checking(order);
            if gauge.awaits_a_late_answer() {
                gauge.sample_mm().await.ok();
                tokio::time::sleep(Duration::from_millis(args.every_ms.min(LONGEST_PAUSE_MS)))
                    .await;
            }
            return print(&args, &config, async || gauge.sample_mm().await).await;
        }
    };
    print(&args, &config, async || gauge.sample_mm().await).await
}

async fn print(
    args: &Args,
    config: &StationConfig,
    mut sample_mm: impl AsyncFnMut() -> Result<i32>,
) -> Result<()> {
    let must_change = match &config.sensor {
        SensorConfig::Modbus(_) => true,
        SensorConfig::Sdi12(it) => it.is_continuous(),
        SensorConfig::Trace { .. } | SensorConfig::Command(_) => false,
    };
    let samples_a_line = if must_change { args.every_ms.div_ceil(LONGEST_PAUSE_MS) } else { 1 };
    let (station, every) = (&config.name, Duration::from_millis(args.every_ms));
    let (mut ticks, mut between) =
        (interval(every), interval(every.div_f64(samples_a_line as f64)));
    between.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    if args.csv {
        say("time_ms,station,raw_mm")?;
    }
    loop {
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => break between.reset(),
                _ = between.tick(), if samples_a_line > 1 => drop(sample_mm().await),
            }
        }
        match sample_mm().await {
            Ok(mm) if args.csv => say(format_args!("{},{station},{mm}", now_ms()))?,
            Ok(mm) => say(format_args!("{mm} mm"))?,
            Err(error) if args.csv => note(format_args!("no report: {error:#}")),
            Err(error) => say(format_args!("no report: {error:#}"))?,
        }
    }
}
