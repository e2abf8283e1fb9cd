//! A reach's history between two times, as CSV of any length.
//!
//! With `step` it has only signed rows, and a step without a row has no reading. So a relay that cannot
//! tell which reading of some step is the first, or the highest, refuses, unless the client has asked for `unknown` rows.

use std::fmt::{self, Write};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use axum::extract::State;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use basin_api::wire::text::Text;
use basin_api::wire::{DatumName, OutcomeJson, Verdict};
use basin_archive::dates::timestamp;
use basin_archive::{Archive, now_ms};
use basin_reading::{Epoch, Outcome};
use serde::Deserialize;

use super::Api;
use super::answer::{Answer, Cache, Params, Reach, Refusal, Span, keyed, parse_step};
use super::deferring::with_gaps_if;
use super::outcomes::{fetch, require_current};
use super::turns::in_fallible_parts;

/// About 40 KB, which is all the memory that a slow client holds.
pub const PART_ROWS: u64 = 256;

/// The search for a step's highest reading reads so many outcomes for one part.
const PART_OUTCOMES: u64 = 4096;

/// A parameter that was ignored would give the answer to another question.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Query {
    // `Span` reads these two.
    #[serde(rename = "from")]
    _from: Option<String>,
    #[serde(rename = "to")]
    _to: Option<String>,
    step: Option<String>,
    pick: Option<Pick>,
    #[serde(default)]
    unknown: UnknownRows,
}

/// Which reading stands for a step.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Pick {
    First,
    Max,
}

pub fn step_ms(step: Option<&str>) -> Result<Option<u64>, Refusal> {
    Ok(parse_step("step", step)?.map(|seconds| seconds.saturating_mul(1000)))
}

/// Those of the epochs that are neither before the reach's first, nor still to end.
pub async fn past(archive: &Archive, epochs: Range<Epoch>) -> Result<Range<Epoch>, Refusal> {
    // Until it has caught up, it may be wrong about where the history ends.
    if epochs.end > archive.open_epoch() && !archive.has_caught_up() {
        require_current(archive)?;
    }
    // Its wall clock may have been put right since the witnesses last told the time. Unless they say
    // otherwise, the epochs between are `unknown`, or the history would seem whole without them.
    let by_wall_clock = archive.epoch_at(now_ms()).min(epochs.end);
    let may_be_behind = by_wall_clock > archive.open_epoch() && archive.confirm().await.is_none();
    let end = if may_be_behind { by_wall_clock } else { epochs.end.min(archive.open_epoch()) };
    Ok(epochs.start.max(keyed(archive)?.first_epoch)..end)
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum UnknownRows {
    #[default]
    No,
    Yes,
}

pub async fn csv(
    State(api): State<Arc<Api>>,
    Reach(archive): Reach,
    Params(span): Params<Span>,
    Params(Query { step, pick, unknown, .. }): Params<Query>,
) -> Answer {
    api.require_relay()?;
    if pick.is_some() && step.is_none() {
        return Err(Refusal::bad_request("pick needs a step"));
    }
    let (asked, step_ms) = (span.times()?.epochs(archive.schedule()), step_ms(step.as_deref())?);
    let file = format!("attachment; filename=\"{}-history.csv\"", archive.reach());
    let headers = [(CONTENT_TYPE, "text/csv; charset=utf-8".into()), (CONTENT_DISPOSITION, file)];
    let epochs = past(&archive, asked).await?;
    let unknown = step_ms.map_or(UnknownRows::Yes, |_| unknown);
    // An epoch that has only just ended may be left out, unless a later reading would pass for its step's first.
    let not_due = archive.first_not_due().max(archive.latest().map_or(0, |it| it.epoch));
    let rows = Rows {
        epochs,
        archive,
        step_ms,
        pick,
        unknown,
        in_doubt_until: 0,
        not_due,
        kept: [None; 2],
    };
    if let Some(epoch) = rows.unmarked_doubt().await {
        fetch(&api, &rows.archive, epoch..=epoch).await;
        if let Some(epoch) = rows.unmarked_doubt().await {
            return Ok(refusal_for_lack(&rows.archive, epoch, "add unknown=yes"));
        }
    }
    let has_gaps =
        unknown == UnknownRows::Yes && newest_lacking(&rows.archive, &rows.epochs).is_some();
    let header = pick.map_or(CSV_HEADER.into(), |_| CSV_HEADER.replace('\n', ",step_start\n"));
    let body = in_fallible_parts([Ok(header)].into_iter().chain(rows));
    Ok(with_gaps_if(has_gaps, Cache::Never.on((headers, body))))
}

/// `advice` says how to get an answer that marks what is lacking.
pub fn refusal_for_lack(archive: &Archive, epoch: Epoch, advice: &str) -> Response {
    let time = timestamp(archive.schedule().tick_ms(epoch));
    let refusal = Refusal::unavailable(format!(
        "this relay lacks outcomes of that span, as at {time:.3}. Ask another, or {advice}, which marks them"
    ));
    with_gaps_if(true, refusal.into_response())
}

/// The answer about these epochs, marked so that a cache asks another relay if one is overdue here.
pub fn noting_gaps(archive: &Archive, epochs: RangeInclusive<Epoch>, answer: Response) -> Response {
    let due = *epochs.start()..archive.first_not_due().min(epochs.end().saturating_add(1));
    with_gaps_if(newest_lacking(archive, &due).is_some(), answer)
}

/// The newest of these epochs that may have a reading which the archive does not hold.
pub fn newest_lacking(archive: &Archive, epochs: &Range<Epoch>) -> Option<Epoch> {
    archive.newest_owed(epochs.start..=epochs.clone().next_back()?)
}

/// The first epoch of the step of Unix time that follows this epoch's.
pub fn next_step(archive: &Archive, epoch: Epoch, step_ms: u64) -> Epoch {
    let schedule = archive.schedule();
    let next_ms = (schedule.tick_ms(epoch) / step_ms + 1).saturating_mul(step_ms);
    schedule.epoch_at(next_ms - 1) + 1
}

/// The rows that are left, a part at a time.
#[derive(Clone)]
struct Rows {
    archive: Archive,
    epochs: Range<Epoch>,
    step_ms: Option<u64>,
    pick: Option<Pick>,
    /// Of the step that is being searched: the highest reading so far, and the first epoch in doubt.
    kept: [Option<(Epoch, Option<Outcome>)>; 2],
    /// The end of the last step that has had an `unknown` row.
    in_doubt_until: Epoch,
    unknown: UnknownRows,
    not_due: Epoch,
}

impl Rows {
    /// An epoch that may have the reading that stands for its step, and that the rows can neither give nor mark.
    async fn unmarked_doubt(&self) -> Option<Epoch> {
        let step_ms = self.step_ms.filter(|_| self.unknown == UnknownRows::No)?;
        let (schedule, mut left) = (self.archive.schedule(), self.epochs.clone());
        if self.pick == Some(Pick::Max) {
            return newest_lacking(&self.archive, &(left.start..left.end.min(self.not_due)));
        }
        while let Some(gap) = newest_lacking(&self.archive, &left) {
            let before_ms = (schedule.tick_ms(gap) / step_ms * step_ms).checked_sub(1);
            left.end = before_ms.map_or(0, |it| schedule.epoch_at(it) + 1).clamp(left.start, gap);
            let mut step = Self { epochs: left.end..gap + 1, ..self.clone() };
            while !step.epochs.is_empty() {
                if let Some(&(epoch, None)) = step.read_steps(step_ms).first() {
                    return Some(epoch);
                }
                tokio::task::yield_now().await;
            }
        }
        None
    }

    /// Of an epoch without an outcome. One that a page leaves undecided may never get any, and must not
    /// have its span refused for good.
    fn casts_doubt(&self, epoch: Epoch) -> bool {
        (self.in_doubt_until..self.not_due).contains(&epoch)
            && (self.unknown == UnknownRows::Yes
                || self.archive.newest_owed(epoch..=epoch).is_some())
    }

    fn read(&mut self, most: u64) -> impl Iterator<Item = (Epoch, Option<Outcome>)> + use<> {
        let taken = self.epochs.start..=self.epochs.end.min(self.epochs.start + most) - 1;
        self.epochs.start = taken.end() + 1;
        taken.clone().zip(self.archive.outcomes(taken))
    }

    /// A step nearly always begins with a reading, so it reads one outcome, and more after a failure.
    /// The first unknown epoch before that reading has a row too, since it may be the true first.
    fn read_steps(&mut self, step_ms: u64) -> Vec<(Epoch, Option<Outcome>)> {
        let (mut firsts, mut spent, mut at_once) = (Vec::new(), 0, 1);
        while spent < PART_ROWS && !self.epochs.is_empty() {
            spent += at_once;
            let first = self.read(at_once).find(|(epoch, outcome)| match outcome {
                Some(Outcome::Signed { .. }) => true,
                Some(Outcome::Missed) => false,
                None => self.casts_doubt(*epoch),
            });
            at_once = if first.is_some() { 1 } else { 4 * at_once };
            let end_of_step = |epoch| next_step(&self.archive, epoch, step_ms);
            match first {
                Some((epoch, Some(_))) => self.epochs.start = end_of_step(epoch),
                Some((epoch, None)) => {
                    (self.epochs.start, self.in_doubt_until) = (epoch + 1, end_of_step(epoch))
                }
                None => {}
            }
            firsts.extend(first);
        }
        firsts
    }

    /// Levels on two datums cannot be compared, so a step in which the datum changes has a row for each.
    fn read_highest(&mut self, step_ms: u64) -> Vec<(Epoch, Option<Outcome>)> {
        let (mut rows, mut spent) = (Vec::new(), 0);
        while spent < PART_OUTCOMES && (rows.len() as u64) < PART_ROWS && !self.epochs.is_empty() {
            let start = self.epochs.start;
            let mut end = next_step(&self.archive, start, step_ms).min(self.epochs.end);
            while let first = self.archive.first_on_the_datum_of(end - 1)
                && (start + 1..end).contains(&first)
            {
                end = first;
            }
            let count = (end - start).min(PART_OUTCOMES);
            spent += count;
            for (epoch, outcome) in self.read(count) {
                let level_mm = |it: Option<Outcome>| it?.level_mm();
                if level_mm(outcome) > self.kept[0].and_then(|it| level_mm(it.1)) {
                    self.kept[0] = Some((epoch, outcome));
                } else if outcome.is_none() && self.casts_doubt(epoch) {
                    self.kept[1].get_or_insert((epoch, None));
                }
            }
            if self.epochs.start == end {
                rows.extend(std::mem::take(&mut self.kept).into_iter().flatten());
            }
        }
        rows.sort_by_key(|it| it.0);
        rows
    }
}

impl Iterator for Rows {
    type Item = io::Result<String>;

    fn next(&mut self) -> Option<Self::Item> {
        let outcomes = match self.step_ms {
            _ if self.epochs.is_empty() => return None,
            Some(step_ms) if self.pick == Some(Pick::Max) => self.read_highest(step_ms),
            Some(step_ms) => self.read_steps(step_ms),
            None => self.read(PART_ROWS).collect(),
        };
        let mut text = String::new();
        for (epoch, outcome) in outcomes {
            if outcome.is_none() && self.unknown == UnknownRows::No {
                return Some(Err(io::Error::other("an outcome cannot be read")));
            }
            write_csv_row(&mut text, self.archive.json(epoch, outcome));
            // Reaches tick at different moments, and this is the same in all.
            if let Some(step_ms) = self.step_ms.filter(|_| self.pick.is_some()) {
                let start_ms = self.archive.schedule().tick_ms(epoch) / step_ms * step_ms;
                text.pop();
                text += &format!(",{:.3}\n", timestamp(start_ms));
            }
        }
        Some(Ok(text))
    }
}

pub const CSV_HEADER: &str = "reach,epoch,time_ms,time,status,level_mm,signature,bound_mm,datum\n";

pub fn write_csv_row(text: &mut String, outcome: OutcomeJson) {
    write_row(text, outcome).expect("a string has room");
}

fn write_row(text: &mut String, outcome: OutcomeJson) -> fmt::Result {
    let OutcomeJson { reach, epoch, time_ms, verdict, bound_mm, datum, .. } = outcome;
    write!(text, "{reach},{epoch},{time_ms},{:.3},", timestamp(time_ms))?;
    match verdict {
        Verdict::Signed { level_mm, signature } => {
            write!(text, "signed,{level_mm},{},", signature.to_text())?
        }
        Verdict::Missed => text.push_str("missed,,,"),
        Verdict::Unknown => text.push_str("unknown,,,"),
    }
    bound_mm.iter().try_for_each(|it| write!(text, "{it}"))?;
    match datum.map(DatumName::to_cell).unwrap_or_default() {
        // Some spreadsheets split at semicolons too.
        cell if cell.contains([',', ';', '"']) => {
            writeln!(text, ",\"{}\"", cell.replace('"', "\"\""))
        }
        cell => writeln!(text, ",{cell}"),
    }
}
