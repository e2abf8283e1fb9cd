//! An invented reach that falls 100 mm from gauge to gauge, and down which recorded floods run.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const LLANO: &str = include_str!("../floods/llano-2018.csv");
pub const COMFORT: &str = include_str!("../floods/guadalupe-comfort-2025.csv");
pub const ONION_CREEK: &str = include_str!("../floods/onion-creek-2013.csv");

/// The depth at the head of the reach, by the second.
pub struct Flood(Vec<(f64, f64)>);

impl Flood {
    pub fn new(record: &str) -> Self {
        let rows = record.lines().skip(1).map(|it| it.split_once(',').unwrap());
        Self(rows.map(|(second, mm)| (second.parse().unwrap(), mm.parse().unwrap())).collect())
    }

    pub fn seconds(&self) -> u64 {
        self.0.last().unwrap().0 as u64
    }

    fn at(&self, second: f64) -> f64 {
        let next = self.0.partition_point(|it| it.0 <= second).clamp(1, self.0.len() - 1);
        let ((from_s, from_mm), (to_s, to_mm)) = (self.0[next - 1], self.0[next]);
        from_mm + (to_mm - from_mm) * (second - from_s) / (to_s - from_s)
    }

    /// A wave takes 10 s from gauge to gauge in a metre of water, and speeds up by Manning's law.
    pub fn depth_mm(&self, place: usize, second: u64) -> f64 {
        let lag_s = |mm: f64| 10.0 * place as f64 * (1000.0 / mm.max(1000.0)).powf(2.0 / 3.0);
        (0..4).fold(self.at(second as f64), |mm, _| self.at(second as f64 - lag_s(mm)))
    }
}

/// The channel at one gauge. It is up to 15% wider or narrower than the next, and changes again
/// where the river leaves its banks.
pub struct Section {
    place: usize,
    gain: f64,
    power: f64,
    bank_mm: f64,
    flood_plain_gain: f64,
    dice: StdRng,
}

impl Section {
    pub fn new(place: usize) -> Self {
        let mut dice = StdRng::seed_from_u64(place as u64);
        Self {
            place,
            gain: dice.gen_range(0.85..1.15),
            power: dice.gen_range(0.95..1.05),
            bank_mm: dice.gen_range(2500.0..6000.0),
            flood_plain_gain: dice.gen_range(0.7..1.0),
            dice,
        }
    }

    pub fn name(&self) -> String {
        format!("r01-s{:02}", self.place + 1)
    }

    pub fn true_stage_mm(&self, depth_mm: f64) -> i32 {
        let spread_mm = (depth_mm - self.bank_mm).max(0.0) * (1.0 - self.flood_plain_gain);
        let own_mm = 1000.0 * self.gain * ((depth_mm - spread_mm) / 1000.0).powf(self.power);
        9000 - 100 * self.place as i32 + own_mm as i32
    }

    /// What its gauge shows, with 10 mm of noise.
    pub fn stage_mm(&mut self, flood: &Flood, second: u64) -> i32 {
        self.true_stage_mm(flood.depth_mm(self.place, second)) + self.dice.gen_range(-10..=10)
    }
}
