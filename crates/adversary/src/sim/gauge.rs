//! What the gauges read.

use std::rc::Rc;

use basin_reading::Epoch;
use rand::{Rng, SeedableRng};

use super::Dice;

/// A sensor: the level at an epoch's tick, or `None` while it is dead.
pub type Gauge = Rc<dyn Fn(Epoch) -> Option<i32>>;

/// A river whose flood waves reach one station after another.
#[derive(Clone, Copy, Debug)]
pub struct River {
    pub base_mm: i32,
    /// Each reading is off by up to this much.
    pub noise_mm: i32,
    pub wave_mm: i32,
    /// From one wave's crest to the next.
    pub wave_epochs: u64,
    /// How much later a wave reaches the last station than the first.
    pub crossing_epochs: u64,
}

impl River {
    pub const CALM: Self =
        Self { base_mm: 3400, noise_mm: 20, wave_mm: 0, wave_epochs: 1, crossing_epochs: 0 };

    /// Steep enough that a stale or shifted reading leaves the honest range.
    pub const FLOOD: Self =
        Self { base_mm: 3400, noise_mm: 20, wave_mm: 3000, wave_epochs: 60, crossing_epochs: 3 };

    /// Rises by 180 mm a minute for 40 minutes, and takes one to cross the reach (at the default period).
    pub const FLASH_FLOOD: Self =
        Self { wave_mm: 7500, wave_epochs: 1000, crossing_epochs: 12, ..Self::CALM };

    /// The true level at the head of the reach.
    pub fn level_mm(&self, epoch: Epoch) -> i32 {
        let into_wave = epoch % self.wave_epochs;
        let rise = 2 * into_wave.min(self.wave_epochs - into_wave);
        self.base_mm + (i64::from(self.wave_mm) * rise as i64 / self.wave_epochs as i64) as i32
    }

    /// The gauge of the station at `place`, of `places` along the reach.
    pub fn gauge(self, seed: u64, place: usize, places: usize) -> Gauge {
        let lag_epochs = self.crossing_epochs * (place % places) as u64 / places as u64;
        Rc::new(move |epoch| {
            let mut dice = Dice::seed_from_u64(seed ^ epoch.rotate_left(32));
            dice.set_stream(place as u64);
            let noise_mm = dice.gen_range(-self.noise_mm..=self.noise_mm);
            Some(self.level_mm(epoch.saturating_sub(lag_epochs)) + noise_mm)
        })
    }
}
