//! What the wait for reports (A2, A3) costs and gains, over more epochs than the simulator can run.
//!
//! The radios are the product's own model. There are 16 honest stations on `field` links, and 14 liars who
//! give no share. The witnesses act as one, nothing is lost, and the coordinators know who spoils. So an
//! epoch is signed once every honest radio has answered the proposal, which no way of signing can improve on.
//! Times count from the tick.

use basin_links::{Profile, Radio};

const HONEST: usize = 16;
const PERIOD_MS: u64 = 5000;
const DELTA_MS: u64 = 150;
const LAST_CALL_MS: u64 = 1875;
/// From the end of the wait until the permit leaves.
const AGREEING_MS: u64 = 35;
const WAITS_MS: [u64; 5] = [1275, 1425, 1575, 1725, LAST_CALL_MS];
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

    /// In how many epochs two reports or more are missing at the last call, and in how many three. Beside 14
    /// lies, two make a tie and three lose.
    fn missing(&self, epochs: u64) -> [usize; 2] {
        let late =
            |epoch| (0..HONEST).filter(|it| self.cross((epoch, *it), 0) > LAST_CALL_MS).count();
        let late = Vec::from_iter((0..epochs).map(late));
        [2, 3].map(|least| late.iter().filter(|it| **it >= least).count())
    }
}

fn main() {
    const EPOCHS: u64 = 2_000_000;
    let radios = Radios::new(1);
    let (risks, floors) = (radios.risks(EPOCHS, WAITS_MS), radios.risks(EPOCHS / 10, OVERTIMES_MS));
    println!("Late epochs in 100, [with, without] a unanimous permit:");
    for (ms, risks) in WAITS_MS.into_iter().zip(risks).chain(OVERTIMES_MS.into_iter().zip(floors)) {
        println!("  after a wait until {ms} ms: {:.4?}", risks.map(|it| 100.0 * it));
    }
    println!("Epochs of {EPOCHS} with [two, three] reports missing at the last call:");
    for stalls in [1, 3, 7, 10] {
        println!("  at {stalls} times the stalls: {:?}", Radios::new(stalls).missing(EPOCHS));
    }
}
