//! Compares rules for the wait for reports (A2, A3), over more epochs than the simulator can run.
//!
//! The radios and the tariff are the product's own code. There are 16 honest stations on `field` links,
//! and 14 liars. The witnesses act as one, nothing is lost, and the coordinators know who spoils. So an
//! epoch is signed once every honest radio has answered the proposal. Times count from the tick.

use basin_links::{Profile, Radio};
use basin_protocol::agreement::tariff::Tariff;

const HONEST: usize = 16;
const LIARS: usize = 14;
const PERIOD_MS: u64 = 5000;
const DELTA_MS: u64 = 150;
const LAST_CALL_MS: u64 = 1875;
const OVERTIME_ENDS_MS: u64 = 3950;
const OVERTIME_MS: u64 = OVERTIME_ENDS_MS - LAST_CALL_MS;
/// From the end of the wait until the permit leaves.
const AGREEING_MS: u64 = 60;
const EPOCHS_AN_HOUR: u64 = 720;
/// The lengths of overtime at which liars may aim, after none.
const AIMS_MS: [u64; 6] = [0, 500, 800, 1200, 1650, OVERTIME_MS];

/// For each epoch of an hour, and each aim, whether the epoch would be late.
type Flood = Vec<[bool; AIMS_MS.len()]>;

struct Radios(Vec<Radio>);

impl Radios {
    fn new(seed: u64, stalls: u32) -> Self {
        let setting = Profile::Field.station().with_stalls_times(stalls);
        Self((0..HONEST as u64).map(|it| Radio::new(setting, seed << 32 | it)).collect())
    }

    /// When each station's message of this time has crossed its link.
    fn cross(&self, epoch: u64, sent_ms: [u64; HONEST]) -> [u64; HONEST] {
        let tick_ms = (epoch + 1) * PERIOD_MS;
        let cross = |it: usize| self.0[it].earliest_us((tick_ms + sent_ms[it]) * 1000) / 1000;
        std::array::from_fn(|it| cross(it) + 7 - tick_ms)
    }

    fn is_late(&self, epoch: u64, waited_ms: u64) -> bool {
        let called_ms = self.cross(epoch, [waited_ms + AGREEING_MS; HONEST]);
        self.cross(epoch, called_ms).iter().any(|ms| ms + 15 >= PERIOD_MS)
    }
}

/// In how many epochs two reports or more are missing as a wait ends, and in how many three. Beside 14
/// lies, two make a tie and three lose. Liars keep the witness waiting, so every late station pays in full.
fn missing(
    tariff: Option<Tariff>,
    (from_ms, to_ms): (u64, u64),
    arrivals_ms: &[[u16; HONEST]],
) -> [u64; 2] {
    let (mut counts, mut spent, whole_ms) = ([0; 2], [0; HONEST], to_ms - from_ms);
    for arrivals_ms in arrivals_ms {
        let late_ms = arrivals_ms.map(|it| u64::from(it).saturating_sub(from_ms));
        let limit_ms = |it: usize| tariff?.limit_ms(spent[it], whole_ms);
        let awaited_ms = |it: usize| late_ms[it].min(limit_ms(it).unwrap_or(whole_ms));
        let waited_ms = (0..HONEST).map(awaited_ms).max().unwrap_or(0);
        let missing = late_ms.iter().filter(|it| **it > waited_ms).count();
        counts = [counts[0] + u64::from(missing >= 2), counts[1] + u64::from(missing >= 3)];
        for ((spent, ms), tariff) in spent.iter_mut().zip(late_ms).zip(tariff.iter().cycle()) {
            let paid_ms = ms.min(waited_ms);
            *spent =
                tariff.earn(if ms > 0 { tariff.charge(*spent, paid_ms, whole_ms) } else { *spent });
        }
    }
    counts
}

#[derive(Clone, Copy, Debug)]
enum Overtime {
    /// The product's rule: a station loses it after three late epochs in an hour.
    Forfeit,
    /// It is free, and ends so long after the last call.
    Short(u64),
}

/// The late epochs in the first minute, ten minutes and hour of these floods. It takes a `group` of liars
/// to force the overtime. They do so whenever they can reach their `aim`, and else force the last call.
fn late(rule: Overtime, group: usize, aim: usize, floods: &[Flood]) -> [u64; 3] {
    let mut counts = [0; 3];
    for flood in floods {
        let mut late_epochs = [0; LIARS];
        for (epoch, would_be_late) in (0..).zip(flood) {
            late_epochs.sort_unstable();
            let limit_ms = match rule {
                Overtime::Forfeit => OVERTIME_MS * u64::from(late_epochs[group - 1] < 3),
                Overtime::Short(ms) => ms,
            };
            let forced = if limit_ms >= AIMS_MS[aim] { aim } else { 0 };
            let is_late = would_be_late[forced];
            late_epochs[..group].iter_mut().for_each(|it| *it += u32::from(is_late && forced > 0));
            for (count, epochs) in counts.iter_mut().zip([12, 120, EPOCHS_AN_HOUR]) {
                *count += u64::from(is_late && epoch < epochs);
            }
        }
    }
    counts
}

fn main() {
    const EPOCHS: u64 = 2_000_000;
    let arrivals_ms = [1, 3].map(|stalls| {
        let radios = Radios::new(0, stalls);
        Vec::from_iter((0..EPOCHS).map(|it| radios.cross(it, [0; HONEST]).map(|ms| ms as u16)))
    });
    let (wait, overtime) = ((DELTA_MS, LAST_CALL_MS), (LAST_CALL_MS, OVERTIME_ENDS_MS));
    println!("Epochs of {EPOCHS} with [two, three] reports missing:");
    for (name, tariff, span) in [
        ("a free wait", None, wait),
        ("the allowance", Some(Tariff::WAIT), wait),
        ("a third of its earnings", Some(Tariff { epochs_to_earn: 115, ..Tariff::WAIT }), wait),
        ("a free overtime", None, overtime),
        ("a free overtime until 2,375 ms", None, (LAST_CALL_MS, 2375)),
    ] {
        let [usual, thrice] = arrivals_ms.each_ref().map(|it| missing(tariff, span, it));
        println!("  {name}: {usual:?}, and with three times the stalls {thrice:?}");
    }
    let flood = |radios: Radios| {
        let would_be_late = |epoch| AIMS_MS.map(|ms| radios.is_late(epoch, LAST_CALL_MS + ms));
        Vec::from_iter((0..EPOCHS_AN_HOUR).map(would_be_late))
    };
    let floods = Vec::from_iter((1..=200).map(|seed| flood(Radios::new(seed, 1))));
    for (aim, ms) in AIMS_MS.iter().enumerate() {
        let late = floods.iter().flatten().filter(|it| it[aim]).count() as f64;
        let percent = 100.0 * late / (floods.len() as u64 * EPOCHS_AN_HOUR) as f64;
        println!("After a wait until {} ms, {percent:.2}% are late", LAST_CALL_MS + ms);
    }
    println!("Late epochs in a flood's first [12, 120, 720], at the liars' best aim for each:");
    let rules = [Overtime::Forfeit, Overtime::Short(500)];
    for (rule, group) in rules.into_iter().flat_map(|it| [(it, 7), (it, 1)]) {
        let aims = Vec::from_iter((1..AIMS_MS.len()).map(|aim| late(rule, group, aim, &floods)));
        let worst = |at: usize| aims.iter().map(|it| it[at]).max().unwrap_or(0) as f64;
        println!(
            "  {rule:?}, groups of {group}: {:.2?}",
            [0, 1, 2].map(|it| worst(it) / floods.len() as f64)
        );
    }
}
