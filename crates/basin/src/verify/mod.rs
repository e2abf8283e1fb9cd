//! `basin verify`: checks saved readings, pages and reports, with no network.

mod chunks;
mod decimals;
mod json;
mod rows;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use basin_reading::{GroupKey, Quorum, SignedReading, SignedVoucher, Voucher, bound_mm};
use basin_relay::Verifier;
use basin_relay::audit::genuine_page;
use basin_relay::in_order::InOrder;
use basin_relay::wire::{OutcomeJson, PageJson, ReportsJson, Verdict};
use encoding_rs_io::DecodeReaderBytesBuilder;

use crate::show;
use crate::source::read_key;
use crate::system::say;

/// So many signatures are checked in one job.
const BATCH_SIGNATURES: usize = 4096;
const FORGED: &str = "FORGED, or signed by another key";

#[derive(clap::Args)]
pub struct Args {
    /// The reach's key, from the authority or another source that you trust. A key from the server
    /// that gave the file proves nothing, since that server could have made both
    #[arg(long, value_name = "PEM")]
    key: PathBuf,
    /// Any JSON or CSV that Basin writes: outcomes, an export, a history, reports, or a dam's MQTT
    /// messages [default: standard input]
    file: Option<PathBuf>,
}

/// One thing that a file says.
enum Claim {
    Outcome(OutcomeJson),
    Page(Box<PageJson>),
    Reports(Box<ReportsJson>),
    Voucher(Box<SignedVoucher>),
}

/// Succeeds only if something is signed, and everything verifies.
pub fn run(args: Args) -> Result<()> {
    let key = read_key(&args.key)?;
    let mut checker = Checker {
        verifier: Verifier::new(key),
        voucher: None,
        batch: Vec::new(),
        batch_signatures: 0,
        checks: InOrder::default(),
        signed: 0,
        failed: 0,
    };
    let mut take = |claim| checker.take(claim);
    let read = match args.file.filter(|file| file.as_os_str() != "-") {
        Some(file) => (File::open(&file).map_err(Into::into))
            .and_then(|it| read_claims(it, &mut take))
            .with_context(|| format!("in {}", file.display())),
        None => read_claims(io::stdin(), &mut take).context("in standard input"),
    };
    checker.finish();
    read?;
    let Checker { signed, failed, .. } = checker;
    ensure!(failed == 0, "{failed} of {signed} signatures do not match {}", args.key.display());
    ensure!(signed > 0, "there is no signed reading to verify");
    Ok(())
}

fn read_claims(input: impl Read, take: &mut impl FnMut(Claim)) -> Result<()> {
    // PowerShell saves UTF-16.
    let mut text = BufReader::new(DecodeReaderBytesBuilder::new().strip_bom(true).build(input));
    let mut start = Vec::new();
    while start.trim_ascii().is_empty() && text.by_ref().take(1).read_to_end(&mut start)? > 0 {}
    let is_json = matches!(start.last(), Some(b'{' | b'['));
    let whole: &mut dyn BufRead = &mut start.as_slice().chain(text);
    match is_json || start.trim_ascii().is_empty() {
        true => json::read(BufReader::new(whole), take),
        false => rows::read(whole, take),
    }
}

/// Claims, each with the voucher that came before it.
type Batch = Vec<(Claim, Option<Arc<Voucher>>)>;

#[derive(Default)]
struct Findings {
    /// One for each claim.
    lines: String,
    failed: u64,
}

struct Checker {
    verifier: Verifier,
    /// The last genuine one that the file has given.
    voucher: Option<Arc<Voucher>>,
    batch: Batch,
    batch_signatures: usize,
    checks: InOrder<Findings>,
    signed: u64,
    failed: u64,
}

impl Checker {
    fn take(&mut self, mut claim: Claim) {
        if let Claim::Reports(json) = &mut claim
            && let Some(voucher) = json.voucher.take()
        {
            self.take(Claim::Voucher(Box::new(voucher.into())));
        }
        if let Claim::Voucher(signed) = &claim {
            self.voucher =
                signed.verify(&self.verifier.key).ok().map(|()| signed.voucher.clone().into());
        }
        let is_unsigned = matches!(&claim, Claim::Outcome(it) if it.signed_reading().is_none());
        self.signed += u64::from(!is_unsigned);
        self.batch_signatures +=
            if let Claim::Reports(it) = &claim { 1 + it.reports.len() } else { 1 };
        self.batch.push((claim, self.voucher.clone()));
        if self.batch_signatures >= BATCH_SIGNATURES {
            self.start_batch();
        }
    }

    fn start_batch(&mut self) {
        let (verifier, batch) = (self.verifier.clone(), std::mem::take(&mut self.batch));
        self.batch_signatures = 0;
        if let Some(findings) = self.checks.start(move || check_batch(&batch, &verifier)) {
            self.tell(findings);
        }
    }

    fn finish(&mut self) {
        self.start_batch();
        while let Some(findings) = self.checks.next() {
            self.tell(findings);
        }
    }

    fn tell(&mut self, Findings { lines, failed }: Findings) {
        self.failed += failed;
        // A reader that has gone away must not turn a forgery into a success.
        let _ = lines.strip_suffix('\n').map(say);
    }
}

fn check_batch(batch: &Batch, verifier: &Verifier) -> Findings {
    let readings = Vec::from_iter(batch.iter().filter_map(|(claim, _)| claim.reading()));
    let (mut are_genuine, mut findings) =
        (verifier.verify_each(&readings).into_iter(), Findings::default());
    for (claim, voucher) in batch {
        let finding = match claim.reading() {
            Some(_) if are_genuine.next() != Some(true) => Err(anyhow!(FORGED)),
            _ => claim.check_the_rest(&verifier.key, voucher.as_deref()),
        };
        findings.failed += u64::from(finding.is_err());
        findings.lines.extend([&claim.title(), "  ", &finding.unwrap_or_else(show::hearsay), "\n"]);
    }
    findings
}

impl Claim {
    fn reading(&self) -> Option<SignedReading> {
        match self {
            Self::Outcome(outcome) => outcome.signed_reading(),
            Self::Reports(json) => json.outcome.signed_reading(),
            Self::Page(_) | Self::Voucher(_) => None,
        }
    }

    fn title(&self) -> String {
        let of_outcome = |&OutcomeJson { reach, epoch, time_ms, .. }| {
            format!("{}  {reach}  epoch {epoch}", show::time(time_ms))
        };
        match self {
            Self::Outcome(outcome) => of_outcome(outcome),
            Self::Reports(json) => of_outcome(&json.outcome),
            Self::Page(json) => {
                let page = &json.page;
                format!("page  {}  epochs {} to {}", page.reach, page.first_epoch, page.last_epoch)
            }
            Self::Voucher(signed) => {
                format!("voucher  {}  roster {}", signed.voucher.reach, signed.voucher.generation)
            }
        }
    }

    /// The caller has checked its reading.
    fn check_the_rest(&self, key: &GroupKey, voucher: Option<&Voucher>) -> Result<String> {
        match self {
            Self::Outcome(outcome) => {
                let unproved =
                    outcome.bound_mm.map(|_| ", but not its bound: that takes the reports");
                return Ok(describe(outcome) + unproved.unwrap_or_default());
            }
            Self::Reports(json) => {
                let reading = describe(&json.outcome);
                return Ok(format!("{reading}; {}", check_reports(json, voucher)?));
            }
            Self::Page(json) => ensure!(genuine_page(json, key).is_some(), FORGED),
            Self::Voucher(signed) => ensure!(signed.verify(key).is_ok(), FORGED),
        }
        Ok("verified".into())
    }
}

fn describe(genuine: &OutcomeJson) -> String {
    match genuine.verdict {
        Verdict::Signed { level_mm, .. } => format!("{}  verified", show::level(level_mm)),
        Verdict::Missed => "no reading, so nothing to check".into(),
        Verdict::Unknown => "unknown to its source, so nothing to check".into(),
    }
}

fn check_reports(json: &ReportsJson, voucher: Option<&Voucher>) -> Result<String> {
    let OutcomeJson { reach, epoch, bound_mm: claimed_mm, .. } = json.outcome;
    let voucher = voucher.filter(|it| it.reach == reach && it.from_epoch <= epoch);
    let voucher = voucher.context("UNPROVED: no genuine voucher of this epoch comes before it")?;
    let tick_ms = voucher.schedule.tick_ms(epoch);
    ensure!(json.outcome.time_ms == tick_ms, "FALSE: this epoch's time is {}", show::time(tick_ms));
    let mut levels = BTreeMap::new();
    for claim in &json.reports {
        let name = &claim.station;
        match claim.check(voucher, epoch).map(|it| levels.insert(it.station, it.level_mm)) {
            Ok(earlier) => ensure!(earlier.is_none(), "FALSE: {name} is counted twice"),
            Err(flaw) => bail!("the report of {name} {flaw}"),
        }
    }
    let (count, quorum) = (levels.len(), Quorum::of(voucher.stations.len()));
    let proved_mm = (json.outcome.signed_reading().filter(|_| json.has_one_scale()))
        .and_then(|it| bound_mm(it.reading.level_mm, levels.into_values(), quorum));
    let proved = proved_mm.map_or("no bound".into(), |mm| format!("a bound of {mm} mm"));
    match claimed_mm.filter(|_| claimed_mm != proved_mm) {
        Some(mm) => bail!("FALSE: bound_mm is {mm}, but the {count} reports prove {proved}"),
        None => Ok(format!("{count} genuine reports prove {proved}")),
    }
}
