//! The `config.toml` that `basin join` writes for each role.

use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use basin_cluster::{Address, Role};
use basin_node::config::{SecondLink, read_toml, write_toml};
use toml::{Table, Value, toml};

use crate::shared::desk_files::{Enrolment, reach_of};

/// What only the site can say.
#[derive(clap::Args)]
pub struct Options {
    /// For a station: a TOML file with its [sensor] table
    #[arg(long, value_name = "FILE")]
    sensor: Option<PathBuf>,
    /// For a station: the network interface or own address to use while its first link has failed
    #[arg(long, value_name = "INTERFACE|IP")]
    second_link: Option<SecondLink>,
    /// For a witness or relay: where others reach it. For a station: where it serves HTTP to whoever
    /// looks after it [default: 127.0.0.1:7000]
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<Address>,
    /// For a relay behind a NAT or a cache: the address to bind
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<std::net::SocketAddr>,
}

impl Options {
    /// Writes a new configuration. One that is there may have been edited, and is never replaced.
    pub fn provide(
        &self,
        path: &Path,
        role: Role,
        name: &str,
        enrolment: &Enrolment,
    ) -> Result<()> {
        let given = self.given(role, name)?;
        if path.exists() {
            let (kept, file) = (read_toml::<Table>(path)?, path.display());
            for (key, value) in &given {
                ensure!(
                    kept.get(key) == Some(value),
                    "{file} is there already, with another `{key}`. To change that, edit the file and restart {name}"
                );
            }
            return Ok(());
        }
        let (key, option) =
            if role == Role::Station { ("sensor", "--sensor") } else { ("http", "--address") };
        ensure!(given.contains_key(key), "a new {role} needs {option}");
        let mut config = self.defaults(role, name, enrolment)?;
        config.extend(given);
        write_toml(path, &config)
    }

    fn given(&self, role: Role, name: &str) -> Result<Table> {
        ensure!(self.sensor.is_none() || role == Role::Station, "only a station takes --sensor");
        ensure!(
            self.second_link.is_none() || role == Role::Station,
            "only a station takes --second-link"
        );
        ensure!(self.listen.is_none() || role == Role::Relay, "only a relay takes --listen");
        let address = self.address.as_ref().map(|it| Value::from(it.to_string()));
        let entries = [
            ("name", Some(name.into())),
            ("peer", address.clone().filter(|_| role == Role::Witness)),
            ("http", address),
            ("second_link", self.second_link.as_ref().map(|it| it.to_string().into())),
            ("listen", self.listen.map(|it| it.to_string().into())),
            ("sensor", self.sensor.as_deref().map(read_sensor).transpose()?),
        ];
        Ok(entries.into_iter().filter_map(|(key, value)| Some((key.into(), value?))).collect())
    }

    fn defaults(&self, role: Role, name: &str, enrolment: &Enrolment) -> Result<Table> {
        let own = self.address.as_ref().map(Address::to_string);
        let relays =
            Vec::from_iter(enrolment.relays.iter().filter(|it| Some(*it) != own.as_ref()).cloned());
        Ok(match role {
            Role::Station => {
                let reach = reach_of(name)
                    .context("a station's name begins with its reach, like r07-s12")?;
                let charter = format!("{reach}.toml");
                toml! {
                    http = "127.0.0.1:7000"
                    identity = "identity.key"
                    data_dir = "data"
                    charter = charter
                    relays = relays
                }
            }
            Role::Witness => toml! {
                identity = "identity.key"
                data_dir = "data"
                charters = ["."]
                relays = relays
            },
            Role::Relay => toml! {
                data_dir = "data"
                pin_dir = "pins"
                pid_file = "pid"
                charters = ["."]
                peers = relays
            },
        })
    }
}

/// The table, with or without its heading. A trace's path counts from this file, as in any other.
fn read_sensor(file: &Path) -> Result<Value> {
    let mut table: Table = read_toml(file)?;
    let mut sensor = table.remove("sensor").unwrap_or(table.into());
    if let Some(Value::String(trace)) = sensor.get_mut("path") {
        *trace = path::absolute(file.with_file_name(&*trace))?.display().to_string();
    }
    Ok(sensor)
}
