//! `basin check`: reads a configuration and the files that it names, as its daemon would.
//!
//! It writes nothing and listens on no port, so it is safe beside a running daemon.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use basin_api::client::is_server;
use basin_cluster::Role;
use basin_node::config::{check_address, read_toml};
use basin_node::files::check_claim;
use basin_node::keys::{add_kept_rosters, load_identity, load_pin, pin_path};
use basin_node::{
    CharterFile, Charters, Confinement, Home, SensorConfig, StationConfig, TraceFile, WitnessConfig,
};
use basin_protocol::roster::Rosters;
use basin_reading::{NodeKey, ReachId};
use basin_relay::receipts;
use clap::ValueEnum;
use toml::Table;

use crate::joining::applicant::Applicant;
use crate::joining::sandbox;
use crate::shared::desk_files::reach_of;
use crate::shared::system::{note, say};
use crate::upkeep::taking_over;

#[derive(clap::Args)]
pub struct Args {
    /// Of stations, witnesses, relays, dams or residents' pages, or charters
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// What they configure [default: told from their keys]
    #[arg(long = "as", value_name = "KIND")]
    kind: Option<Kind>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Kind {
    Station,
    Witness,
    Relay,
    Dam,
    Residents,
    Charter,
}

impl From<Role> for Kind {
    fn from(role: Role) -> Self {
        match role {
            Role::Station => Self::Station,
            Role::Witness => Self::Witness,
            Role::Relay => Self::Relay,
        }
    }
}

impl Kind {
    /// By most of its keys, so that one which is mistyped does not mislead.
    fn of(path: &Path) -> Result<Self> {
        let table: Table = read_toml(path)?;
        let score = |kind: &Self| kind.keys().iter().filter(|it| table.contains_key(**it)).count();
        let best = Self::value_variants().iter().copied().max_by_key(score);
        best.filter(|it| score(it) > 0).context("it has no key of any configuration: give --as")
    }

    fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    fn role(self) -> Option<Role> {
        match self {
            Self::Station => Some(Role::Station),
            Self::Witness => Some(Role::Witness),
            Self::Relay => Some(Role::Relay),
            Self::Dam | Self::Residents | Self::Charter => None,
        }
    }

    fn keys(self) -> &'static [&'static str] {
        match self {
            Self::Station => &["identity", "peer", "charter", "sensor", "relays"],
            Self::Witness => &["identity", "peer", "charters"],
            Self::Relay => &["pin_dir", "charters", "peers", "residents", "listen"],
            Self::Dam => &["evidence_dir", "reaches", "modbus", "mqtt"],
            Self::Residents => &["title", "reaches", "alerts"],
            Self::Charter => &["founders", "founding_witnesses", "authority"],
        }
    }
}

pub fn run(args: Args) -> Result<()> {
    // A closed pipe must not hide a later file's errors.
    let (mut invalid, mut said) = (0, Ok(()));
    for path in &args.files {
        let (file, mut findings) = (path.display(), Findings::default());
        let kind = args.kind.map_or_else(|| Kind::of(path), Ok);
        let kind = kind.and_then(|kind| findings.examine(kind, path).map(|()| kind));
        let kind = kind.and_then(|kind| {
            kind.role().map_or(Ok(()), |role| taking_over::check(role, path)).map(|()| kind)
        });
        let kind = kind.and_then(|kind| match findings.errors.is_empty() {
            true => sandbox::check_as_its_user(path, &kind.name()).map(|()| kind),
            false => Ok(kind),
        });
        findings.errors.extend(kind.as_ref().err().map(|it| format!("{it:#}")));
        findings.notes.iter().for_each(|it| note(format_args!("{file}: note: {it}")));
        findings
            .errors
            .iter()
            .for_each(|it| note(format_args!("{file}: error: {}", it.trim_end())));
        match kind.ok().filter(|_| findings.errors.is_empty()) {
            Some(kind) => said = said.and(say(format_args!("{file}: valid ({})", kind.name()))),
            None => invalid += 1,
        }
    }
    ensure!(invalid == 0, "not valid: {invalid} of {} files", args.files.len());
    said
}

/// Fails with all that is wrong.
pub fn require_valid(kind: Kind, path: &Path) -> Result<()> {
    let mut findings = Findings::default();
    findings.examine(kind, path)?;
    ensure!(findings.errors.is_empty(), findings.errors.join("\n"));
    Ok(())
}

#[derive(Default)]
struct Findings {
    errors: Vec<String>,
    notes: Vec<String>,
}

impl Findings {
    /// It fails if the file itself cannot be read. What is wrong beyond that is collected.
    fn examine(&mut self, kind: Kind, path: &Path) -> Result<()> {
        match kind {
            Kind::Station => self.station(&StationConfig::load(path)?, path),
            Kind::Witness => self.witness(&WitnessConfig::load(path)?),
            Kind::Relay => self.relay(&basin_relay::Config::load(path)?, path),
            Kind::Dam => self.dam(&basin_dam::Config::load(path)?, path),
            Kind::Residents => {
                basin_residents::Config::parse(&std::fs::read_to_string(path)?)
                    .map_err(|it| anyhow!(it))?;
            }
            Kind::Charter => drop(CharterFile::load_rosters(path)?),
        }
        Ok(())
    }

    fn of<T>(&mut self, key: &str, outcome: Result<T>) -> Option<T> {
        outcome.map_err(|why| self.errors.push(format!("`{key}`: {why:#}"))).ok()
    }

    fn address(&mut self, key: &str, address: &str) {
        self.errors.extend(check_address(key, address).err().map(|it| it.to_string()));
    }

    fn station(&mut self, config: &StationConfig, path: &Path) {
        for relay in config.relays.iter().filter(|it| !is_server(it)) {
            self.errors
                .push(format!("`relays`: {relay:?} must be like \"relay1.example.org:7000\""));
        }
        let obstacle = config.second_link.as_ref().and_then(basin_node::second_link_obstacle);
        self.notes.extend(obstacle.map(|it| format!("`second_link`: {it}")));
        self.notes.extend(config.sensor.lack_of_life().map(|it| format!("`sensor`: {it}")));
        if let SensorConfig::Trace { .. } = &config.sensor {
            let file = self.of("sensor.path", TraceFile::checked(config));
            self.notes.extend(file.and_then(|mut it| it.take_warning()));
        }
        if let SensorConfig::Command(sensor) = &config.sensor {
            self.notes
                .extend(Confinement::warning(sensor).map(|it| format!("`sensor.command`: {it}")));
            self.of("sensor.dir", Confinement::of(config, sensor));
            self.of(
                "sensor.command",
                sensor.command.iter().take(1).try_for_each(|it| check_program(it, &sensor.dir)),
            );
        }
        self.of("pid_file", config.pid_file.as_deref().map_or(Ok(()), check_place));
        for (file, _) in sandbox::sensor_files(&config.sensor) {
            self.of("sensor", sandbox::check_visible(path, &file));
        }
        let is_founder = !config.charter.exists() && Applicant::path_beside(path).exists();
        self.notes.extend(is_founder.then(|| "`charter`: it will come from the witnesses".into()));
        let charters = Vec::from_iter((!is_founder).then(|| config.charter.clone()));
        self.node(config.home(), "charter", &charters, None);
    }

    fn witness(&mut self, config: &WitnessConfig) {
        if config.identity.exists() {
            self.of("identity", config.home().check_is_writable());
        }
        self.of("pid_file", config.pid_file.as_deref().map_or(Ok(()), check_place));
        if config.relays.is_empty() {
            self.notes.push(
                "`relays` is empty, so this witness deletes no old reports: list every relay"
                    .into(),
            );
        }
        let keys = self.of("relays", receipts::listed_keys(&config.identity)).unwrap_or_default();
        for relay in config.relays.iter().filter(|it| !keys.contains_key(*it)) {
            let advice = receipts::advice(&config.identity, relay);
            self.notes.push(format!("this witness deletes no old reports until you {advice}"));
        }
        self.node(config.home(), "charters", &config.charters, Some(config));
    }

    fn node(
        &mut self,
        home: Home,
        key: &str,
        charters: &[PathBuf],
        witness: Option<&WitnessConfig>,
    ) {
        let own = self.of("identity", load_identity(home.identity)).map(|it| it.key());
        let earlier =
            self.of("data_dir", check_dir(home.data_dir).and_then(|()| home.check_format()));
        // The update script of an earlier release looks for "will convert it".
        self.notes.extend(earlier.flatten().map(|it| {
            format!("`data_dir`: it is of {it}. This program will convert it, and no earlier one can then read it")
        }));
        for mut rosters in self.charters(key, charters).0 {
            self.of(key, home.check_charter(&rosters));
            let pin = pin_path(home.identity, rosters.charter().reach);
            self.of(key, add_kept_rosters(&mut rosters, &pin));
            own.iter().for_each(|own| self.membership(home.name, own, &rosters, witness));
        }
    }

    fn membership(
        &mut self,
        name: &str,
        own: &NodeKey,
        rosters: &Rosters,
        witness: Option<&WitnessConfig>,
    ) {
        let (newest, reach) = (rosters.newest(), rosters.charter().reach);
        let Some((roster, member)) = rosters.last_listing(own) else {
            if newest.members().any(|it| it.name == name) {
                self.errors
                    .push(format!("`identity`: the roster of {reach} has another key for {name}"));
            } else if witness.is_none() && reach_of(name).is_some_and(|it| it != reach) {
                self.errors
                    .push(format!("`charter`: it is of {reach}, which is not the reach of {name}"));
            } else {
                self.notes.push(format!("{name} is not in the roster of {reach} yet"));
            }
            return;
        };
        if member.name != name || roster.witness_seat(own).is_some() != witness.is_some() {
            self.errors.push(format!(
                "`identity`: in the roster of {reach}, it is that of {}",
                member.name
            ));
        }
        let addresses =
            witness.map(|it| [("peer", &it.peer, &member.peer), ("http", &it.http, &member.http)]);
        for (key, _, listed) in
            addresses.into_iter().flatten().filter(|(_, own, listed)| own != listed)
        {
            self.notes.push(format!("`{key}`: the others of {reach} look for {name} at {listed}"));
        }
    }

    /// The sound ones, and the reaches of all.
    fn charters(&mut self, key: &str, listed: &[PathBuf]) -> (Vec<Rosters>, Vec<ReachId>) {
        let mut charters = Charters::default();
        let sound = charters.open_new(listed, |_, rosters| Ok(rosters));
        self.errors.extend(charters.faults.iter().map(|(_, why)| format!("`{key}`: {why}")));
        (sound, charters.intended())
    }

    fn relay(&mut self, config: &basin_relay::Config, path: &Path) {
        self.address("http", &config.http);
        config.listen.iter().for_each(|it| self.address("listen", it));
        self.of("data_dir", check_dir(&config.data_dir));
        self.of("pin_dir", check_dir(&config.pin_dir));
        let key = receipts::key_path(&config.pin_dir);
        // A relay that cannot use its key still serves, and logs why.
        let key = load_identity(&key).map(|it| it.key());
        self.notes
            .extend(key.map(|it| format!("witnesses know this relay's receipts by the key {it}")));
        let (sound, reaches) = self.charters("charters", &config.charters);
        for reach in &reaches {
            self.of("pin_dir", load_pin(&config.pin_dir.join(format!("{reach}.pem"))));
        }
        self.of("pid_file", check_place(&config.pid_file));
        for charter in sound.iter().map(Rosters::charter) {
            let (reach, data) = (charter.reach, config.data_dir.join(charter.reach.to_string()));
            for (key, dir, kind) in [
                ("data_dir", &data, "charter"),
                ("pin_dir", &config.pin_dir, &format!("{reach}.charter")),
            ] {
                self.of(
                    key,
                    check_claim(dir, kind, charter.scope)
                        .with_context(|| format!("cannot use {}", dir.display())),
                );
            }
        }
        if let Some(file) = &config.residents {
            self.of("residents", sandbox::check_visible(path, file));
            let loaded = basin_residents::Config::load(file, &reaches).map_err(Into::into);
            for place in self.of("residents", loaded).into_iter().flat_map(|it| it.reaches) {
                let rosters = sound.iter().find(|it| it.charter().reach == place.reach);
                // A relay learns later rosters than these, so only a datum that they have is sure.
                let roster = rosters.map(Rosters::newest).filter(|it| it.annex.datum.is_some());
                self.notes
                    .extend(roster.and_then(|it| place.datum_fault(it)).map(|it| it.to_string()));
            }
        }
    }

    fn dam(&mut self, config: &basin_dam::Config, path: &Path) {
        self.of("evidence_dir", check_dir(&config.evidence_dir));
        config.modbus.iter().for_each(|it| self.address("modbus", it));
        for reach in &config.reaches {
            self.of("reaches.key_file", reach.key());
            self.of("reaches.key_file", sandbox::check_visible(path, &reach.key_file));
        }
        if let Some(broker) = &config.mqtt {
            self.of("mqtt.password_file", broker.password());
            if let Some(file) = &broker.password_file {
                self.of("mqtt.password_file", sandbox::check_visible(path, file));
            }
        }
    }
}

/// A daemon makes the directory if it is not there.
fn check_dir(dir: &Path) -> Result<()> {
    let nearest =
        dir.ancestors().find(|it| it.exists() || it.is_symlink()).unwrap_or(Path::new("."));
    ensure!(nearest.is_dir(), "{} is not a directory", nearest.display());
    Ok(())
}

/// Whether a file could be written there.
fn check_place(file: &Path) -> Result<()> {
    ensure!(!file.is_dir(), "{} is a directory", file.display());
    file.parent().map_or(Ok(()), check_dir)
}

/// A name without a slash is looked for in `PATH`.
fn check_program(program: &str, dir: &Path) -> Result<()> {
    let dirs = match program.contains('/') {
        true => vec![dir.into()],
        false => Vec::from_iter(std::env::split_paths(
            &std::env::var_os("PATH").unwrap_or("/bin:/usr/bin".into()),
        )),
    };
    let mut files = dirs.iter().flat_map(|it| it.join(program).metadata());
    ensure!(
        files.any(|it| it.is_file() && it.permissions().mode() & 0o111 != 0),
        "{program} is no program that can be run"
    );
    Ok(())
}
