//! `basin export` and `basin audit`: a reach's whole history, and the proof that it is whole.

use std::fs::File;
use std::io::{self, BufReader, BufWriter};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use basin_relay::audit::Extent;
use basin_relay::export::Export;

use crate::source::{SourceArgs, read_key};
use crate::system::{now_ms, say};

#[derive(clap::Args)]
pub struct AuditArgs {
    /// The reach's key, as /v1/reaches/{reach}/key.pem gives it
    #[arg(long, value_name = "PEM")]
    key: PathBuf,
    // Lets an excerpt pass. Off, since a history without its first or last page would pass too.
    // Turn it on for a stretch that you cut out yourself. No gain was measured
    // (journal/true-answers.md).
    /// The file is only a stretch of the history: it may begin late, and lack its last page
    #[arg(long)]
    part: bool,
    /// What `basin export` wrote, or - for standard input
    file: PathBuf,
}

pub async fn export(source: SourceArgs) -> Result<()> {
    let [reach] = &source.reaches().await?[..] else {
        bail!("there are several reaches: name one with --reach");
    };
    let key = reach.key().with_context(|| {
        format!("no key of {} is pinned on this host: wait for it, or give --keys", reach.id)
    })?;
    let servers = reach.servers.iter().map(|server| server.address.clone()).collect();
    let roster = reach.rosters.as_ref().map(|it| it.in_force(now_ms()).shared());
    let export = Export { reach: reach.id, schedule: reach.schedule, key, servers, roster };
    Ok(export.write_to(&mut BufWriter::new(io::stdout().lock())).await?)
}

pub fn audit(AuditArgs { key, part, file }: AuditArgs) -> Result<()> {
    let (key, name) = (read_key(&key)?, file.display());
    let extent = if part { Extent::Part } else { Extent::Whole };
    let report = if file.as_os_str() == "-" {
        basin_relay::audit::audit(&key, extent, io::stdin().lock())
    } else {
        let opened = File::open(&file).with_context(|| format!("cannot read {name}"))?;
        basin_relay::audit::audit(&key, extent, BufReader::new(opened))
    };
    say(report.with_context(|| format!("{name} fails the audit"))?)
}
