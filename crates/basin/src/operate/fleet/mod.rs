//! `basin fleet` and `basin may-restart`: every reach's health, from its witnesses and relays.
//!
//! [`ask`] fetches each witness's signed report. [`view`] keeps what no lying witness can have
//! decided alone, and [`words`] explains it. [`terminal`] and [`page`] show it, and [`restart`] acts on it.
//! [`relays`] adds whether residents have a source.

mod ask;
pub mod charters;
mod claims;
mod closed;
mod page;
mod quorum;
pub mod relays;
pub mod restart;
mod terminal;
#[cfg(test)]
mod tests;
mod view;
mod words;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use basin_protocol::roster::Rosters;
use futures_util::{StreamExt, stream};

use self::charters::Found;
use self::closed::Ended;
use self::relays::Relays;
pub use self::view::ReachView;
pub use self::words::{may_await_stations, takes_stations_for_lost};
use crate::shared::missing_reaches::warn_of_missing_reaches;
use crate::shared::reported;
use crate::shared::system::{note, now_ms, say};

/// A witness takes only so many connections from its operators.
const REACHES_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// A basin's directory, or any directory that holds the charters of its reaches
    dir: PathBuf,
    /// Only this reach, with a line for each of its stations and witnesses
    #[arg(long)]
    reach: Option<basin_reading::ReachId>,
    /// Print an array with an object for each reach
    #[arg(long)]
    json: bool,
    /// Fail unless every reach is signing, with a margin of at least 3 (or all of a small reach's
    /// stations), a witness to spare, and a source for its residents
    #[arg(long)]
    check: bool,
    /// Serve the view as a web page. It has no login, so listen only where operators can connect
    #[arg(long, value_name = "HOST:PORT", num_args = 0..=1, conflicts_with_all = ["json", "check"])]
    #[arg(default_missing_value = "127.0.0.1:6990")]
    serve: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let mut found = Found::in_dir(&args.dir, args.reach)?;
    if let Some(address) = &args.serve {
        return page::serve(address, &args.dir, args.reach).await;
    }
    let relays = Relays::ask(&args.dir, args.reach);
    let (mut views, ()) =
        tokio::join!(survey(&mut found.reaches), warn_of_missing_reaches(&args.dir));
    let relays =
        relays.await.map_err(|it| found.faults.push(format!("{it:#}"))).unwrap_or_default();
    relays.count_for(&mut views);
    relays.faults().iter().for_each(|it| note(format_args!("warning: {it}")));
    let ended = Ended::among(&found.reaches, &args.dir).await;
    ended
        .iter()
        .filter(|it| it.awaits_its_last_page)
        .for_each(|it| note(format_args!("warning: {it}")));
    // A closed pipe must not hide a failed check.
    let said = match args.json {
        true => say(serde_json::to_string_pretty(&views)?),
        false if views.is_empty() => ended.iter().try_for_each(say),
        false => say(terminal::text(&views, args.reach.is_some())),
    };
    found.check()?;
    ensure!(
        views.is_empty() || views.iter().any(ReachView::is_answered),
        "no witness answers: is the basin up?"
    );
    let failing = views.iter().filter(|it| !it.is_safe()).map(|it| it.reach.to_string());
    let failing = Vec::from_iter(failing.chain(relays.unable_to_warn()));
    ensure!(!args.check || failing.is_empty(), "the check fails for {}", words::list(&failing));
    said
}

/// Each open reach's health, worst first. It adds the later rosters that it learns to `reaches`.
pub async fn survey(reaches: &mut [Rosters]) -> Vec<ReachView> {
    let (answers, now_ms) = (ask::all(reaches).await, now_ms());
    let has_ended = |it: &Rosters| it.newest().phase(now_ms, None).has_ended();
    let open = reaches.iter().zip(answers).filter(|(it, _)| !has_ended(it));
    let views = open.map(|(it, answers)| (it, ReachView::of(it, answers, now_ms)));
    let views = Vec::from_iter(views.map(|(rosters, view)| with_the_river(rosters, view, now_ms)));
    let mut views: Vec<_> = stream::iter(views).buffered(REACHES_AT_ONCE).collect().await;
    views.sort_by_key(ReachView::rank);
    views
}

/// Adds where the river stands, if no reading says so.
async fn with_the_river(rosters: &Rosters, mut view: ReachView, now_ms: u64) -> ReachView {
    if !view.signing {
        let witnesses = rosters.in_force(now_ms).witnesses.iter().zip(&view.witnesses);
        let answering = witnesses.filter(|(_, it)| it.answers).map(|(it, _)| it.http.as_str());
        view.reported = reported::ask(rosters, Vec::from_iter(answering)).await;
        view.notes.extend(reported::sentence(view.reported));
    }
    view
}
