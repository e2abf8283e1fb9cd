//! What radios and wires are like.

use clap::ValueEnum;

use crate::{MILLION, US_PER_MS};

/// A server has 1 Gbit/s in all of them. Unless it says otherwise, a station has 5 Mbit/s and loses
/// 1% of its packets each way, and servers are 20 ms apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Profile {
    /// 16 to 30 ms to a server and back, and a tenth of the loss.
    Wired,
    /// Every round trip takes 80 to 120 ms, between servers too.
    Cellular,
    /// 4G as measured: 66 ms to a server and back at the median, and stalls of up to 2 s.
    Field,
    /// 100 to 300 ms to a server and back, at 100 kbit/s.
    LteM,
    /// Geostationary: 600 to 700 ms to a server and back, at 1 Mbit/s.
    Satellite,
}

impl Profile {
    pub const fn station(self) -> Setting {
        let usual = Setting { loss_ppm: 10_000, kbit_s: 5000, ..self.server() };
        let steady = Setting { steady_ms: Some(100), ..usual };
        match self {
            Self::Wired => {
                Setting { delay: Quantiles(&[(0, 3), (MILLION, 10)]), loss_ppm: 1000, ..steady }
            }
            Self::Cellular => usual,
            Self::Field => Setting { delay: FIELD_DELAY, stalls: Some(FIELD_STALLS), ..steady },
            Self::LteM => {
                Setting { delay: Quantiles(&[(0, 40), (MILLION, 140)]), kbit_s: 100, ..steady }
            }
            Self::Satellite => {
                Setting { delay: Quantiles(&[(0, 295), (MILLION, 345)]), kbit_s: 1000, ..steady }
            }
        }
    }

    pub const fn server(self) -> Setting {
        // A round trip has four crossings.
        let delay = match self {
            Self::Cellular => Quantiles(&[(0, 20), (MILLION, 30)]),
            _ => Quantiles(&[(0, 5), (MILLION, 5)]),
        };
        Setting {
            delay,
            steady_ms: None,
            stalls: None,
            loss_ppm: 0,
            burst_loss_percent: 0,
            kbit_s: 1_000_000,
        }
    }
}

/// With the stalls and a server's wire, these are fitted to round trips of 66 ms at the median,
/// 125 at p90, 414 at p99 and 1,700 at p99.9.
const FIELD_DELAY: Quantiles =
    Quantiles(&[(0, 12), (500_000, 24), (900_000, 60), (980_000, 95), (MILLION, 150)]);
const FIELD_STALLS: Spells = Spells {
    starts_ppm_per_s: 10_000,
    length: Quantiles(&[(0, 100), (500_000, 1550), (MILLION, 2000)]),
};

/// When a radio loses more than usual: a twelfth of the time. So among 16 radios most epochs meet one.
pub const BURSTS: Spells =
    Spells { starts_ppm_per_s: 50_000, length: Quantiles(&[(0, 500), (MILLION, 3000)]) };

/// One node's radio or wire, the same in both directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Setting {
    /// One way, between the node and the core.
    pub delay: Quantiles,
    /// How long a delay holds before the next is drawn. Such a radio keeps its packets in order.
    /// With `None` each packet draws its own delay, and may overtake others.
    pub steady_ms: Option<u64>,
    /// Times in which it holds all its packets, in both directions.
    pub stalls: Option<Spells>,
    pub loss_ppm: u32,
    /// What it loses in its [`BURSTS`], if that is more.
    pub burst_loss_percent: u32,
    pub kbit_s: u64,
}

impl Setting {
    /// The same radio, with stalls that begin so many times as often.
    #[must_use]
    pub fn with_stalls_times(self, factor: u32) -> Self {
        let starts_ppm_per_s = |it: Spells| it.starts_ppm_per_s.saturating_mul(factor).min(MILLION);
        let stalls = self.stalls.map(|it| Spells { starts_ppm_per_s: starts_ppm_per_s(it), ..it });
        Self { stalls, ..self }
    }
}

/// Stretches of time that come at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spells {
    /// The chance that one begins in any second.
    pub starts_ppm_per_s: u32,
    pub length: Quantiles,
}

/// A distribution of times: rising ranks from 0 to a million, each with its milliseconds.
/// It is even between neighbours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quantiles(pub &'static [(u32, u64)]);

impl Quantiles {
    pub fn at_us(self, rank_ppm: u32) -> u64 {
        let above = self.0.iter().position(|&(rank, _)| rank >= rank_ppm);
        let above = above.expect("the ranks end at a million").max(1);
        let ((low, low_ms), (high, high_ms)) = (self.0[above - 1], self.0[above]);
        let rise_us = (high_ms - low_ms) * US_PER_MS;
        low_ms * US_PER_MS + rise_us * u64::from(rank_ppm - low) / u64::from(high - low)
    }

    pub fn longest_us(self) -> u64 {
        self.at_us(MILLION)
    }

    pub(crate) fn draw_us(self, dice: &mut impl rand::Rng) -> u64 {
        self.at_us(dice.gen_range(0..=MILLION))
    }
}
