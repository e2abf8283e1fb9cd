//! A hostile station, witness or relay, for tests: the real daemon around a lying machine.

mod http;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use basin_adversary::fellows::Fellows;
use basin_adversary::liar::{Habits, Liar, Strategy};
use basin_node::{CharterFile, Hooks, StationConfig, WitnessConfig};
use basin_reading::Roster;
use basin_relay::Relay;
use clap::{Args, Parser};

use self::http::Forger;

/// A hostile member of a basin, for tests. `basin up --liars FILE` starts these.
#[derive(Parser)]
#[command(name = "basin-liar", version)]
enum Command {
    /// Run a lying station
    Station(Part),
    /// Run a lying witness
    Witness(Part),
    /// Run a relay that serves forgeries (strategy false-history)
    Relay(Part),
}

#[derive(Args)]
struct Part {
    /// The configuration that the honest process would have
    config: PathBuf,
    #[arg(long)]
    strategy: Strategy,
    /// The fellow liars, as `basin up` lists them
    #[arg(long)]
    liars: PathBuf,
    /// For `patient` liars: options as for `basin-sim measure`, in one string
    #[arg(long, env = "BASIN_LIAR_HABITS", default_value = "", allow_hyphen_values = true)]
    habits: Habits,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Station(part) => station(&part),
        Command::Witness(part) => witness(&part),
        Command::Relay(part) => relay(&part),
    }
}

fn station(part: &Part) -> Result<()> {
    let charter = CharterFile::load(&StationConfig::load(&part.config)?.charter)?;
    let fellows = Fellows::load(&part.liars, Some(charter.reach))?;
    basin_node::run_station_with(&part.config, hooks(part, fellows, charter))
}

/// Under `mixed`, what a witness says over HTTP follows the draws of its first reach.
fn witness(part: &Part) -> Result<()> {
    let config = WitnessConfig::load(&part.config)?;
    let charter = CharterFile::load(config.charters.first().context("the witness has no reach")?)?;
    let fellows = Fellows::load(&part.liars, None)?;
    basin_node::run_witness_with(&part.config, hooks(part, fellows, charter))
}

fn hooks(&Part { strategy, habits, .. }: &Part, fellows: Fellows, charter: Roster) -> Hooks {
    let playing = move |now_ms| strategy.in_epoch(&charter, charter.schedule.epoch_at(now_ms));
    let hooks = Hooks::new(move |setup| {
        let gang = fellows.gang(&setup).with_habits(habits);
        Box::new(Liar::new(setup, strategy, gang))
    });
    hooks.with_router(move |api| Forger::new(playing.clone()).wrap(api))
}

fn relay(part: &Part) -> Result<()> {
    ensure!(part.strategy == Strategy::FalseHistory, "a relay can only serve false-history");
    basin_node::start_logging();
    let relay = Relay::open(&basin_relay::Config::load(&part.config)?)?;
    Ok(relay.wrap(|api| Forger::new(|_| Strategy::FalseHistory).wrap(api)).run(&part.config)?)
}
