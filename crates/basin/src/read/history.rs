//! `basin export` and `basin audit`: a reach's whole history, and the proof that it is whole.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, BufWriter};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use basin_api::client::{Client, rosters_path};
use basin_api::wire::Encoded;
use basin_archive::dates::When;
use basin_protocol::roster::Rosters;
use basin_relay::audit::Extent;
use basin_relay::export::Export;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::timeout;

use super::as_saved;
use crate::shared::progress::Progress;
use crate::shared::source::{REQUEST_TIMEOUT, Reach, SourceArgs, read_key};
use crate::shared::system::{now_ms, say};

/// What a pipe holds.
const READ_BYTES: usize = 64 * 1024;

/// An export waits so long for each answer about later rosters, at its first try and at its second.
const ROSTERS_WAITS: [Duration; 2] = [Duration::from_secs(1), REQUEST_TIMEOUT];

#[derive(clap::Args)]
pub struct AuditArgs {
    /// The reach's key, from the authority or another source that you trust. A key from the server
    /// that gave the file proves nothing, since that server could have made both
    #[arg(long, value_name = "PEM")]
    key: PathBuf,
    // Lets an excerpt pass. Off, since a history without its first or last page would pass too.
    // Turn it on for a stretch that you cut out yourself. No gain was measured
    // (journal/relays/true-answers.md).
    /// The file is only a stretch of the history: it may begin late, and lack its last page
    #[arg(long)]
    part: bool,
    /// What `basin export` wrote, or - for standard input
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct Dates {
    /// The first time or day, like 2027-01-08T06:00:00Z or 2027-01-08
    #[arg(long, value_name = "TIME")]
    from: Option<When>,
    /// The last time or day
    #[arg(long, value_name = "TIME")]
    to: Option<When>,
}

impl Dates {
    pub fn span(&self) -> Result<When> {
        let [from, to] = [self.from, self.to].map(|it| it.unwrap_or(When::ANY));
        from.until(to).ok().context("--from is after --to")
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "With dates it writes the whole pages that cover them, for `basin audit --part`."
)]
pub struct ExportArgs {
    #[command(flatten)]
    source: SourceArgs,
    #[command(flatten)]
    dates: Dates,
}

pub async fn export(ExportArgs { source, dates }: ExportArgs) -> Result<()> {
    let span = dates.span()?;
    let (reach, key) = source.one_keyed_reach().await?;
    let roster = reach.rosters.as_ref().map(|it| it.in_force(now_ms()).shared());
    let (schedule, closed_from) = (reach.schedule, reach.closed_from());
    let (rosters, servers) = rosters_and_servers(reach.clone()).await;
    let export = Export { reach: reach.id, schedule, key, servers, roster, closed_from, rosters };
    let (mut out, mut progress) =
        (BufWriter::new(io::stdout().lock()), Progress::new(reach.schedule));
    let show = |next, all: &_| progress.show(next, all);
    Ok(export.write_pages_of(span.epochs(reach.schedule), &mut out, show).await?)
}

/// The rosters that give the readings their datums, and the servers whose readings they cover.
///
/// Silence does not show that there is no later roster. Unless a quorum of witnesses says so, a server that has not
/// said so itself may hold readings on a later datum, and is left out.
async fn rosters_and_servers(mut reach: Reach) -> (Option<Arc<Rosters>>, Vec<String>) {
    let mut servers = Vec::from_iter(reach.servers.iter().map(|it| it.address.clone()));
    let mut agreeing = BTreeSet::new();
    for wait in ROSTERS_WAITS {
        let (client, mut learner) = (Client::new(wait), reach.clone());
        if timeout(wait * 3, learner.catch_up(&client)).await.is_ok() {
            reach = learner;
        }
        let Some(rosters) = &reach.rosters else { return (None, servers) };
        let (newest, path) = (rosters.newest(), rosters_path(rosters.newest()));
        let witnesses = || newest.witnesses.iter().map(|it| &it.http);
        let ask = async |server: &String| {
            let later = client.get_json::<Vec<Encoded>>(server, &path).await.ok()?;
            later.is_empty().then(|| server.clone())
        };
        let asked = BTreeSet::from_iter(witnesses().chain(&servers));
        let mut answers = FuturesUnordered::from_iter(asked.into_iter().map(&ask));
        agreeing.clear();
        while let Some(answer) = answers.next().await {
            agreeing.extend(answer);
            let count = witnesses().filter(|it| agreeing.contains(*it)).count();
            if count >= newest.witness_quorum().settling() {
                return (Some(Arc::new(rosters.clone())), servers.clone());
            }
        }
    }
    servers.retain(|it| agreeing.contains(it));
    (reach.rosters.map(Arc::new), servers)
}

pub fn audit(AuditArgs { key, part, file }: AuditArgs) -> Result<()> {
    let (key, name) = (read_key(&key)?, file.display());
    let extent = if part { Extent::Part } else { Extent::Whole };
    let report = if file.as_os_str() == "-" {
        basin_relay::audit::audit(
            &key,
            extent,
            BufReader::with_capacity(READ_BYTES, as_saved(io::stdin())),
        )
    } else {
        let opened = File::open(&file).with_context(|| format!("cannot read {name}"))?;
        basin_relay::audit::audit(
            &key,
            extent,
            BufReader::with_capacity(READ_BYTES, as_saved(opened)),
        )
    };
    say(report.with_context(|| format!("{name} fails the audit"))?)
}
