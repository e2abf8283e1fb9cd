//! An instrument that takes seconds to measure, which is too slow to be asked at the tick.
//!
//! A thread measures over and over, and each tick takes the last result if that is fresh. A failure
//! replaces the level before it.

use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use super::life::Life;
use super::{Confinement, MAX_AHEAD_MS, Reply, Sensor, TOO_OLD, command, sdi12};
use crate::StationConfig;
use crate::clock::now_ms;
use crate::config::sensor::{CommandConfig, Sdi12Config};

#[derive(Clone, Copy)]
pub(super) struct Measurement {
    pub level_mm: i32,
    pub time_ms: i64,
}

impl Measurement {
    fn fresh_mm(self, max_age_s: u32) -> Result<i32> {
        let age_ms = now_ms().cast_signed().saturating_sub(self.time_ms);
        ensure!(age_ms <= 1000 * i64::from(max_age_s), TOO_OLD);
        ensure!(age_ms >= -MAX_AHEAD_MS, "the measurement is dated in the future");
        Ok(self.level_mm)
    }
}

pub enum SlowGauge {
    /// With its port, once that is open.
    Sdi12(Sdi12Config, Option<sdi12::Port>, Box<Life<Vec<f64>>>),
    Command(CommandConfig, Option<Confinement>),
}

impl SlowGauge {
    pub fn sdi12(config: Sdi12Config, memory: Option<&Path>) -> Self {
        let life = Life::without_counter(config.max_age_s, memory);
        Self::Sdi12(config, None, life.into())
    }

    pub fn command(config: CommandConfig, station: &StationConfig) -> Result<Self> {
        let confinement = Confinement::of(station, &config)?;
        Ok(Self::Command(config, confinement))
    }

    /// Measures once. Needs a Tokio runtime.
    pub async fn sample_mm(&mut self) -> Result<i32> {
        let (_, max_age_s) = self.pace();
        self.measure().await?.fresh_mm(max_age_s)
    }

    async fn measure(&mut self) -> Result<Measurement> {
        match self {
            Self::Sdi12(config, port, life) => sdi12::measure(config, port, life).await,
            Self::Command(config, confinement) => {
                command::measure(config, confinement.as_ref()).await
            }
        }
    }

    fn pace(&self) -> (Duration, u32) {
        let (Self::Sdi12(Sdi12Config { every_ms, max_age_s, .. }, ..)
        | Self::Command(CommandConfig { every_ms, max_age_s, .. }, _)) = *self;
        (Duration::from_millis(every_ms.into()), max_age_s)
    }
}

pub(super) struct Polled {
    last: watch::Receiver<Result<Measurement, String>>,
    max_age_s: u32,
}

impl Polled {
    pub fn spawn(mut gauge: SlowGauge) -> Result<Self> {
        let runtime = basin_server::local_runtime()?;
        let (results, last) = watch::channel(Err("waiting for the first measurement".into()));
        let (every, max_age_s) = gauge.pace();
        let poll = async move {
            let mut turns = interval(every);
            turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
            while !results.is_closed() {
                turns.tick().await;
                results.send(gauge.measure().await.map_err(|it| format!("{it:#}"))).ok();
            }
        };
        thread::Builder::new().name("gauge".into()).spawn(move || runtime.block_on(poll))?;
        Ok(Self { last, max_age_s })
    }

    fn level_mm(&self) -> Result<i32> {
        self.last.borrow().clone().map_err(|cause| anyhow!(cause))?.fresh_mm(self.max_age_s)
    }
}

impl Sensor for Polled {
    fn fault(&self) -> Option<String> {
        self.level_mm().err().map(|cause| cause.to_string())
    }

    fn sample(&mut self, _tick_ms: u64, reply: Reply) {
        match self.level_mm() {
            Ok(level_mm) => reply.send(level_mm),
            Err(cause) => tracing::warn!(epoch = reply.epoch, "no report: {cause}"),
        }
    }
}
