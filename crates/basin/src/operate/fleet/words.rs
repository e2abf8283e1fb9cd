//! The sentences and figures that the terminal and the page share.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use basin_archive::DiskSpace;
use basin_protocol::health::{Cause, State, Text, Vitals};
use basin_protocol::report::NEWEST_REPORTED;
use basin_reading::warning::{Warning, harmless};

use super::ask::Absence;
use super::view::{ReachView, SpreadView, StationView};
use crate::shared::show;

pub const BLANK: &str = "-";
/// The stations of a parked reach notice a witness's restart within a third of this.
const STATIONS_NOTICE_S: u32 = 60;

/// A station's own words are always quoted, after "it says".
pub fn why(cause: Option<Cause>, says: Option<&Vitals>) -> String {
    let Some(cause) = cause else { return "no witness has told of it yet".into() };
    let quoting = |finding: &str, words: Option<String>| match words {
        Some(words) => format!("{finding}; it says \"{words}\""),
        None => finding.to_owned(),
    };
    let warning = says.and_then(|it| Some(it.warnings().next()?.to_string()));
    let gauge_fault = says.and_then(|it| Some(it.gauge_fault.as_ref()?.to_string()));
    match cause {
        Cause::Reporting => "reports on time".into(),
        Cause::Flagged(score) => {
            format!("by the scorecard, it {}", show::fault_of(score).unwrap_or_default())
        }
        Cause::GivesNoShares => {
            "it reports, but gives no signature shares: restart it, or swap it".into()
        }
        Cause::BadShare => "it has given a false signature share: it may be hacked".into(),
        Cause::NoKey => "the reach has not made its key yet".into(),
        Cause::Unconfirmed => "has not confirmed a share of the newest sharing".into(),
        Cause::LostShare => "it says that it holds no share of the key".into(),
        Cause::Slow { delay_ms } => format!("its reports come about {delay_ms} ms after the tick"),
        Cause::Unsteady => quoting("its reports keep stopping and starting", gauge_fault),
        Cause::Unusable => quoting("its reports miss their epochs, or are badly signed", warning),
        Cause::Unreported => quoting(
            "is connected but not reporting: it has just started, or check its clock",
            warning,
        ),
        Cause::GaugeFault => quoting("is connected but has no level", gauge_fault),
        Cause::Uncalibrated => "it has no calibration table".into(),
        Cause::Unheard => "the witnesses do not hear it: check its power and its link".into(),
        Cause::Vacant => "the seat is vacant, until a swap fills it".into(),
    }
}

pub fn absence(absence: &Absence) -> String {
    match absence {
        Absence::Silent(error) => format!("does not answer: \"{}\"", Text::<120>::new(error)),
        Absence::NotServed => "answers, but does not serve the reach".into(),
        Absence::Starting => {
            "gives no report: it has just started, or `basin status` says why".into()
        }
        Absence::Unreadable => {
            "gave a report that this program cannot read: if it speaks another wire \
                                format, use that format's program in /usr/lib/basin"
                .into()
        }
        Absence::Parked(means) => format!("has parked the reach, for lack of {means}"),
        Absence::Unsigned => "gave a report that it has not signed under this charter".into(),
        Absence::Stale { off_ms } => format!(
            "gave a report dated {} from this machine's time: it is stuck, or a clock is wrong",
            show::duration(*off_ms)
        ),
    }
}

/// `is_confirmed` says that enough witnesses have answered to outvote the liars among them.
pub fn notes(view: &ReachView, has_key: bool, is_confirmed: bool) -> Vec<String> {
    let mut notes = Vec::new();
    let is_blocked = !view.signing && view.spread.as_ref().is_some_and(|it| it.blocks_signing);
    if !view.signing {
        notes.push(why_not_signing(view, has_key));
    }
    if !is_confirmed && view.epoch.is_some() {
        notes.push("too few witnesses have reported to outvote a lying one".into());
    }
    if let Some(spread) = view.spread.as_ref().filter(|it| it.nears_tolerance() && !is_blocked) {
        notes.push(format!("{}: with stations out, that can stop the signing", apart(spread)));
    }
    let stations = view.stations.iter().map(|it| (&it.name, &it.says));
    let nodes = view.witnesses.iter().map(|it| (&it.name, &it.says)).chain(stations);
    let full = nodes.clone().filter(|(_, says)| says.as_ref().is_some_and(is_disk_low));
    let full = Vec::from_iter(full.map(|(name, _)| name));
    if !full.is_empty() {
        notes.push(format!("disks over 80% full, by their own word: {}", list(&full)));
    }
    let mut warnings = BTreeMap::<_, Vec<_>>::new();
    for (name, says) in nodes {
        for warning in says.iter().flat_map(Vitals::warnings) {
            warnings.entry(warning).or_default().push(name);
        }
    }
    let mut waiting = BTreeSet::new();
    for (_, names) in warnings.iter_mut().filter(|(it, _)| takes_stations_for_lost(&it.to_string()))
    {
        waiting.extend(names.extract_if(.., |it| may_await_stations(view, it)));
    }
    warnings.retain(|_, names| !names.is_empty());
    if !waiting.is_empty() {
        notes.push(format!(
            "too few stations have come back to {} so far. That is usual in the minute after a \
             witness starts, and while a reach is parked",
            list(&Vec::from_iter(waiting))
        ));
    }
    // Every node warns of a witness that is down, which has a line of its own.
    for witness in view.witnesses.iter().filter(|it| !it.up) {
        let lost = harmless(&witness.name, 64).into();
        warnings.retain(|it, _| !matches!(it, Warning::Unreachable { name, .. } if *name == lost));
    }
    let warning =
        |(text, names): (_, Vec<_>)| format!("a warning from {}: \"{text}\"", list(&names));
    notes.extend(warnings.into_iter().map(warning));
    notes.extend_from_slice(&view.pending_orders);
    if view.unerased_sharings > 0 {
        // A report lists no more than that.
        let more = if view.unerased_sharings >= NEWEST_REPORTED { " or more" } else { "" };
        let count = view.unerased_sharings;
        notes.push(format!(
            "old sharings not yet erased: {count}{more}. If that lasts, order `retire`"
        ));
    }
    notes
}

/// Whether it advises a recovery or a rebuild for what a silence of the stations would explain.
/// It goes by the sentence, which is all that a server's status has.
pub fn takes_stations_for_lost(warning: &str) -> bool {
    [
        "rebuild-a-reach.md",
        "it has restarted, and hears too few stations",
        "this lasts, run `basin recover`",
    ]
    .iter()
    .any(|it| warning.contains(it))
}

/// A witness that has just started takes the stations for lost until they dial it again, and in a parked
/// reach they are slow to.
pub fn may_await_stations(view: &ReachView, witness: &str) -> bool {
    let is_parked = view.witnesses.iter().any(|it| it.parked.is_some());
    let witness = view.witnesses.iter().find(|it| it.name == witness);
    witness.is_some_and(|it| {
        is_parked || it.says.as_ref().is_some_and(|it| it.up_s < STATIONS_NOTICE_S)
    })
}

fn why_not_signing(view: &ReachView, has_key: bool) -> String {
    let ReachView { witnesses_up, witnesses_needed, stations_needed, .. } = view;
    let able = view.count(State::Ok) + view.count(State::Flagged);
    let parked = view.witnesses.iter().filter(|it| it.parked.is_some());
    let parked = Vec::from_iter(parked.map(|it| &it.name));
    match &view.spread {
        _ if witnesses_up < witnesses_needed && !parked.is_empty() => {
            format!("it is parked at {}: see docs/runbooks/overload.md", list(&parked))
        }
        _ if view.epoch.is_none() => "no witness has given a report, so nothing is known".into(),
        _ if witnesses_up < witnesses_needed => {
            format!("it takes {witnesses_needed} witnesses to sign, and it has {witnesses_up}")
        }
        _ if !has_key => {
            "it has no key yet: `basin status` says whom the founding waits for".into()
        }
        Some(spread) if spread.blocks_signing => {
            format!("{}: bring stations back, or calibrate the gauges", apart(spread))
        }
        _ if able < *stations_needed => {
            format!("it takes {stations_needed} working stations to sign, and it has {able}")
        }
        _ => {
            "enough stations and witnesses are up: if it does not resume, see `basin status`".into()
        }
    }
}

/// It is no note, since a reach with four witnesses keeps its promises and needs no work.
pub fn advice_on_witnesses(views: &[ReachView]) -> Option<String> {
    let of_four = views.iter().filter(|it| it.witnesses.len() == 4);
    let reaches = Vec::from_iter(of_four.map(|it| &it.reach));
    (!reaches.is_empty()).then(|| {
        format!(
            "Add a fifth witness to {}. Five bear two that lie or are restored, and keep pages and \
             swaps going after a restart while one is down. See docs/runbooks/add-witnesses.md.",
            list(&reaches)
        )
    })
}

pub fn apart(SpreadView { mm, tolerance_mm, lowest, highest, .. }: &SpreadView) -> String {
    let tolerance_mm = tolerance_mm.unwrap_or_default();
    format!(
        "the gauges are {mm} mm apart, from {lowest} to {highest}, and the tolerance is {tolerance_mm} mm"
    )
}

pub fn list(names: &[impl Display]) -> String {
    const MOST: usize = 6;
    let shown = Vec::from_iter(names.iter().take(MOST).map(ToString::to_string)).join(", ");
    match names.len().saturating_sub(MOST) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

/// A witness serves many reaches, so each of its faults is told once.
pub fn witness_faults(views: &[ReachView]) -> Vec<String> {
    let mut faults: BTreeMap<_, (&str, Vec<_>)> = BTreeMap::new();
    for view in views {
        for witness in view.witnesses.iter().filter(|it| !it.up) {
            // How stale a report is differs from reach to reach.
            let kind = (!witness.is_stale).then_some(&witness.why);
            let fault = faults.entry((&witness.name, kind)).or_insert((&witness.why, Vec::new()));
            fault.1.push(&view.reach);
        }
    }
    let line = |((name, _), (why, reaches)): ((_, _), (_, Vec<_>))| {
        let is_all = reaches.len() == views.len() && views.len() > 1;
        format!("{name} {why} ({})", if is_all { "all reaches".into() } else { list(&reaches) })
    };
    faults.into_iter().map(line).collect()
}

/// How many stations say that they run each version, the commonest first.
pub fn versions(views: &[ReachView]) -> String {
    let mut counts = BTreeMap::new();
    for station in views.iter().flat_map(|it| &it.stations).filter(|it| !it.is_vacant) {
        *counts.entry(&station.version).or_insert(0) += 1;
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|(_, count)| -count);
    list(&Vec::from_iter(counts.iter().map(|(version, count)| match version {
        Some(version) => format!("\"{version}\" ({count})"),
        None => format!("not told ({count})"),
    })))
}

fn bytes(count: f64) -> String {
    match count {
        ..1e6 => format!("{:.0} kB", count / 1e3),
        ..1e9 => format!("{:.0} MB", count / 1e6),
        ..1e12 => format!("{:.1} GB", count / 1e9),
        ..1e15 => format!("{:.1} TB", count / 1e12),
        _ => "over 1 PB".into(),
    }
}

pub fn is_disk_low(vitals: &Vitals) -> bool {
    let [free_bytes, size_bytes] =
        [vitals.disk_free_mb, vitals.disk_mb].map(|mb| u64::from(mb) * 1_000_000);
    DiskSpace { free_bytes, size_bytes }.is_low()
}

pub fn disk_free(says: Option<&Vitals>) -> String {
    let free = |it: &Vitals| bytes(f64::from(it.disk_free_mb) * 1e6);
    says.filter(|it| it.disk_mb > 0).map_or(BLANK.into(), free)
}

pub fn battery(says: Option<&Vitals>) -> String {
    says.and_then(|it| it.battery_mv)
        .map_or(BLANK.into(), |mv| format!("{:.2} V", f64::from(mv) / 1e3))
}

pub fn signal(says: Option<&Vitals>) -> String {
    says.and_then(|it| it.signal_dbm).map_or(BLANK.into(), |dbm| format!("{dbm} dBm"))
}

pub fn data_used(says: Option<&Vitals>) -> String {
    let used = |it: &Vitals| {
        format!("{} in {}", bytes(it.data_kb as f64 * 1e3), age(u64::from(it.up_s) * 1000))
    };
    says.map_or(BLANK.into(), used)
}

/// The first minutes hold handshakes and catching up, and so say little of a month.
fn monthly_bytes(vitals: &Vitals) -> Option<f64> {
    const MONTH_S: f64 = 30.0 * 86_400.0;
    (vitals.up_s >= 600).then(|| vitals.data_kb as f64 * 1e3 / f64::from(vitals.up_s) * MONTH_S)
}

pub fn data_a_month(says: Option<&Vitals>) -> String {
    says.and_then(monthly_bytes).map_or(BLANK.into(), bytes)
}

fn age(ms: u64) -> String {
    match ms / 1000 {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ 172_800.. => format!("{} days", (seconds + 43_200) / 86_400),
        _ => show::duration(ms),
    }
}

/// To the second.
pub fn time(time_ms: u64) -> String {
    show::time(time_ms - time_ms % 1000).replace(".000", "")
}

impl StationView {
    pub fn since(&self, now_ms: u64) -> String {
        format!("{} ({})", time(self.since_ms), age(now_ms.saturating_sub(self.since_ms)))
    }
}

impl ReachView {
    pub fn condition(&self) -> &'static str {
        match self.signing {
            false if self.epoch.is_none() => "unknown",
            false => "not signing",
            true if !self.is_safe() => "at risk",
            true if self.notes.is_empty()
                && self.out().is_empty()
                && self.witnesses_up == self.witnesses.len() =>
            {
                "good"
            }
            true => "needs work",
        }
    }

    /// Why a reach that is signing may soon stop.
    pub fn risk(&self) -> Option<String> {
        if !self.signing {
            None
        } else if !self.has_a_spare_witness() {
            Some("it has no witness to spare".into())
        } else {
            let least = self.safe_margin;
            let unit = if least == 1 { "station" } else { "stations" };
            (self.margin < least).then(|| format!("its margin is under {least} {unit}"))
        }
    }

    /// Such as "8 offline, 6 no-gauge".
    pub fn out(&self) -> String {
        let faults = State::ALL.into_iter().rev().filter(|it| *it != State::Ok);
        let word_for = |it: &StationView| if it.is_vacant { "vacant" } else { it.state.name() };
        let count = |word| (self.stations.iter().filter(|it| word_for(it) == word).count(), word);
        let counts = faults.map(State::name).chain(["vacant"]).map(count);
        let present = counts.filter(|(count, _)| self.epoch.is_some() && *count > 0);
        Vec::from_iter(present.map(|(count, word)| format!("{count} {word}"))).join(", ")
    }

    pub fn margin_text(&self) -> String {
        self.epoch.map_or(BLANK.into(), |_| self.margin.to_string())
    }

    pub fn spread_text(&self) -> String {
        self.spread.as_ref().map_or(BLANK.into(), |it| match it.tolerance_mm {
            Some(tolerance_mm) => format!("{}/{tolerance_mm} mm", it.mm),
            None => format!("{} mm", it.mm),
        })
    }

    fn claims(&self) -> impl Iterator<Item = &Vitals> {
        self.stations.iter().filter_map(|it| it.says.as_ref())
    }

    pub fn least_disk_free(&self) -> String {
        disk_free(self.claims().filter(|it| it.disk_mb > 0).min_by_key(|it| it.disk_free_mb))
    }

    pub fn most_data_used(&self) -> String {
        data_used(self.claims().max_by_key(|it| it.data_kb))
    }

    /// The worst first.
    pub fn sorted_stations(&self) -> Vec<&StationView> {
        let mut stations = Vec::from_iter(&self.stations);
        stations.sort_by_key(|it| std::cmp::Reverse(it.state));
        stations
    }
}
