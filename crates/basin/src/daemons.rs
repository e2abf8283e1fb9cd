//! The commands that run one process of a basin until it is stopped.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use basin_cluster::Role;
use basin_node::config::read_toml;
use rustix::process::geteuid;

use crate::joining::applicant;
use crate::joining::sandbox::NODES;
use crate::shared::system;
use crate::shared::system::block_on;
use crate::upkeep;

/// The settings that name a directory in which a process writes.
const WRITTEN_DIRS: [&str; 3] = ["data_dir", "pin_dir", "evidence_dir"];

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
        match &self {
            Self::Station { config } => refuse_root("station", config),
            Self::Witness { config } => refuse_root("witness", config),
            Self::Relay { config } => refuse_root("relay", config),
            Self::Dam { config } => refuse_root("dam", config),
        }?;
        match self {
            Self::Station { config } => {
                let upkeep = upkeep::start(Role::Station, &config)?;
                applicant::as_station(&config)?;
                let seek = |it| Ok(basin_relay::seek_for_station(it)?);
                basin_node::run_station(&config, KEEP_STATION_WHOLE, seek, upkeep)
            }
            Self::Witness { config } => {
                basin_node::restart_on_huge_pages(&config);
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

/// Root's files would lock the service out of its own directory, so root does not run another user's process.
pub fn refuse_root(command: &str, config: &Path) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    // Whatever is wrong with the configuration, the process itself says it better.
    let table: toml::Table = read_toml(config).unwrap_or_default();
    let home = config.parent().unwrap_or(Path::new(""));
    let written = WRITTEN_DIRS.iter().filter_map(|it| Some(home.join(table.get(*it)?.as_str()?)));
    let of_a_unit = config.canonicalize().is_ok_and(|it| it.starts_with(NODES));
    for path in written.chain(of_a_unit.then(|| config.into())) {
        let owner = path.metadata().map_or(0, |it| it.uid());
        ensure!(
            owner == 0,
            "{} belongs to user {owner}, whom root's files would lock out. Start the service, or run \
             `sudo -u '#{owner}' basin {command} {}`",
            path.display(),
            config.display()
        );
    }
    Ok(())
}
