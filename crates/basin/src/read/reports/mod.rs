//! `basin reports`: what every gauge of a reach said in a span of time, checked against the reach's key.

mod fetch;
mod plot;
mod seating;

use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use basin_api::wire::text::Text;
use basin_api::wire::{DatumName, OutcomeJson, ReportsJson, VoucherJson};
use basin_archive::dates::When;
use basin_reading::{Epoch, Schedule};
use futures_util::TryStreamExt;

use self::fetch::{Relays, voucher_of};
use self::plot::Plot;
use self::seating::Seating;
use crate::read::history::Dates;
use crate::shared::progress::Progress;
use crate::shared::show;
use crate::shared::source::SourceArgs;
use crate::shared::system::{note, now_ms, say};

const HEADER: &str = "reach,epoch,time_ms,time,station,level_mm,reading_mm,bound_mm,\
                      signature,reading_signature,voucher,scale,reading_status,datum";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: SourceArgs,
    /// The moment to look around, like 2027-01-08T06:00:00Z [default: now]
    #[arg(long, value_name = "TIME", conflicts_with_all = ["from", "to"])]
    around: Option<When>,
    /// How far to look before and after that moment
    #[arg(long, default_value_t = 10, conflicts_with_all = ["from", "to"])]
    minutes: u32,
    #[command(flatten)]
    dates: Dates,
    /// Only one epoch in so many seconds, which makes days of reports quick
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    step: Option<u32>,
    /// Also draw the reports, in this SVG file
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

impl Args {
    fn epochs(&self, schedule: Schedule) -> Result<Range<Epoch>> {
        let margin_ms = u64::from(self.minutes) * 60_000;
        Ok(match (self.around, self.dates.span()?) {
            (Some(moment), _) => moment.widened_by_ms(margin_ms).epochs(schedule),
            (None, When::ANY) => schedule.epoch_at(now_ms().saturating_sub(margin_ms))..Epoch::MAX,
            (None, span) => span.epochs(schedule),
        })
    }
}

pub async fn run(args: Args) -> Result<()> {
    let (reach, key) = args.source.one_keyed_reach().await?;
    let asked = args.epochs(reach.schedule)?;
    let (relays, held) = Relays::find(&reach, key).await?;
    let mut epochs = asked.start.max(held.start)..asked.end.min(held.end);
    let seating = Seating::of(&relays.addresses, reach.id, &key, epochs.clone()).await;
    epochs.end = epochs.end.min(seating.closed_from.unwrap_or(Epoch::MAX));
    let every =
        (u64::from(args.step.unwrap_or(0)) * 1000).div_ceil(reach.schedule.period_ms).max(1);
    let mut plot = Plot::new(reach.id, reach.schedule, epochs.clone(), every);
    let (mut progress, mut last_voucher) = (Progress::new(reach.schedule), None);
    let (mut batches, mut unproved) = (pin!(relays.batches(epochs.clone(), every, &seating)), 0);
    let (mut without_reports, mut failure) =
        (epochs.end.saturating_sub(epochs.start).div_ceil(every), None);
    let mut unbounded = 0;
    while let Some(mut batch) = batches.try_next().await? {
        for json in &mut batch.epochs {
            if voucher_of(json).is_none_or(|it| !seating.bears_out(json, &it)) {
                unbounded += usize::from(json.outcome.bound_mm.take().is_some());
            }
            let mut rows = Vec::new();
            if last_voucher.is_none() {
                writeln!(rows, "{HEADER}")?;
            }
            write_rows(&mut rows, json, &mut last_voucher)?;
            say(String::from_utf8(rows)?.trim_end())?;
            if args.plot.is_some() {
                plot.add(json);
            }
        }
        unproved += batch.unproved;
        without_reports -= batch.epochs.len() as u64;
        failure = failure.or(batch.failures.into_iter().next());
        progress.show(batch.end, &epochs);
    }
    if unproved > 0 {
        note(format_args!("warning: left out {unproved} reports that the key does not bear out"));
    }
    if unbounded > 0 {
        note(format_args!(
            "warning: left out the bounds of {unbounded} epochs, since no relay proves which stations the reach had then"
        ));
    }
    ensure!(
        last_voucher.is_some(),
        "no relay has reports of {} from that time. They keep them for a week, unless `report_days` says otherwise",
        reach.id
    );
    if let Some(failure) = failure {
        note(format_args!(
            "warning: a relay that may have more reports failed to answer: {failure}"
        ));
    }
    if without_reports > 0 {
        note(format_args!("warning: found no report of {without_reports} epochs in that time"));
    }
    if let Some(path) = &args.plot {
        let svg = plot.draw(args.around.map(|it| *it.span_ms().start()))?;
        std::fs::write(path, svg).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

/// One row for each report. What proves the reading and the stations' keys is written only once.
fn write_rows(
    out: impl Write,
    json: &ReportsJson,
    last_voucher: &mut Option<VoucherJson>,
) -> io::Result<()> {
    let OutcomeJson { reach, epoch, time_ms, bound_mm, datum, .. } = json.outcome;
    let (reach, time, reading) =
        (reach.to_string(), show::time(time_ms), json.outcome.signed_reading());
    let (reading_mm, status) =
        (reading.map(|it| it.reading.level_mm), json.outcome.verdict.status());
    let mut proofs = (reading.map(|it| it.signature.to_text()), None);
    if json.voucher.is_some() && json.voucher != *last_voucher {
        proofs.1 = Some(serde_json::to_string(&json.voucher)?);
        last_voucher.clone_from(&json.voucher);
    }
    let mut rows = csv::Writer::from_writer(out);
    for report in &json.reports {
        // A spreadsheet would run such a name as a formula.
        let mark = if report.station.starts_with(['=', '+', '-', '@']) { "'" } else { "" };
        let said = (format!("{mark}{}", report.station), report.level_mm, reading_mm, bound_mm);
        let signatures = (report.signature.to_text(), std::mem::take(&mut proofs));
        let rest = (report.scale, status, datum.map(DatumName::to_cell));
        rows.serialize((&reach, epoch, time_ms, &time, said, signatures, rest))?;
    }
    rows.flush()
}
