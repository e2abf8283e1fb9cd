//! `basin verify`: checks saved readings, pages and reports, with no network.

mod json;
mod rows;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use basin_reading::{GroupKey, Quorum, SignedVoucher, Voucher, bound_mm};
use basin_relay::audit::genuine_page;
use basin_relay::wire::{OutcomeJson, PageJson, ReportsJson};
use encoding_rs_io::DecodeReaderBytesBuilder;
use rayon::prelude::*;

use crate::show;
use crate::source::read_key;
use crate::system::say;

/// So many are read, and then checked on every core.
const BATCH_CLAIMS: usize = 2048;
const FORGED: &str = "FORGED, or signed by another key";

#[derive(clap::Args)]
pub struct Args {
    /// The reach's key, as /v1/reaches/{reach}/key.pem gives it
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
    let mut checker = Checker { key, voucher: None, batch: Vec::new(), signed: 0, failed: 0 };
    let mut take = |claim| checker.take(claim);
    let read = match args.file.filter(|file| file.as_os_str() != "-") {
        Some(file) => (File::open(&file).map_err(Into::into))
            .and_then(|it| read_claims(it, &mut take))
            .with_context(|| format!("in {}", file.display())),
        None => read_claims(io::stdin(), &mut take).context("in standard input"),
    };
    checker.check_batch();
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

struct Checker {
    key: GroupKey,
    /// The last genuine one that the file has given.
    voucher: Option<Arc<Voucher>>,
    batch: Vec<(Claim, Option<Arc<Voucher>>)>,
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
            self.voucher = signed.verify(&self.key).ok().map(|()| signed.voucher.clone().into());
        }
        let is_unsigned = matches!(&claim, Claim::Outcome(it) if it.signed_reading().is_none());
        self.signed += u64::from(!is_unsigned);
        self.batch.push((claim, self.voucher.clone()));
        if self.batch.len() == BATCH_CLAIMS {
            self.check_batch();
        }
    }

    fn check_batch(&mut self) {
        let line = |(claim, voucher): (Claim, Option<Arc<Voucher>>)| {
            let finding = claim.check(&self.key, voucher.as_deref());
            let failed = finding.is_err();
            (failed, format!("{}  {}", claim.title(), finding.unwrap_or_else(show::hearsay)))
        };
        let (failures, lines): (Vec<_>, Vec<_>) = self.batch.par_drain(..).map(line).unzip();
        self.failed += failures.into_iter().map(u64::from).sum::<u64>();
        if !lines.is_empty() {
            // A reader that has gone away must not turn a forgery into a success.
            let _ = say(lines.join("\n"));
        }
    }
}

impl Claim {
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

    fn check(&self, key: &GroupKey, voucher: Option<&Voucher>) -> Result<String> {
        match self {
            Self::Outcome(outcome) => {
                let unproved =
                    outcome.bound_mm.map(|_| ", but not its bound: that takes the reports");
                return Ok(check_outcome(outcome, key)? + unproved.unwrap_or_default());
            }
            Self::Reports(json) => {
                let reading = check_outcome(&json.outcome, key)?;
                return Ok(format!("{reading}; {}", check_reports(json, voucher)?));
            }
            Self::Page(json) => ensure!(genuine_page(json, key).is_some(), FORGED),
            Self::Voucher(signed) => ensure!(signed.verify(key).is_ok(), FORGED),
        }
        Ok("verified".into())
    }
}

fn check_outcome(outcome: &OutcomeJson, key: &GroupKey) -> Result<String> {
    let Some(signed) = outcome.signed_reading() else {
        return Ok("no reading, so nothing to check".into());
    };
    ensure!(signed.verify(key).is_ok(), FORGED);
    Ok(format!("{}  verified", show::level(signed.reading.level_mm)))
}

fn check_reports(json: &ReportsJson, voucher: Option<&Voucher>) -> Result<String> {
    let OutcomeJson { reach, epoch, bound_mm: claimed_mm, .. } = json.outcome;
    let voucher = voucher.filter(|it| it.reach == reach && it.from_epoch <= epoch);
    let voucher = voucher.context("UNPROVED: no genuine voucher of this epoch comes before it")?;
    let mut levels = BTreeMap::new();
    for claim in &json.reports {
        let name = &claim.station;
        match claim.check(voucher, epoch).map(|it| levels.insert(it.station, it.level_mm)) {
            Ok(earlier) => ensure!(earlier.is_none(), "FALSE: {name} is counted twice"),
            Err(flaw) => bail!("the report of {name} {flaw}"),
        }
    }
    let (count, quorum) = (levels.len(), Quorum::of(voucher.stations.len()));
    let proved_mm = (json.outcome.signed_reading())
        .and_then(|it| bound_mm(it.reading.level_mm, levels.into_values(), quorum));
    let proved = proved_mm.map_or("no bound".into(), |mm| format!("a bound of {mm} mm"));
    match claimed_mm.filter(|_| claimed_mm != proved_mm) {
        Some(mm) => bail!("FALSE: bound_mm is {mm}, but the {count} reports prove {proved}"),
        None => Ok(format!("{count} genuine reports prove {proved}")),
    }
}
