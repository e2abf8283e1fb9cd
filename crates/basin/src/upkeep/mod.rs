//! A daemon's slow chores, in a thread beside it: changing to the next wire format, deleting old
//! history and reports, copying spare reports and lost history, and reading the site's own figures.

mod changeover;
mod figures;
mod last_reports;
mod lost_history;
mod programs;
mod pruning;
mod readiness;
mod receipts;
mod spares;
pub mod taking_over;

use std::path::Path;
use std::time::Duration;
use std::{process, thread};

use anyhow::Result;
use basin_api::client::Client;
use basin_cluster::Role;
use basin_node::Upkeep;

pub use self::programs::Programs;
use crate::shared::system::block_on;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// It does not return if the node has to run another installed program than this one.
pub fn start(role: Role, config: &Path) -> Result<Upkeep> {
    basin_node::start_logging();
    basin_node::ignore_hangups()?;
    let (programs, upkeep) = (Programs::of(config), Upkeep::default());
    // An update's trial would otherwise run a program that the witnesses no longer hear, and fail.
    if role == Role::Station {
        programs.take_over_if(|| block_on(changeover::has_been_missed(config)))?;
    }
    block_on(programs.resume())?;
    let (shared, config) = (upkeep.clone(), config.to_owned());
    let chores = async move {
        let client = Client::new(REQUEST_TIMEOUT);
        tokio::select! {
            never = readiness::watch(&programs, &upkeep) => match never {},
            never = figures::watch(&upkeep, &config), if role == Role::Station => match never {},
            never = pruning::run(&client, &upkeep) => match never {},
            never = receipts::run(&client, &upkeep, &config), if role == Role::Witness => match never {},
            never = spares::run(&client, &upkeep), if role == Role::Witness => match never {},
            never = last_reports::run(&client, &upkeep), if role == Role::Witness => match never {},
            never = lost_history::run(&client, &upkeep, &config), if role == Role::Witness => match never {},
            () = changeover::wait(role, &client, &upkeep) => programs.change_to_next(),
        }
    };
    thread::Builder::new().name("upkeep".into()).spawn(move || {
        let Err(error) = block_on(chores);
        tracing::error!("cannot go on: {error:#}");
        basin_node::flush_log();
        process::exit(1)
    })?;
    Ok(shared)
}

/// The chores keep the pace of the epochs. It is brisk until the daemon has opened its reaches.
fn shortest_period(upkeep: &Upkeep) -> Duration {
    const OPENING_MS: u64 = 250;
    let periods_ms = upkeep.reaches().into_iter().map(|it| it.archive.schedule().period_ms);
    Duration::from_millis(periods_ms.min().unwrap_or(OPENING_MS))
}
