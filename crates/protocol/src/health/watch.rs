//! What one witness sees of each station, and what it makes of that.

use std::collections::{BTreeMap, VecDeque};

use basin_reading::{Epoch, NodeKey, Score};

use super::spot_checks::SpotChecks;
use super::{Cause, HealthReport, Spread, State, StationHealth};
use crate::agreement::{Instance, Report, Reports};
use crate::roster::KnownRoster;
use crate::seats::Seat;
use crate::view::View;
use crate::vitals::Word;

/// A station is judged on so many epochs.
const RECENT_EPOCHS: u64 = 12;
/// So many separate gaps among its recent reports make it unsteady. A restart leaves only one.
const UNSTEADY_GAPS: usize = 3;
/// A new sharing's holders have so long to confirm it.
const CONFIRMING_MS: u64 = 30_000;
/// One that has spoiled a signature is seldom called again, and so stays flagged for so many epochs.
const SPOILER_EPOCHS: u64 = 17_280;

#[derive(Default)]
pub struct Watch {
    seen: BTreeMap<NodeKey, Seen>,
    spot_checks: SpotChecks,
}

/// What has come from one peer itself. What other witnesses pass on does not count.
#[derive(Default)]
struct Seen {
    heard_ms: Option<u64>,
    /// When anything last came that was meant for a report.
    tried_ms: Option<u64>,
    /// The first report for each epoch that was open or next, and its delay, until they are checked.
    unchecked: BTreeMap<Epoch, (Report, u64)>,
    reported: VecDeque<Reported>,
    word: Option<Word>,
    /// When it greeted after a start, if `word` is from before that.
    restarted_ms: Option<u64>,
    /// The last epoch in which it gave a bad signature share.
    spoiled: Option<Epoch>,
    /// Its state at the last judgement, and when that began.
    judged: Option<(State, u64)>,
}

struct Reported {
    epoch: Epoch,
    level_mm: i32,
    delay_ms: u64,
}

impl Watch {
    /// Any message shows that the link works.
    pub fn on_heard(&mut self, view: View, from: NodeKey) {
        if view.known.peers.contains_key(&from) {
            self.seen.entry(from).or_default().heard_ms = Some(view.now.unix_ms);
        }
    }

    /// A flooder's backlog is handed over for many epochs after it has died, so a message shows only
    /// that the link worked when it arrived.
    pub fn on_silences(&mut self, view: View, silences_ms: Vec<(NodeKey, u64)>) {
        for (peer, silence_ms) in silences_ms {
            let arrived_ms = Some(view.now.unix_ms.saturating_sub(silence_ms));
            self.seen.entry(peer).and_modify(|seen| seen.heard_ms = seen.heard_ms.min(arrived_ms));
        }
    }

    pub fn on_word(&mut self, from: NodeKey, word: Word) {
        self.seen
            .entry(from)
            .and_modify(|seen| (seen.word, seen.restarted_ms) = (Some(word), None));
    }

    /// It may have lost its share, so its last word vouches for nothing.
    pub fn on_restart(&mut self, view: View, from: NodeKey) {
        if let Some(seen) = self.seen.get_mut(&from).filter(|it| it.word.is_some()) {
            seen.restarted_ms = Some(view.now.unix_ms);
            self.spot_checks.on_restart(from);
        }
    }

    pub fn on_bad_share(&mut self, view: View, from: NodeKey) {
        self.seen.entry(from).and_modify(|seen| seen.spoiled = Some(view.epoch()));
    }

    pub fn on_spot_check(&mut self, view: View, (station, has_signed): (NodeKey, bool)) {
        self.spot_checks.on_result(view.epoch(), station, has_signed);
    }

    /// Whom to ask for a share that no signature needs. It goes by the last judgement.
    pub fn next_spot_check(&mut self, view: View) -> Option<NodeKey> {
        let should_sign = |key: &NodeKey| {
            let judged = self.seen.get(key).and_then(|it| it.judged);
            judged.is_some_and(|(state, _)| state <= State::Flagged)
        };
        let stations = view.known.rosters.in_force(view.now.unix_ms).stations.iter();
        self.spot_checks.next(view.epoch(), stations.map(|it| it.key).filter(should_sign).collect())
    }

    pub fn on_report(&mut self, view: View, from: NodeKey, epoch: Epoch, report: Report) {
        let Some(seen) = self.seen.get_mut(&from) else { return };
        let (now_ms, open) = (view.now.unix_ms, view.epoch());
        seen.tried_ms = Some(now_ms);
        seen.unchecked.retain(|epoch, _| epoch + 1 >= open);
        if (open..=open + 1).contains(&epoch) {
            let delay_ms = now_ms.saturating_sub(view.known.rosters.schedule().tick_ms(epoch));
            seen.unchecked.entry(epoch).or_insert((report, delay_ms));
        }
    }

    /// How many stations have sent one, whether or not it is checked yet.
    pub fn reports_for(&self, epoch: Epoch) -> usize {
        let is_checked = |seen: &Seen| seen.reported.back().is_some_and(|it| it.epoch == epoch);
        self.seen.values().filter(|it| it.unchecked.contains_key(&epoch) || is_checked(it)).count()
    }

    /// Called once an epoch. Fills in the parts of a report that are about other nodes. The agreement
    /// has `checked` these reports of the open epoch already.
    pub fn judge(&mut self, view: View, checked: &Reports) -> HealthReport {
        let (epoch, roster) = (view.epoch(), view.known.rosters.in_force(view.now.unix_ms));
        let closed = epoch.saturating_sub(1);
        self.seen.retain(|key, _| {
            view.known.peers.contains_key(key) || roster.station_seat(key).is_some()
        });
        self.spot_checks.retain(|key| self.seen.contains_key(key));
        self.check(view, closed, &Reports::default());
        self.check(view, epoch, checked);
        let is_heard = |key| self.seen.get(key).is_some_and(|it| is_recent(view, it.heard_ms));
        let witnesses = (0..).zip(&roster.witnesses).filter(|(_, it)| is_heard(&it.key));
        let witnesses = witnesses.map(|(seat, _)| seat).collect();
        // After its start, the stations need time to dial it again and to report.
        let can_tell = view.up_ms() >= 2 * roster.schedule.period_ms;
        let stations = if can_tell { self.stations(view, roster) } else { Vec::new() };
        let flagged = (0..).zip(&roster.stations).filter(|(_, it)| flaw(view, &it.key).is_some());
        let flagged = flagged.map(|(seat, _)| seat).collect();
        HealthReport {
            generation: roster.generation,
            time_ms: view.now.unix_ms,
            witnesses,
            current: self.levels(roster, epoch).into_iter().map(|(_, seat)| seat).collect(),
            stations,
            spread: [closed, epoch]
                .into_iter()
                .find_map(|it| Spread::of(self.levels(roster, it), flagged, roster)),
            ..HealthReport::default()
        }
    }

    /// The agreement may never look at a report that it does not need, so those signatures are
    /// checked here: together, and singly only if that fails.
    fn check(&mut self, view: View, epoch: Epoch, checked: &Reports) {
        let instance = Instance::new(epoch, &view.known.rosters);
        let came = Vec::from_iter(self.seen.iter_mut().filter_map(|(key, seen)| {
            let (report, delay_ms) = seen.unchecked.remove(&epoch)?;
            Some(((instance.roster.station_seat(key)?, report), delay_ms, seen))
        }));
        let are_signed = |list: &[_]| checked.clone().add(&instance, list).is_ok();
        let are_all_signed = are_signed(&Vec::from_iter(came.iter().map(|it| it.0)));
        for (report, delay_ms, seen) in came {
            let is_new = seen.reported.back().is_none_or(|last| last.epoch < epoch);
            if is_new && (are_all_signed || are_signed(&[report])) {
                seen.reported.retain(|it| it.epoch + RECENT_EPOCHS > epoch);
                seen.reported.push_back(Reported { epoch, level_mm: report.1.level_mm, delay_ms });
            }
        }
    }

    fn levels(&self, roster: &KnownRoster, epoch: Epoch) -> Vec<(i32, Seat)> {
        let level_mm =
            |key| Some(self.seen.get(key)?.reported.iter().find(|it| it.epoch == epoch)?.level_mm);
        let seats = (0..).zip(&roster.stations);
        seats.filter_map(|(seat, it)| Some((level_mm(&it.key)?, seat))).collect()
    }

    fn stations(&mut self, view: View, roster: &KnownRoster) -> Vec<StationHealth> {
        let confirmed = confirmed(view);
        let each = roster.stations.iter().map(|member| {
            let seen = self.seen.entry(member.key).or_default();
            let cause = match seen.absence(view) {
                _ if member.is_vacant() => Cause::Vacant,
                Some(Cause::Unreported) if roster.annex.awaits_table(&member.key) => {
                    Cause::Uncalibrated
                }
                Some(cause) => cause,
                None if seen.word.as_ref().is_some_and(|it| it.lacks_share) => Cause::LostShare,
                None if !confirmed.contains(&member.key) => Cause::Unconfirmed,
                None if is_recent(view, seen.restarted_ms) => Cause::Unreported,
                None if seen
                    .spoiled
                    .is_some_and(|it| view.epoch().abs_diff(it) < SPOILER_EPOCHS) =>
                {
                    Cause::BadShare
                }
                None => (flaw(view, &member.key).map(Cause::Flagged))
                    .or_else(|| seen.lateness(roster))
                    .or(self
                        .spot_checks
                        .gives_no_shares(&member.key)
                        .then_some(Cause::GivesNoShares))
                    .unwrap_or(Cause::Reporting),
            };
            let since_ms = seen.date(view, cause.state());
            StationHealth { cause, since_ms, word: seen.word.clone() }
        });
        each.collect()
    }
}

impl Seen {
    /// Why it has reported in neither the open epoch nor the last. One lost report is no fault.
    fn absence(&self, view: View) -> Option<Cause> {
        if self.reported.back().is_some_and(|it| it.epoch + 1 >= view.epoch()) {
            return None;
        }
        let founding = view.known.log.state().founding;
        Some(if !is_recent(view, self.heard_ms) {
            Cause::Unheard
        } else if founding.is_none_or(|it| view.epoch() <= it.first_epoch) {
            Cause::NoKey
        } else if is_recent(view, self.tried_ms) {
            Cause::Unusable
        } else if self.word.as_ref().is_some_and(|it| it.vitals.gauge_fault.is_some()) {
            Cause::GaugeFault
        } else {
            Cause::Unreported
        })
    }

    /// A timely report takes Δ/2. Cellular links often take Δ, so only twice that counts as a fault.
    fn lateness(&self, roster: &KnownRoster) -> Option<Cause> {
        let pairs = self.reported.iter().zip(self.reported.iter().skip(1));
        if pairs.filter(|(one, next)| one.epoch + 1 < next.epoch).count() >= UNSTEADY_GAPS {
            return Some(Cause::Unsteady);
        }
        let mut delays_ms = Vec::from_iter(self.reported.iter().map(|it| it.delay_ms));
        delays_ms.sort_unstable();
        let usual_ms = *delays_ms.iter().nth_back(RECENT_EPOCHS as usize / 2)?;
        let delay_ms = usual_ms.try_into().unwrap_or(u32::MAX);
        (usual_ms > 2 * roster.delta_ms()).then_some(Cause::Slow { delay_ms })
    }

    /// When this state began. A fault is dated from its first sign, not from when it was certain.
    fn date(&mut self, view: View, state: State) -> u64 {
        let schedule = view.known.rosters.schedule();
        let first_sign_ms = match state {
            State::Offline => self.heard_ms,
            State::NoGauge => self.reported.back().map(|it| schedule.deadline_ms(it.epoch)),
            _ => None,
        };
        let (before, before_ms) = self.judged.unzip();
        let since_ms = match before_ms {
            Some(since_ms) if before == Some(state) => since_ms,
            _ => first_sign_ms.filter(|it| Some(*it) > before_ms).unwrap_or(view.now.unix_ms),
        };
        self.judged = Some((state, since_ms));
        since_ms
    }
}

/// Every node tells the witnesses its position once an epoch, so a working link is never silent for
/// much longer than a period.
fn is_recent(view: View, time_ms: Option<u64>) -> bool {
    let period_ms = view.known.rosters.schedule().period_ms;
    time_ms.is_some_and(|it| view.now.unix_ms <= it + period_ms + period_ms / 2)
}

/// The scorecard's finding, but for silence: the witness has newer knowledge of that.
fn flaw(view: View, station: &NodeKey) -> Option<Score> {
    let score = Score { unheard_percent: 0, ..view.known.log.page()?.scorecard.score_of(station) };
    score.fault().map(|_| score)
}

/// The stations that have confirmed the newest sharing or, while that is young, the one before.
fn confirmed(view: View) -> Vec<NodeKey> {
    let (log, mut stations) = (&view.known.log, Vec::new());
    for sharing in log.state().sharings.iter().rev() {
        let Some(roster) = view.known.rosters.get(sharing.generation) else { continue };
        stations.extend(log.confirmations(sharing.id.slot).seats().keys(&roster.stations));
        // Nobody confirms before the roster's date (K5).
        let due_ms = sharing.made_ms.max(roster.schedule.tick_ms(roster.from_epoch));
        if due_ms.saturating_add(CONFIRMING_MS) < view.now.unix_ms {
            break;
        }
    }
    stations
}
