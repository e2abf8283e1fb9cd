//! The `config.toml` that `basin join` writes for each role.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use basin_cluster::{Address, Role};
use basin_node::config::{SecondLink, read_toml, write_toml};
use basin_node::files;
use toml::{Spanned, Table, Value, toml};

use crate::shared::desk_files::{Enrolment, reach_of};
use crate::shared::system::note;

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
    /// Writes a new configuration. One that is there may have been edited, and only gains relays.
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
            let mut confined = given.clone();
            confine_a_command(&mut confined, path)?;
            for (key, value) in &given {
                ensure!(
                    kept.get(key) == Some(value) || kept.get(key) == confined.get(key),
                    "{file} is there already, with another `{key}`. To change that, edit the file and restart {name}"
                );
            }
            return match role {
                Role::Relay => add_relays(path, &kept, "peers", enrolment),
                Role::Station => add_relays(path, &kept, "relays", enrolment),
                // A witness deletes no reports while one of its relays is away, so its keeper chooses them.
                Role::Witness => Ok(()),
            };
        }
        let (key, option) =
            if role == Role::Station { ("sensor", "--sensor") } else { ("http", "--address") };
        ensure!(given.contains_key(key), "a new {role} needs {option}");
        let mut config = self.defaults(role, name, enrolment)?;
        config.extend(given);
        confine_a_command(&mut config, path)?;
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

/// A new station's command is confined if it has a directory of its own, unless the site says otherwise.
fn confine_a_command(config: &mut Table, path: &Path) -> Result<()> {
    let Some(Value::Table(sensor)) = config.get_mut("sensor") else { return Ok(()) };
    let site = path::absolute(path)?.with_file_name("");
    let site = site.canonicalize().unwrap_or(site);
    let dir = sensor.get("dir").and_then(Value::as_str).map(|it| site.join(it).canonicalize());
    if dir.is_some_and(|it| it.is_ok_and(|dir| !site.starts_with(dir))) {
        sensor.entry("confined").or_insert(true.into());
    }
    Ok(())
}

/// Adds the enrolment's relays to the list at `key`, and leaves the rest of the file as it was written.
/// A relay that lacks a peer cannot get old reports back from it.
fn add_relays(path: &Path, kept: &Table, key: &str, enrolment: &Enrolment) -> Result<()> {
    let mut listed: Vec<String> = match kept.get(key) {
        Some(list) => list.clone().try_into().with_context(|| format!("cannot use `{key}`"))?,
        None => Vec::new(),
    };
    let own = kept.get("http").and_then(Value::as_str);
    let is_new = |it: &&String| Some(it.as_str()) != own && !listed.contains(it);
    let new = Vec::from_iter(enrolment.relays.iter().filter(is_new).cloned());
    if new.is_empty() {
        return Ok(());
    }
    listed.extend(new.iter().cloned());
    set_value(path, key, &listed.into()).with_context(|| format!("cannot add {new:?}"))?;
    note(format_args!("Added {} to `{key}`.", new.join(", ")));
    Ok(())
}

/// Leaves the rest of the file as it was written, and the file with its owner.
pub fn set_value(path: &Path, key: &str, value: &Value) -> Result<()> {
    let set = || {
        let (text, old) = (with_value(fs::read_to_string(path)?, key, value)?, fs::metadata(path)?);
        files::replace(&path.canonicalize()?, text.as_bytes(), old.mode())?;
        // Only root can give a file away, and only root's file would lock the service out.
        chown(path, Some(old.uid()), Some(old.gid())).ok();
        anyhow::Ok(())
    };
    set().with_context(|| format!("cannot set `{key}` in {}", path.display()))
}

fn with_value(mut text: String, key: &str, value: &Value) -> Result<String> {
    let values: BTreeMap<String, Spanned<Value>> = toml::from_str(&text)?;
    match values.get(key) {
        Some(old) => text.replace_range(old.span(), &value.to_string()),
        // Further down, the line could fall into a table.
        None => text = format!("{key} = {value}\n{}", text.trim_start_matches('\u{feff}')),
    }
    Ok(text)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_set_in_a_file_as_people_save_it_and_all_else_stays() {
        let set = |text: &str| with_value(text.into(), "relays", &vec!["b:1"].into()).unwrap();
        let rest = "# ours\r\n[sensor]\r\nrelays = 1\r\n";
        assert_eq!(
            set(&format!("\u{feff}relays = [\r\n 'a:1',\r\n] {rest}")),
            format!("\u{feff}relays = [\"b:1\"] {rest}")
        );
        assert_eq!(set(&format!("\u{feff}{rest}")), format!("relays = [\"b:1\"]\n{rest}"));
    }
}
