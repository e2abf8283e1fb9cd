//! `basin gauge`: for whoever wires a gauge to a station.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use basin_node::{ModbusGauge, SensorConfig, StationConfig};
use tokio::time::{MissedTickBehavior, interval};

use crate::system::say;

#[derive(clap::Args)]
pub struct Args {
    /// The station's configuration
    config: PathBuf,
    /// The time from one sample to the next
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    every_ms: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let SensorConfig::Modbus(config) = StationConfig::load(&args.config)?.sensor else {
        bail!("the sensor in {} is not a Modbus gauge", args.config.display());
    };
    let mut gauge = ModbusGauge::new(config);
    let mut ticks = interval(Duration::from_millis(args.every_ms));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    if gauge.awaits_a_late_answer() {
        ticks.tick().await;
        gauge.sample_mm().await.ok();
    }
    loop {
        ticks.tick().await;
        match gauge.sample_mm().await {
            Ok(level_mm) => say(format_args!("{level_mm} mm"))?,
            Err(error) => say(format_args!("no report: {error:#}"))?,
        }
    }
}
