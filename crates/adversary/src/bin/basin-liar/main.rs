//! A hostile station, witness or relay, for tests: the real daemon around a lying machine.

mod fellows;
mod http;
mod leaders;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use basin_adversary::liar::{Liar, Strategy};
use basin_node::{CharterFile, Hooks, StationConfig, WitnessConfig, keys};
use basin_reading::ReachId;
use basin_relay::Relay;
use clap::{Args, Parser};

use self::fellows::Fellows;
use self::http::Forger;

/// A hostile member of a basin, for tests. `basin up --liars FILE` starts these.
#[derive(Parser)]
#[command(name = "basin-liar", version)]
enum Command {
    /// Run a lying station
    Station(Part),
    /// Run a witness that stamps and closes anything (strategy equivocate)
    Witness(Part),
    /// Run a relay that serves forgeries (strategy false-history)
    Relay(Part),
    /// List a reach's founders in the order in which they lead, to put liars where they hurt most
    Leaders {
        reach: ReachId,
        #[arg(value_parser = clap::value_parser!(u8).range(1..))]
        stations: u8,
    },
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
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Station(part) => station(&part),
        Command::Witness(part) => witness(&part),
        Command::Relay(part) => relay(&part),
        Command::Leaders { reach, stations } => {
            println!("{}", leaders::names(reach, stations).join("\n"));
            Ok(())
        }
    }
}

fn station(part: &Part) -> Result<()> {
    let (config, strategy) = (StationConfig::load(&part.config)?, part.strategy);
    let charter = CharterFile::load(&config.charter)?;
    let fellows = Fellows::load(&part.liars, Some(charter.reach))?;
    let playing = move |now_ms| strategy.in_epoch(&charter, charter.schedule.epoch_at(now_ms));
    let forger = Forger::new(Some(keys::load_identity(&config.identity)?), playing);
    let hooks = Hooks::new(move |setup| {
        let gang = fellows.gang(&setup);
        Box::new(Liar::station(setup, strategy, gang))
    });
    basin_node::run_station_with(&part.config, hooks.with_router(|api| forger.wrap(api)))
}

fn witness(part: &Part) -> Result<()> {
    ensure!(part.strategy == Strategy::Equivocate, "a witness can only equivocate");
    let config = WitnessConfig::load(&part.config)?;
    let fellows = Fellows::load(&part.liars, None)?;
    let identity = keys::load_identity(&config.identity)?;
    let forger = Forger::new(Some(identity), |_| Strategy::FalseHistory);
    let hooks = Hooks::new(move |setup| {
        let gang = fellows.gang(&setup);
        Box::new(Liar::witness(setup, gang))
    });
    basin_node::run_witness_with(&part.config, hooks.with_router(|api| forger.wrap(api)))
}

fn relay(part: &Part) -> Result<()> {
    ensure!(part.strategy == Strategy::FalseHistory, "a relay can only serve false-history");
    basin_node::start_logging();
    let relay = Relay::open(&basin_relay::Config::load(&part.config)?)?;
    let forger = Forger::new(None, |_| Strategy::FalseHistory);
    Ok(relay.wrap(|api| forger.wrap(api)).run()?)
}
