//! One reach's health, from its witnesses' reports.
//!
//! Every figure is [`Jury::verdict`]: of five witnesses' values, the third worst. So a fault shows
//! only if an honest witness sees it, and no two witnesses can hide a fault that the others see.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use basin_api::wire::ReportedJson;
use basin_protocol::health::{
    Cause, HealthReport, Spread, State, StationHealth, Vitals, safe_margin,
};
use basin_protocol::report::Attested;
use basin_protocol::roster::{KnownRoster, Rosters};
use basin_reading::warning::{Warning, harmless};
use basin_reading::{Epoch, Member, NodeKey};
use serde::{Serialize, Serializer};
use serde_json::json;

use super::ask::{Absence, Answer};
use super::{quorum, words};
use crate::authority::pending;

#[derive(Debug, Serialize)]
pub struct ReachView {
    pub reach: String,
    pub margin: i64,
    /// With less, the reach is at risk.
    pub safe_margin: i64,
    pub witnesses_up: usize,
    /// The relays that serve it and can warn. `None` if no relay of it is known.
    pub relays_up: Option<usize>,
    pub stations_needed: usize,
    pub witnesses_needed: usize,
    pub signing: bool,
    /// Why it is not signing, and whatever else needs an operator, in words.
    pub notes: Vec<String>,
    pub spread: Option<SpreadView>,
    /// It is asked for only while the reach is not signing.
    #[serde(flatten)]
    pub reported: ReportedJson,
    pub pending_orders: Vec<String>,
    /// Beside the one in use.
    pub unerased_sharings: usize,
    pub witnesses: Vec<WitnessView>,
    pub stations: Vec<StationView>,
    /// The epoch that the reports are of, if there are any.
    pub epoch: Option<Epoch>,
    /// Whether a new sharing or a new roster is on its way.
    pub changing: bool,
}

#[derive(Debug, Serialize)]
pub struct StationView {
    pub name: String,
    #[serde(serialize_with = "state_name")]
    pub state: State,
    pub why: String,
    pub since_ms: u64,
    /// This and `says` are the station's own word.
    pub version: Option<String>,
    #[serde(serialize_with = "worded")]
    pub says: Option<Vitals>,
    /// Whether it has reported in the very epoch that the view is of.
    #[serde(skip)]
    pub is_current: bool,
    #[serde(skip)]
    pub is_vacant: bool,
}

/// A warning is shown as its sentence, beside its code.
fn worded<S: Serializer>(says: &Option<Vitals>, serializer: S) -> Result<S::Ok, S::Error> {
    let mut json = json!(says);
    if let Some(vitals) = says {
        json["warning"] = json!(vitals.warnings().next().map(ToString::to_string));
        json["warning_code"] = json!(vitals.warnings().next().map(Warning::code));
        json["warnings"] = vitals.warnings().map(ToString::to_string).collect();
        json["warning_codes"] = vitals.warnings().map(|it| json!(it.code())).collect();
    }
    json.serialize(serializer)
}

fn state_name<S: Serializer>(state: &State, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(state.name())
}

#[derive(Debug, Serialize)]
pub struct WitnessView {
    pub name: String,
    pub up: bool,
    pub why: String,
    /// What it lacks, while it has parked the reach.
    pub parked: Option<&'static str>,
    #[serde(serialize_with = "worded")]
    pub says: Option<Vitals>,
    #[serde(skip)]
    pub answers: bool,
    /// Whether its report is dated too far from this machine's time.
    #[serde(skip)]
    pub is_stale: bool,
    /// Whether the other witnesses have lost it.
    #[serde(skip)]
    pub is_unheard: bool,
    /// Whether it would be up, but for links to single witnesses.
    #[serde(skip)]
    pub is_sound: bool,
    /// The other witnesses that it does not hear.
    #[serde(skip)]
    pub deaf_to: Vec<String>,
    /// The epoch of its own report.
    #[serde(skip)]
    pub epoch: Option<Epoch>,
}

#[derive(Debug, Serialize)]
pub struct SpreadView {
    pub mm: u32,
    pub tolerance_mm: Option<u32>,
    pub lowest: String,
    pub highest: String,
    pub blocks_signing: bool,
}

impl SpreadView {
    pub fn nears_tolerance(&self) -> bool {
        self.tolerance_mm.is_some_and(|it| self.mm > it - it / 5)
    }
}

/// A report, with the roster whose seats it names. Around a change that is not the one in force.
#[derive(Clone, Copy)]
struct Juror<'a> {
    key: NodeKey,
    report: &'a HealthReport,
    roster: &'a KnownRoster,
}

impl<'a> Juror<'a> {
    fn of_station(self, station: &NodeKey) -> Option<&'a StationHealth> {
        self.report.stations.get(usize::from(self.roster.station_seat(station)?))
    }

    fn stations_heard(self) -> usize {
        self.report.stations.len() - self.report.count(State::Offline)
    }

    /// Reports that miss their epochs at this witness are of no use to it.
    fn hears_enough(self) -> bool {
        let unusable = self.report.stations.iter().filter(|it| it.cause == Cause::Unusable).count();
        self.stations_heard() - unusable >= self.roster.quorum().honest_alone()
    }

    fn epoch(self) -> Epoch {
        self.roster.schedule.epoch_at(self.report.time_ms)
    }

    fn is_deaf_to(self, witness: &NodeKey) -> bool {
        let seat = self.roster.witness_seat(witness).filter(|_| self.key != *witness);
        seat.is_some_and(|it| !self.report.witnesses.contains(it))
    }
}

struct Jury<'a> {
    roster: &'a KnownRoster,
    jurors: Vec<Juror<'a>>,
    now_ms: u64,
}

impl<'a> Jury<'a> {
    /// The lowest value that is left once the possible liars' are taken off, or the median if too
    /// few have a value for that. Lower must mean worse.
    fn verdict<T: Ord>(&self, value: impl Fn(Juror<'a>) -> Option<T>) -> Option<T> {
        let mut values = Vec::from_iter(self.jurors.iter().copied().filter_map(value));
        values.sort();
        let liars = self.roster.witness_quorum().max_lying();
        let index = liars.min(values.len().checked_sub(1)? / 2);
        values.into_iter().nth(index)
    }

    /// What most say, if an honest witness is among them. It is for texts, which have no middle.
    fn common<T: PartialEq>(&self, value: impl Fn(Juror<'a>) -> Option<T>) -> Option<T> {
        let mut values = Vec::from_iter(self.jurors.iter().copied().filter_map(value));
        let voices = |index: &usize| values.iter().filter(|it| **it == values[*index]).count();
        let commonest = (0..values.len()).max_by_key(voices);
        let index =
            commonest.filter(|it| voices(it) >= self.roster.witness_quorum().one_honest())?;
        Some(values.swap_remove(index))
    }

    fn station(&self, Member { name, key, .. }: &Member) -> StationView {
        let state = self.verdict(|it| Some(Reverse(it.of_station(key)?.cause.state())));
        // A newcomer is in no report until the middle of its first epoch.
        let untold = if self.jurors.is_empty() { State::Offline } else { State::Late };
        let state = state.map_or(untold, |it| it.0);
        let agreeing = |it: Juror<'a>| it.of_station(key).filter(|it| it.cause.state() == state);
        let cause = |it: Juror<'a>| Some(agreeing(it)?.cause);
        let delay_ms = self.verdict(|it| match cause(it)? {
            Cause::Slow { delay_ms } => Some(delay_ms),
            _ => None,
        });
        // Witnesses that agree on the state may still differ on its cause.
        let cause = (self.common(cause).or(delay_ms.map(|delay_ms| Cause::Slow { delay_ms })))
            .or_else(|| self.jurors.iter().copied().find_map(cause));
        let since_ms = self.verdict(|it| Some(agreeing(it).map_or(self.now_ms, |it| it.since_ms)));
        let word = |it: Juror<'a>| it.of_station(key)?.word.as_ref();
        let mut says = self.common(|it| Some(&word(it)?.vitals)).cloned();
        let is_current = |it: Juror| Some(it.report.current.contains(it.roster.station_seat(key)?));
        // A station rations its words, so it may take back a complaint minutes after the witness hears it again.
        let hears_it = |witness: &&Member| {
            self.jurors.iter().any(|it| it.key == witness.key && is_current(*it) == Some(true))
        };
        for witness in self.roster.witnesses.iter().map(|it| &**it).filter(hears_it) {
            let reached = harmless(&witness.name, 64).into();
            for warning in says.iter_mut().flat_map(|it| &mut it.warnings) {
                warning.take_if(
                    |it| matches!(it, Warning::Unreachable { name, .. } if *name == reached),
                );
            }
        }
        StationView {
            name: name.clone(),
            state,
            why: words::why(cause, says.as_ref()),
            since_ms: since_ms.unwrap_or(self.now_ms),
            version: self.common(|it| Some(&word(it)?.vitals.version)).map(|it| it.to_string()),
            says,
            is_current: self.verdict(is_current) == Some(true),
            is_vacant: key.is_vacant(),
        }
    }

    fn witness(&self, Member { name, key, .. }: &Member, answer: Option<&Answer>) -> WitnessView {
        let deaf = self.jurors.iter().filter(|it| it.is_deaf_to(key)).count();
        let is_unheard = deaf >= self.roster.witness_quorum().one_honest();
        let own = self.jurors.iter().copied().find(|it| it.key == *key);
        let lacks_stations = !own.is_some_and(Juror::hears_enough)
            && self.verdict(|it| Some(it.hears_enough())) == Some(true);
        // Reports are made in the middle of an epoch, so the answers may straddle that.
        let epoch = own.map(Juror::epoch);
        let is_out_of_step = epoch
            .zip(self.verdict(|it| Some(it.epoch())))
            .is_some_and(|(own, usual)| own.abs_diff(usual) > 1);
        let unheard = self
            .roster
            .witnesses
            .iter()
            .filter(|it| own.is_some_and(|own| own.is_deaf_to(&it.key)));
        let answer = answer.map_or(Err(&Absence::Starting), Result::as_ref);
        let fault = match answer {
            Err(absence) => Some(words::absence(absence)),
            Ok(_) if is_unheard => Some("answers, but the other witnesses do not hear it".into()),
            Ok(report) if !report.votes => Some("may not vote now: `basin status` says why".into()),
            Ok(_) if is_out_of_step => Some(
                "is in another epoch than the others: it is stuck, or its clock is wrong".into(),
            ),
            Ok(_) if lacks_stations => Some("hears too few of the stations".into()),
            Ok(_) => None,
        };
        WitnessView {
            name: name.clone(),
            up: fault.is_none(),
            is_sound: fault.is_none(),
            deaf_to: unheard.map(|it| it.name.clone()).collect(),
            epoch,
            why: fault.unwrap_or_else(|| "votes".into()),
            parked: if let Err(Absence::Parked(means)) = answer {
                Some(means.name())
            } else {
                None
            },
            says: answer.ok().map(|report| report.vitals.clone()),
            answers: !matches!(answer, Err(Absence::Silent(_))),
            is_stale: matches!(answer, Err(Absence::Stale { .. })),
            is_unheard,
        }
    }

    fn spread(&self) -> Option<SpreadView> {
        let Spread { mm, lowest, highest, blocks_signing } =
            self.verdict(|it| it.report.spread.map(Reverse))?.0;
        let name = |seat| Some(self.roster.stations.get(usize::from(seat))?.name.clone());
        let (lowest, highest, tolerance_mm) =
            (name(lowest)?, name(highest)?, self.roster.settings.tolerance_mm);
        Some(SpreadView { mm, tolerance_mm, lowest, highest, blocks_signing })
    }
}

/// Whoever is on the path can show an old report, and so does a witness whose disk has stalled.
fn usable(report: HealthReport, roster: &KnownRoster, now_ms: u64) -> Answer {
    let off_ms = report.time_ms.abs_diff(now_ms);
    let is_within = |epochs| off_ms <= Attested::FRESH_MS + epochs * roster.schedule.period_ms;
    if let Some(Warning::Parked(means)) = report.vitals.warnings[0]
        && is_within(HealthReport::PARKED_EPOCHS.into())
    {
        Err(Absence::Parked(means))
    } else if !is_within(1) {
        Err(Absence::Stale { off_ms })
    } else if report.stations.len() != roster.stations.len() {
        Err(Absence::Starting)
    } else {
        Ok(report)
    }
}

impl ReachView {
    pub(super) fn of(rosters: &Rosters, answers: BTreeMap<NodeKey, Answer>, now_ms: u64) -> Self {
        let roster = rosters.in_force(now_ms);
        // For half an epoch after a resize, the reports are still of the last roster's seats.
        let by_its_own_roster = |report: HealthReport| {
            let its_own = rosters.get(report.generation).unwrap_or(roster);
            usable(report, its_own, now_ms)
        };
        let checked = |(key, answer): (_, Answer)| (key, answer.and_then(by_its_own_roster));
        let answers = BTreeMap::from_iter(answers.into_iter().map(checked));
        let mut jurors = Vec::from_iter(answers.iter().filter_map(|(&key, answer)| {
            let report = answer.as_ref().ok()?;
            Some(Juror { key, report, roster: rosters.get(report.generation)? })
        }));
        // A witness that is cut off from everybody knows nothing of the stations.
        let hears_anybody = |it: &Juror| it.stations_heard() > 0 || !it.report.witnesses.is_empty();
        if jurors.iter().any(hears_anybody) {
            jurors.retain(hears_anybody);
        }
        let jury = Jury { roster, jurors, now_ms };

        let stations = Vec::from_iter(roster.stations.iter().map(|it| {
            let mut view = jury.station(it);
            if let Some(leaver) = last_holder(rosters, it) {
                view.why = format!("the seat of {leaver} is vacant, until a swap fills it");
            }
            view
        }));
        let witnesses = roster.witnesses.iter().map(|it| jury.witness(it, answers.get(&it.key)));
        let mut witnesses = Vec::from_iter(witnesses);
        for (name, others) in quorum::cut_off(witnesses.iter().filter(|it| it.is_sound)) {
            for witness in witnesses.iter_mut().filter(|it| it.name == name) {
                (witness.up, witness.why) =
                    (false, format!("has no working link with {}", words::list(&others)));
            }
        }
        let ok = stations.iter().filter(|it| it.state == State::Ok).count();
        let signs = |it: Juror| it.report.signed >= Some(it.epoch().saturating_sub(1));
        let sharings = jury.verdict(|it| Some(Reverse(it.report.keys.sharings.len())));
        let mut view = Self {
            reach: roster.reach.to_string(),
            margin: ok as i64 - roster.quorum().honest_alone() as i64,
            safe_margin: safe_margin(roster.quorum()) as i64,
            relays_up: None,
            witnesses_up: witnesses.iter().filter(|it| it.up).count(),
            stations_needed: roster.quorum().honest_alone(),
            witnesses_needed: roster.witness_quorum().settling(),
            signing: jury.verdict(|it| Some(signs(it))) == Some(true),
            notes: Vec::new(),
            spread: jury.spread(),
            reported: ReportedJson::default(),
            pending_orders: pending::of_reports(rosters, jury.jurors.iter().map(|it| it.report)),
            unerased_sharings: sharings.map_or(0, |it| it.0.saturating_sub(1)),
            epoch: jury.verdict(|it| Some(it.epoch())),
            changing: rosters.newest().generation > roster.generation
                || jury.verdict(|it| Some(!it.report.keys.is_resharing)) == Some(false),
            witnesses,
            stations,
        };
        let has_key = sharings.is_some_and(|it| it.0 > 0);
        let is_confirmed = jury.jurors.len() > 2 * roster.witness_quorum().max_faulty();
        view.notes = words::notes(&view, has_key, is_confirmed);
        view
    }

    pub fn seats(&self, name: &str) -> bool {
        self.stations.iter().any(|it| it.name == name)
            || self.witnesses.iter().any(|it| it.name == name)
    }

    pub fn count(&self, state: State) -> usize {
        self.stations.iter().filter(|it| it.state == state).count()
    }

    pub fn has_a_spare_witness(&self) -> bool {
        self.witnesses_up > self.witnesses_needed
    }

    pub fn is_answered(&self) -> bool {
        self.witnesses.iter().any(|it| it.answers)
    }

    /// Whether it passes `--check`.
    pub fn is_safe(&self) -> bool {
        self.keeps_signing() && self.relays_up != Some(0)
    }

    fn keeps_signing(&self) -> bool {
        self.signing && self.margin >= self.safe_margin && self.has_a_spare_witness()
    }

    /// The worst reach has the least. Dams come before residents, since they need no relay.
    pub(super) fn rank(&self) -> impl Ord + use<> {
        let Self { signing, margin, witnesses_up, .. } = *self;
        (signing, self.keeps_signing(), margin, witnesses_up, self.is_safe(), self.notes.is_empty())
    }
}

/// Who left this seat, if it is vacant. A swap that fills it must name them.
fn last_holder<'a>(rosters: &'a Rosters, seat: &Member) -> Option<&'a str> {
    let vacancy = seat.is_vacant().then_some(seat.key)?;
    let mut stations = rosters.since(0).iter().rev().flat_map(|it| &it.stations);
    Some(&stations.find(|it| !it.is_vacant() && it.key.vacated() == vacancy)?.name)
}
