//! The commands that run one process of a basin until it is stopped.

use std::path::PathBuf;

use anyhow::Result;
use basin_cluster::Role;

use crate::joining::applicant;
use crate::shared::system;
use crate::shared::system::block_on;
use crate::upkeep;

/// Like every station, one that has left stops when it cannot write, so that it is started again.
const KEEP_STATION_WHOLE: basin_node::KeepWhole = |archive, rosters, key, relays, dir| {
    let stop = |error| {
        system::note(format_args!("error: cannot go on: {:#}", anyhow::Error::from(error)));
        std::process::exit(1)
    };
    Ok(basin_relay::leaver::keep_whole(archive, rosters, key, relays, dir, stop)?)
};

/// A witness has other reaches to serve, so it only tries again.
const KEEP_WITNESS_WHOLE: basin_node::KeepWhole = |archive, rosters, key, relays, dir| {
    Ok(basin_relay::leaver::keep_whole(archive, rosters, key, relays, dir, drop)?)
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one gauge station
    Station { config: PathBuf },
    /// Run one witness
    Witness { config: PathBuf },
    /// Run one relay
    Relay { config: PathBuf },
    /// Serve verified readings to a spillway controller, over Modbus and MQTT
    Dam { config: PathBuf },
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Station { config } => {
                let upkeep = upkeep::start(Role::Station, &config)?;
                applicant::as_station(&config)?;
                let seek = |it| Ok(basin_relay::seek_for_station(it)?);
                basin_node::run_station(&config, KEEP_STATION_WHOLE, seek, upkeep)
            }
            Self::Witness { config } => {
                let upkeep = upkeep::start(Role::Witness, &config)?;
                applicant::as_witness(&config)?;
                basin_node::run_witness(&config, KEEP_WITNESS_WHOLE, upkeep)
            }
            Self::Relay { config } => {
                Ok(basin_relay::run(&config, upkeep::start(Role::Relay, &config)?)?)
            }
            Self::Dam { config } => {
                basin_node::start_logging();
                basin_node::ignore_hangups()?;
                block_on(basin_dam::run(&config))
            }
        }
    }
}
