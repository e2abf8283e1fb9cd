//! Compares rules for the wait for reports (A2, A3), over more epochs than the simulator can run.
//!
//! The radios are the product's own model. There are 16 honest stations on `field` links, and 14 liars who
//! give no share. The witnesses act as one, nothing is lost, and the coordinators know who spoils. So an
//! epoch is signed once every honest radio has answered the proposal, which no way of signing can improve on.
//! Times count from the tick.

use basin_links::{Profile, Radio};

const HONEST: usize = 16;
const LIARS: f64 = 14.0;
const PERIOD_MS: u64 = 5000;
const DELTA_MS: u64 = 150;
const LAST_CALL_MS: u64 = 1875;
const WAIT_MS: f64 = (LAST_CALL_MS - DELTA_MS) as f64;
/// From the end of the wait until the permit leaves.
const AGREEING_MS: u64 = 35;
/// The ends of the wait at which liars may aim.
const AIMS_MS: [u64; 5] = [1275, 1425, 1575, 1725, LAST_CALL_MS];
const OVERTIMES_MS: [u64; 5] = [2375, 2675, 3075, 3525, 3950];

struct Radios([Radio; HONEST]);

impl Radios {
    fn new(stalls: u32) -> Self {
        let setting = Profile::Field.station().with_stalls_times(stalls);
        Self(std::array::from_fn(|it| Radio::new(setting, it as u64)))
    }

    /// When a message of this time has crossed the station's link.
    fn cross(&self, (epoch, station): (u64, usize), sent_ms: u64) -> u64 {
        let tick_ms = (epoch + 1) * PERIOD_MS;
        self.0[station].earliest_us((tick_ms + sent_ms) * 1000) / 1000 + 7 - tick_ms
    }

    /// For each end of the wait, the share of epochs that are late with a unanimous permit, and without one.
    fn risks<const N: usize>(&self, epochs: u64, ends_ms: [u64; N]) -> [[f64; 2]; N] {
        let mut risks = [[0.0; 2]; N];
        // No stall lasts over 2 s, so a radio that misses the deadline stalls over one of these moments.
        let stalls = |radio| [3200, 4800].iter().any(|ms| self.cross(radio, *ms) > ms + DELTA_MS);
        for epoch in 0..epochs {
            let stalled =
                Vec::from_iter((0..HONEST).map(|it| (epoch, it)).filter(|it| stalls(*it)));
            for (risks, end_ms) in risks.iter_mut().zip(ends_ms) {
                for (risk, echo_ms) in risks.iter_mut().zip([0, DELTA_MS]) {
                    let called_ms = |radio| self.cross(radio, end_ms + AGREEING_MS) + echo_ms;
                    let is_late =
                        |radio: &_| self.cross(*radio, called_ms(*radio)) + 15 >= PERIOD_MS;
                    *risk += f64::from(u8::from(stalled.iter().any(is_late))) / epochs as f64;
                }
            }
        }
        risks
    }
}

/// A station can save the price of six whole waits.
#[derive(Clone, Copy, Debug)]
struct Tariff {
    /// The price is the share of the whole wait, to this power.
    power: f64,
    epochs_to_earn: f64,
}

impl Tariff {
    const SAVED: f64 = 6.0;
    const FINE_EPOCHS: f64 = 4.0;

    fn price(self, waited_ms: f64) -> f64 {
        (waited_ms / WAIT_MS).powf(self.power)
    }

    fn limit_ms(self, balance: f64) -> f64 {
        balance.clamp(0.0, 1.0).powf(self.power.recip()) * WAIT_MS
    }

    /// In how many epochs two reports or more are missing as the wait ends, and in how many three. Beside 14
    /// lies, two make a tie and three lose. Liars keep the witness waiting, so every late station pays in full.
    fn missing(self, arrivals_ms: &[[u16; HONEST]]) -> [u64; 2] {
        let (mut counts, mut balances) = ([0; 2], [Self::SAVED; HONEST]);
        let (earned, fine) = (self.epochs_to_earn.recip(), Self::FINE_EPOCHS / self.epochs_to_earn);
        for arrivals_ms in arrivals_ms {
            let late_ms = arrivals_ms.map(|it| f64::from(it.saturating_sub(DELTA_MS as u16)));
            let late = || (0..HONEST).filter(|it| late_ms[*it] > 0.0);
            let awaited_ms = |it: usize| late_ms[it].min(self.limit_ms(balances[it]));
            let waited_ms = late().map(awaited_ms).fold(0.0, f64::max);
            let missing = late().filter(|it| late_ms[*it] > waited_ms).count();
            counts = [counts[0] + u64::from(missing >= 2), counts[1] + u64::from(missing >= 3)];
            for it in late() {
                let price = self.price(late_ms[it].min(waited_ms));
                let fined = if price >= balances[it] { fine } else { 0.0 };
                balances[it] = (balances[it] - price - fined).max(-fine);
            }
            balances = balances.map(|it| (it + earned).min(Self::SAVED));
        }
        counts
    }

    /// Late epochs in 100,000, if the liars take turns to spend all they earn on their best aim.
    fn late(self, risks: [f64; AIMS_MS.len()]) -> f64 {
        let waits = |ms| LIARS / self.epochs_to_earn / self.price((ms - DELTA_MS) as f64);
        let late = AIMS_MS.into_iter().zip(risks).map(|(ms, risk)| waits(ms).min(1.0) * risk);
        100_000.0 * late.fold(0.0, f64::max)
    }

    /// The longest wait that liars can force in half of the epochs.
    fn median_ms(self) -> f64 {
        DELTA_MS as f64 + self.limit_ms(2.0 * LIARS / self.epochs_to_earn)
    }
}

fn main() {
    const EPOCHS: u64 = 2_000_000;
    let radios = Radios::new(1);
    let (risks, floors) = (radios.risks(EPOCHS, AIMS_MS), radios.risks(EPOCHS / 10, OVERTIMES_MS));
    println!("Late epochs in 100, [with, without] a unanimous permit:");
    for (ms, risks) in AIMS_MS.into_iter().zip(risks).chain(OVERTIMES_MS.into_iter().zip(floors)) {
        println!("  after a wait until {ms} ms: {:.4?}", risks.map(|it| 100.0 * it));
    }
    let arrivals_ms = [1, 3, 7, 10].map(Radios::new).map(|radios| {
        let reports = |epoch| std::array::from_fn(|it| radios.cross((epoch, it), 0) as u16);
        Vec::from_iter((0..EPOCHS).map(reports))
    });
    println!(
        "Epochs of {EPOCHS} with [two, three] reports missing, at 1, 3, 7 and 10 times the stalls."
    );
    println!("Then late epochs in 100,000, and the longest median wait:");
    // The first is a free wait, and (4, 64) is the product's.
    let tariffs = [(2, 1), (2, 38), (2, 76), (4, 64), (4, 76), (8, 114)];
    for (power, epochs) in tariffs {
        let tariff = Tariff { power: power.into(), epochs_to_earn: epochs.into() };
        let missing = arrivals_ms.each_ref().map(|it| tariff.missing(it));
        let late = [0, 1].map(|permit| tariff.late(risks.map(|it| it[permit])));
        println!("  {tariff:?}: {missing:?}, {late:.1?}, {:.0} ms", tariff.median_ms());
    }
}
