//! How rows that add and drop stations become one step, and what the operator is told of it (O15).

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use basin_cluster::Timing;
use basin_protocol::orders::{Conditions, List, Step};
use basin_protocol::roster::{Change, Gauge, Resize};
use basin_reading::{MAX_STATIONS, Member, NodeKey, Quorum, Roster, Voucher};

use super::calibrations;
use super::register::Register;
use super::request::Request;
use super::words::names;

#[derive(clap::Args)]
pub struct Lowering {
    // Gains a smaller reach. Off, since the key stays as weak as its smallest sharing. Turn it on to
    // drop seats for good. No gain was measured (journal/keys/resizing.md).
    /// Let the list leave a reach with fewer stations. Fewer may then lie, and fewer shares are the key
    #[arg(long)]
    lower_threshold: bool,
}

impl Lowering {
    pub fn allow(&self, requests: &mut [Request]) {
        requests.iter_mut().for_each(|it| it.may_lower_threshold = self.lower_threshold);
    }
}

/// One reach's rows that add or drop a station, as far as they are still to be done.
#[derive(Default)]
pub struct Rows {
    resize: Resize,
    guarded: BTreeSet<NodeKey>,
    first: Option<Request>,
}

impl Rows {
    pub fn add(&mut self, request: &Request, station: Member) -> Result<()> {
        let is_new = self.joining().all(|it| it.name != station.name);
        ensure!(is_new, "an earlier row adds {} already", station.name);
        self.resize.joining.push((station, Gauge::default()));
        self.first.get_or_insert_with(|| request.clone());
        Ok(())
    }

    pub fn drop(&mut self, request: &Request, station: &Member) -> Result<()> {
        let is_new = self.resize.leaving.insert(station.key);
        ensure!(is_new, "an earlier row drops {} already", station.name);
        self.guarded.extend(request.is_guarded.then_some(station.key));
        self.first.get_or_insert_with(|| request.clone());
        Ok(())
    }

    pub fn joining(&self) -> impl Iterator<Item = &Member> {
        self.resize.joining.iter().map(|(it, _)| it)
    }

    /// The step, with the line of its first row. It takes the place of any unfinished resize, so it starts
    /// from this roster's size.
    pub fn step(self, roster: &Roster) -> Result<Option<(Option<usize>, Step)>> {
        let (Some(first), mut resize, before) = (self.first, self.resize, roster.quorum()) else {
            return Ok(None);
        };
        resize.stations =
            (before.stations() + resize.joining.len()).saturating_sub(resize.leaving.len());
        let after = Quorum::of(resize.stations);
        // The list's own check has the better words for a size that no flag allows.
        let is_possible = after.stations() >= basin_protocol::roster::MIN_STATIONS;
        ensure!(
            after.stations() >= before.stations() || first.may_lower_threshold || !is_possible,
            "the list shrinks {} from {} stations to {}: {}. The key stays as weak as its smallest \
             sharing. To accept that, give --lower-threshold. For a passing loss, `vacate` the seats instead. \
             If a swap was meant, its `in` is missing",
            roster.reach,
            before.stations(),
            after.stations(),
            thresholds(before, after)
        );
        // Leavers that are destroyed before the new sharing take their shares along, unless their seats come back (K9).
        let seats = before.stations() + resize.joining.len();
        ensure!(
            seats <= MAX_STATIONS || after.stations() > MAX_STATIONS,
            "the old stations of {} and its newcomers number {seats}, and a roster has {MAX_STATIONS} seats. If \
             the dropped stations were lost before the new sharing, they could not all be rebuilt, and the key \
             would be lost. Swap stations instead, or drop and add them in separate lists",
            roster.reach
        );
        let conditions = Conditions { excused: self.guarded, ..Conditions::default() };
        Ok(Some((first.line, Step { change: Change::Resize(resize.into()), conditions })))
    }
}

fn thresholds(before: Quorum, after: Quorum) -> String {
    format!(
        "{} shares sign in place of {}, and {} stations may lie or be out in place of {}",
        after.honest_alone(),
        before.honest_alone(),
        after.max_faulty(),
        before.max_faulty()
    )
}

/// As a verb phrase.
pub fn summary(Resize { leaving, joining, stations }: &Resize) -> String {
    let parts = [("adding", joining.len()), ("dropping", leaving.len())].into_iter();
    let parts = parts.filter(|it| it.1 > 0).map(|(verb, count)| format!("{verb} {count}"));
    format!("resize to {stations} stations, by {}", Vec::from_iter(parts).join(" and "))
}

/// What the signer must know, beside the newcomers' keys.
pub fn particulars(register: &Register, list: &List, resize: &Resize) -> Vec<String> {
    let (before, after) = (register.newest().quorum(), Quorum::of(resize.stations));
    let mut lines = Vec::new();
    for (station, gauge) in &resize.joining {
        lines.extend(calibrations::particulars(&gauge.of(station.key), |_| station.name.clone()));
    }
    if !resize.leaving.is_empty() {
        lines.push(format!("it drops {}", names(register, list, &resize.leaving)));
    }
    lines.push(thresholds(before, after));
    lines.push(format!(
        "YOU VOUCH that at most {} of the new {} lie, from the moment that this is enacted",
        after.max_faulty(),
        after.stations()
    ));
    lines.push(format!(
        "and at most {} of the old {}, until their shares are erased and {} s have passed. Any {} old shares are the key for ever",
        before.max_faulty(),
        before.stations(),
        Voucher::LAPSE_MS / 1000,
        before.honest_alone()
    ));
    lines
}

/// Each further liar can spoil one more attempt to sign.
pub fn warn_of_the_period(before: &Roster, after: &Roster) -> Option<String> {
    let timing = Timing { witnesses: after.witness_quorum(), delta_ms: after.settings.delta_ms };
    let (safe_ms, period_ms) = (timing.safe_period_ms(after.quorum()), after.schedule.period_ms);
    (after.stations.len() > before.stations.len() && safe_ms > period_ms).then(|| {
        format!(
            "among {} stations, liars can make an epoch late in {}. That size needs a period of \
             {safe_ms} ms or a shorter delta_ms, and the period is {period_ms} ms",
            after.stations.len(),
            after.reach
        )
    })
}
