//! Where a station's levels come from.

mod byte_order;
mod command;
mod confinement;
mod life;
mod logger;
mod modbus;
mod polled;
mod replay;
mod rtu_line;
mod sdi12;
mod trace;

use anyhow::Result;
use basin_reading::Epoch;

use crate::mail::Post;
use crate::{SensorConfig, StationConfig};
pub use byte_order::ByteOrder;
pub use confinement::Confinement;
pub use modbus::ModbusGauge;
use polled::Polled;
pub use polled::SlowGauge;
pub use replay::TraceFile;
pub use trace::Trace;

const UNREACHABLE: &str = "cannot reach the gauge";
const NO_ANSWER: &str = "the gauge did not answer in time";
const TOO_OLD: &str = "the measurement is older than `max_age_s`";
/// How far a logger's clock may be ahead. Any more, and its last row would pass for fresh long
/// after it had stopped.
const MAX_AHEAD_MS: i64 = 5000;

pub(crate) trait Sensor: Send {
    /// Reads the gauge for the tick at `tick_ms`. This runs on the protocol's thread, so a sensor
    /// that must wait answers later, from another. One that has no fresh level drops `reply`.
    fn sample(&mut self, tick_ms: u64, reply: Reply);

    /// Why the last sample gave no level, if it gave none. The operator is shown it.
    fn fault(&self) -> Option<String>;
}

pub(crate) struct Sample {
    pub epoch: Epoch,
    pub level_mm: i32,
}

/// The way back to the station for one epoch's level.
pub(crate) struct Reply {
    pub epoch: Epoch,
    /// How long the station chose to wait before it asked.
    pub held_ms: u64,
    pub post: Post<Sample>,
}

impl Reply {
    pub fn send(self, level_mm: i32) {
        self.post.send(Sample { epoch: self.epoch, level_mm });
    }
}

pub(crate) fn open(config: &StationConfig) -> Result<Box<dyn Sensor>> {
    // These lie beside the identity, so that an emptied data directory revives no gauge.
    let sign_of_life = config.identity.with_extension("sign-of-life");
    let memory = Some(&*sign_of_life);
    if !matches!(config.sensor, SensorConfig::Modbus(_)) {
        ByteOrder::note_no_check(&config.identity);
    }
    match &config.sensor {
        SensorConfig::Trace { .. } => {
            let file = TraceFile::of(config)?;
            Ok(Box::new(replay::Replay::spawn(
                file.remembering(config.identity.with_extension("grown-trace")),
            )?))
        }
        SensorConfig::Sdi12(it) => {
            Ok(Box::new(Polled::spawn(SlowGauge::sdi12(it.clone(), memory))?))
        }
        SensorConfig::Command(it) => {
            Confinement::warning(it).inspect(|it| tracing::warn!("{it}"));
            Ok(Box::new(Polled::spawn(SlowGauge::command(it.clone(), config)?)?))
        }
        SensorConfig::Modbus(it) => {
            let order = ByteOrder::of(it, config).saving();
            let gauge = ModbusGauge::new(it.clone(), memory).checking(order);
            Ok(Box::new(modbus::Reader::spawn(gauge)?))
        }
    }
}
