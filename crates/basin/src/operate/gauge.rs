//! `basin gauge`: for whoever wires a gauge to a station.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use basin_node::{ModbusGauge, SensorConfig, SlowGauge, StationConfig, TraceFile};
use tokio::time::{MissedTickBehavior, interval};

use crate::shared::byte_order;
use crate::shared::system::{note, now_ms, say};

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
        let SensorConfig::Modbus(gauge) = config.sensor else { bail!(byte_order::ONLY_MODBUS) };
        let registers = ModbusGauge::new(gauge.clone(), None).registers().await?;
        let stage_mm = byte_order::check(&gauge, &registers, args.staff_mm)?;
        return say(format_args!("{stage_mm} mm, which agrees with the staff gauge"));
    }
    let mut gauge = match config.sensor {
        SensorConfig::Trace { path, trace_start_ms, max_age_s } => {
            let mut file = TraceFile::open(&path, trace_start_ms, max_age_s)?;
            return print(&args, &config.name, async || file.sample_mm(now_ms())).await;
        }
        SensorConfig::Sdi12(it) => SlowGauge::sdi12(it, None),
        SensorConfig::Command(it) => SlowGauge::Command(it),
        SensorConfig::Modbus(it) => {
            let mut gauge = ModbusGauge::new(it, None);
            if gauge.awaits_a_late_answer() {
                gauge.sample_mm().await.ok();
                tokio::time::sleep(Duration::from_millis(args.every_ms)).await;
            }
            return print(&args, &config.name, async || gauge.sample_mm().await).await;
        }
    };
    print(&args, &config.name, async || gauge.sample_mm().await).await
}

async fn print(
    args: &Args,
    station: &str,
    mut sample_mm: impl AsyncFnMut() -> Result<i32>,
) -> Result<()> {
    let mut ticks = interval(Duration::from_millis(args.every_ms));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    if args.csv {
        say("time_ms,station,raw_mm")?;
    }
    loop {
        ticks.tick().await;
        match sample_mm().await {
            Ok(mm) if args.csv => say(format_args!("{},{station},{mm}", now_ms()))?,
            Ok(mm) => say(format_args!("{mm} mm"))?,
            Err(error) if args.csv => note(format_args!("no report: {error:#}")),
            Err(error) => say(format_args!("no report: {error:#}"))?,
        }
    }
}
