//! `basin verify`: checks saved readings, pages and reports, with no network.

mod chunks;
mod decimals;
mod json;
mod pages;
mod rows;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use basin_api::wire::{OutcomeJson, PageJson, ReportJson, ReportsJson, Verdict};
use basin_reading::{
    GroupKey, NodeKey, Quorum, Reading, SignedReading, SignedVoucher, Voucher, bound_mm,
};
use basin_relay::Verifier;
use basin_relay::audit::genuine_page;
use basin_relay::in_order::InOrder;

use self::pages::{Listing, Pages, Seats};
use super::as_saved;
use crate::shared::show;
use crate::shared::source::read_key;
use crate::shared::system::say;

/// So many signatures are checked in one job.
const BATCH_SIGNATURES: usize = 4096;
const FORGED: &str = "FORGED, or signed by another key";

#[derive(clap::Args)]
pub struct Args {
    /// The reach's key, from the authority or another source that you trust. A key from the server
    /// that gave the file proves nothing, since that server could have made both
    #[arg(long, value_name = "PEM")]
    key: PathBuf,
    /// The pages of the reports' epochs, as `basin export` writes them. Without its page, a bound is unproved
    #[arg(long, value_name = "FILE")]
    pages: Option<PathBuf>,
    /// Any JSON or CSV that Basin writes: outcomes, an export, a history, reports, or a dam's MQTT
    /// messages [default: standard input]
    file: Option<PathBuf>,
}

/// One thing that a file says.
enum Claim {
    Outcome(OutcomeJson),
    /// A dam's message of quality 6, with the last signed reading that the dam had.
    Bracketed(Option<OutcomeJson>),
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
        given_pages: args
            .pages
            .as_deref()
            .map(|it| read_pages(it, &key))
            .transpose()?
            .unwrap_or_default(),
        pages: Pages::default(),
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

fn read_pages(file: &Path, key: &GroupKey) -> Result<Pages> {
    let mut pages = Pages::default();
    let mut take = |claim| {
        if let Claim::Page(json) = claim {
            pages.add_if_genuine(json, key);
        }
    };
    let read = File::open(file).map_err(Into::into).and_then(|it| read_claims(it, &mut take));
    read.with_context(|| format!("in {}", file.display())).map(|()| pages)
}

fn read_claims(input: impl Read, take: &mut impl FnMut(Claim)) -> Result<()> {
    let mut text = BufReader::new(as_saved(input));
    let mut start = Vec::new();
    while start.trim_ascii().is_empty() && text.by_ref().take(1).read_to_end(&mut start)? > 0 {}
    let is_json = matches!(start.last(), Some(b'{' | b'['));
    let whole: &mut dyn BufRead = &mut start.as_slice().chain(text);
    match is_json || start.trim_ascii().is_empty() {
        true => json::read(BufReader::new(whole), take),
        false => rows::read(whole, take),
    }
}

/// Claims, each with the voucher that came before it, and reports with their epoch's page.
type Batch = Vec<(Claim, Option<Arc<Voucher>>, Option<Listing>)>;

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
    given_pages: Pages,
    /// Those in the file itself.
    pages: Pages,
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
        if let Claim::Page(json) = &claim {
            self.pages.add_among_the_newest(json);
        }
        let is_unsigned =
            matches!(claim, Claim::Outcome(_) | Claim::Bracketed(_)) && claim.reading().is_none();
        self.signed += u64::from(!is_unsigned);
        self.batch_signatures +=
            if let Claim::Reports(it) = &claim { 1 + it.reports.len() } else { 1 };
        self.batch.push((claim, self.voucher.clone(), None));
        if self.batch_signatures >= BATCH_SIGNATURES {
            self.start_batch();
        }
    }

    fn start_batch(&mut self) {
        let (verifier, mut batch) = (self.verifier.clone(), std::mem::take(&mut self.batch));
        for (claim, _, page) in &mut batch {
            if let Claim::Reports(json) = claim {
                let epoch = json.outcome.epoch;
                *page = self.given_pages.of(epoch).or_else(|| self.pages.of(epoch));
            }
        }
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
    let readings = Vec::from_iter(batch.iter().filter_map(|(claim, ..)| claim.reading()));
    let (mut are_genuine, mut findings) =
        (verifier.verify_each(&readings).into_iter(), Findings::default());
    for (claim, voucher, page) in batch {
        let finding = match claim.reading() {
            Some(signed) if are_genuine.next() != Some(true) => {
                let is_signed = |level_mm| {
                    let reading = Reading { level_mm, ..signed.reading };
                    SignedReading { reading, ..signed }.verify(&verifier.key).is_ok()
                };
                Err(anyhow!(misread(signed.reading.level_mm, is_signed).unwrap_or(FORGED.into())))
            }
            _ => claim.check_the_rest(&verifier.key, voucher.as_deref(), page.as_ref()),
        };
        findings.failed += u64::from(finding.is_err());
        findings.lines.extend([&claim.title(), "  ", &finding.unwrap_or_else(show::hearsay), "\n"]);
    }
    findings
}

/// `3.000` and `3,000` are each 3 in some countries, and 3000 in others. If the other of the two is what was
/// signed, the file's format is at fault, and not the signer.
fn misread(level_mm: i32, is_signed: impl Fn(i32) -> bool) -> Option<String> {
    let others = [level_mm.checked_mul(1000), (level_mm % 1000 == 0).then_some(level_mm / 1000)];
    let signed_mm = others.into_iter().flatten().find(|it| *it != level_mm && is_signed(*it))?;
    Some(format!(
        "UNCLEAR: {signed_mm} mm is signed, and the file's number reads as {level_mm} mm. Save numbers without \
         decimals or separators of thousands"
    ))
}

impl Claim {
    fn reading(&self) -> Option<SignedReading> {
        match self {
            Self::Outcome(outcome) => outcome.signed_reading(),
            Self::Bracketed(last) => last.as_ref()?.signed_reading(),
            Self::Reports(json) => json.outcome.signed_reading(),
            Self::Page(_) | Self::Voucher(_) => None,
        }
    }

    fn title(&self) -> String {
        let of_outcome = |&OutcomeJson { reach, epoch, time_ms, .. }| {
            format!("{}  {reach}  epoch {epoch}", show::time(time_ms))
        };
        match self {
            Self::Outcome(outcome) | Self::Bracketed(Some(outcome)) => of_outcome(outcome),
            Self::Bracketed(None) => "a dam's message".into(),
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
    fn check_the_rest(
        &self,
        key: &GroupKey,
        voucher: Option<&Voucher>,
        page: Option<&Listing>,
    ) -> Result<String> {
        match self {
            Self::Outcome(outcome) => {
                let unproved =
                    outcome.bound_mm.map(|_| ", but not its bound: that takes the reports");
                return Ok(describe(outcome) + unproved.unwrap_or_default());
            }
            Self::Bracketed(last) => {
                let last = last.as_ref().map(|it| describe(it) + ", but ").unwrap_or_default();
                return Ok(last + "no signature covers the level in `bracketed`");
            }
            Self::Reports(json) => {
                let reading = describe(&json.outcome);
                let page = page.and_then(|it| it.seats(key));
                return Ok(format!(
                    "{reading}; {}",
                    check_reports(json, voucher, page.as_deref())?
                ));
            }
            Self::Page(json) => ensure!(genuine_page(json, key).is_some(), FORGED),
            Self::Voucher(signed) => ensure!(signed.verify(key).is_ok(), FORGED),
        }
        Ok("verified".into())
    }
}

fn describe(genuine: &OutcomeJson) -> String {
    match genuine.verdict {
        Verdict::Signed { level_mm, .. } => {
            let unsigned =
                genuine.datum.map(|it| format!(" (above {it}, which no signature covers)"));
            format!("{}  verified{}", show::level(level_mm), unsigned.unwrap_or_default())
        }
        Verdict::Missed => "no reading, so nothing to check".into(),
        Verdict::Unknown => "unknown to its source, so nothing to check".into(),
    }
}

fn check_reports(
    json: &ReportsJson,
    voucher: Option<&Voucher>,
    page: Option<&Seats>,
) -> Result<String> {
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
            Err(flaw) => {
                let is_signed = |level_mm| {
                    ReportJson { level_mm, ..claim.clone() }.check(voucher, epoch).is_ok()
                };
                let flaw = misread(claim.level_mm, is_signed)
                    .map_or(flaw.to_string(), |it| format!("is {it}"));
                bail!("the report of {name} {flaw}")
            }
        }
    }
    let (count, quorum) = (levels.len(), Quorum::of(voucher.stations.len()));
    let bound_of = |quorum, counts: &dyn Fn(&NodeKey) -> bool| {
        let signed = json.outcome.signed_reading().filter(|_| json.has_one_scale())?;
        let counted = levels.iter().filter(|(station, _)| counts(station)).map(|(_, mm)| *mm);
        bound_mm(signed.reading.level_mm, counted, quorum)
    };
    let given_mm = bound_of(quorum, &|_| true);
    let given = given_mm.map_or("no bound".into(), |mm| format!("a bound of {mm} mm"));
    if let Some(mm) = claimed_mm.filter(|_| claimed_mm != given_mm) {
        bail!("FALSE: bound_mm is {mm}, but the {count} reports prove {given}");
    }
    let paged = page.filter(|it| it.reach == reach).map(|it| &it.stations);
    // A server may have given the voucher from before the reach grew, by which fewer lie.
    let paged_mm = paged.and_then(|all| {
        bound_of(Quorum::of(all.len().max(quorum.stations())), &|key| all.contains(key))
    });
    Ok(match (paged, paged_mm) {
        _ if paged_mm == given_mm => format!("{count} genuine reports prove {given}"),
        (None, _) => format!(
            "{count} genuine reports give {given}, which is unproved without the epoch's page"
        ),
        (Some(_), None) => format!(
            "{count} reports give {given}, which is unproved: the epoch's page lists other stations"
        ),
        (Some(_), Some(mm)) => format!(
            "{count} reports give {given}, but those of the page's stations prove only {mm} mm"
        ),
    })
}
