//! `basin join`. Run again, it adds what the enrolment has gained, and replaces nothing.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use basin_cluster::Role;
use basin_node::config::{read_toml, write_toml};
use basin_node::keys::{create_identity, load_identity, pin_path, save_pin};
use basin_node::{
    Application, ByteOrder, CharterFile, MemberEntry, ModbusGauge, SensorConfig, StationConfig,
    TraceFile, WitnessConfig, origin,
};
use basin_reading::{Member, NodeKey, ReachId};
use basin_relay::receipts::set_left_out;
use clap::builder::{PossibleValuesParser, TypedValueParser};

use super::applicant::Applicant;
use super::configuration::Options;
use super::service::Service;
use crate::authority::register::Register;
use crate::operate::check;
use crate::shared::desk_files::{Enrolment, Reach, fingerprint, parse_name, reach_of};
use crate::shared::system::{block_on, note, say};

#[derive(clap::Args)]
pub struct Args {
    /// What `basin enrol` wrote
    enrolment: PathBuf,
    #[arg(value_parser = PossibleValuesParser::new(["station", "witness", "relay"]).try_map(|it| toml::Value::from(it).try_into::<Role>()))]
    role: Role,
    /// Such as r01-s31, w5 or relay1. A station's begins with its reach
    #[arg(value_parser = parse_name)]
    name: String,
    #[command(flatten)]
    options: Options,
    /// For a witness or relay: the reaches to serve [default: all, or for a witness those that name
    /// it, or else all open ones]
    #[arg(long, value_name = "REACH,…", value_delimiter = ',')]
    reaches: Vec<ReachId>,
    /// Keep the site's files here, and run it without systemd [default: /var/lib/basin/nodes/NAME]
    #[arg(long)]
    dir: Option<PathBuf>,
    // Gains a moment to restore a backup, or to edit the configuration. Off, since a site that is not
    // running is not listed at the desk. No gain was measured (journal/operating/joining.md).
    /// Write the files, and start nothing
    #[arg(long)]
    no_start: bool,
    /// For a station with a Modbus gauge: what the staff gauge reads now. It is needed if the gauge's
    /// value is a level in more than one byte order
    #[arg(long, allow_negative_numbers = true)]
    staff_mm: Option<i32>,
}

/// What joining needs of a site's configuration.
struct Site {
    /// Files, and directories of them.
    charters: Vec<PathBuf>,
    kind: Kind,
}

enum Kind {
    Node { identity: PathBuf, peer: String, http: String },
    Relay { pin_dir: PathBuf },
}

pub fn run(args: Args) -> Result<()> {
    let enrolment = read_toml(&args.enrolment).context("that is no enrolment file")?;
    let service = Service::new(args.role, &args.name, args.dir.as_deref())?;
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&service.dir)
        .with_context(|| format!("cannot make {}", service.dir.display()))?;
    let config = service.config();
    let is_new = !config.exists();
    let applying = args.set_up(&service, &enrolment, is_new);
    if applying.is_err() && is_new {
        // So the command can be given again with other options.
        fs::remove_file(&config).ok();
    }
    let (applying, name) = (applying?, &args.name);
    match args.no_start {
        true => note(format_args!("{name} is set up in {}.", service.dir.display())),
        false => service.start_or_reload()?,
    }
    applying.map_or(Ok(()), |member| {
        note("Give the desk this line, by a way that you both trust:");
        say(format_args!("{name} {}", fingerprint(&member)))
    })
}

impl Args {
    /// Writes the site's files. Returns its entry, if it has yet to be admitted.
    fn set_up(
        &self,
        service: &Service,
        enrolment: &Enrolment,
        is_new: bool,
    ) -> Result<Option<Member>> {
        let config = service.config();
        self.options.provide(&config, self.role, &self.name, enrolment)?;
        let site = Site::load(self.role, &config)
            .with_context(|| format!("{} cannot be set up as a {}", self.name, self.role))?;
        // A station that runs may have its gauge's port open. One without an identity has never run.
        let is_unfinished = matches!(&site.kind, Kind::Node { identity, .. } if !identity.exists());
        if is_new || is_unfinished || self.staff_mm.is_some() {
            self.check_gauge(&config)?;
        }
        // Only now is the directory known to be this role's, whose user may read no other's secrets.
        let applying = self.furnish(&site, &config, enrolment);
        let applying = service.take_ownership().and(applying)?;
        service.check_sensor().map(|()| applying)
    }

    fn check_gauge(&self, config: &Path) -> Result<()> {
        let station = (self.role == Role::Station).then(|| StationConfig::load(config));
        let Some(station @ StationConfig { sensor: SensorConfig::Modbus(gauge), .. }) =
            &station.transpose()?
        else {
            ensure!(self.staff_mm.is_none(), ByteOrder::ONLY_MODBUS);
            return Ok(());
        };
        let registers = block_on(ModbusGauge::new(gauge.clone(), None).registers());
        let has_a_level = registers.as_ref().is_ok_and(|it| gauge.level_mm(it).is_ok());
        match registers.and_then(|it| ByteOrder::of(gauge, station).check(&it, self.staff_mm)) {
            Ok((stage_mm, _)) => note(format_args!("The gauge gives {stage_mm} mm.")),
            Err(why) if has_a_level || self.staff_mm.is_some() => return Err(why),
            Err(why) => note(format_args!(
                "warning: the gauge's byte order is unchecked: {why:#}. Once it gives a level, run \
                 `basin gauge {} --staff-mm` with the staff gauge's reading",
                config.display()
            )),
        }
        Ok(())
    }

    fn furnish(&self, site: &Site, config: &Path, enrolment: &Enrolment) -> Result<Option<Member>> {
        let (reaches, mut applying) = (self.choose(enrolment)?, None);
        if let Kind::Node { identity, peer, http } = &site.kind {
            let key = self.provide_identity(identity, &reaches)?;
            if self.role == Role::Witness {
                enrolment.leave_token_beside(identity)?;
            } else {
                TraceFile::mark_a_site(identity)?;
            }
            let member =
                Member { name: self.name.clone(), key, peer: peer.into(), http: http.into() };
            let is_listed = reaches.iter().any(|(_, it)| it.rosters().last_listing(&key).is_some());
            applying = (!is_listed).then_some(member);
        }
        for (reach, register) in &reaches {
            site.add(reach, register)
                .with_context(|| format!("cannot add {}", register.reach()))?;
        }
        let is_chosen = |id| reaches.iter().any(|(_, it)| it.reach() == id);
        let others = enrolment.reaches.iter().filter(|it| !is_chosen(it.charter.reach));
        if self.role != Role::Station {
            others.into_iter().try_for_each(|it| site.leave_out(it))?;
        }
        if let Some(member) = applying.clone() {
            let (authority, witnesses) = (enrolment.authority, enrolment.witnesses.clone());
            let applicant =
                Applicant { authority, witnesses, application: enrolment.application(member) };
            write_toml(&Applicant::path_beside(config), &applicant)?;
        }
        check::require_valid(self.role.into(), config).map(|()| applying)
    }

    /// The enrolment's reaches that are this site's. A founder's is not among them yet.
    fn choose<'a>(&self, enrolment: &'a Enrolment) -> Result<Vec<(&'a Reach, Register)>> {
        let is_station = self.role == Role::Station;
        ensure!(
            !is_station || self.reaches.is_empty(),
            "a station's name says which reach is its own"
        );
        for reach in &self.reaches {
            let is_known = enrolment.reaches.iter().any(|it| it.charter.reach == *reach);
            ensure!(is_known, "the enrolment has no reach {reach}");
        }
        let named = if is_station { &Vec::from_iter(reach_of(&self.name)) } else { &self.reaches };
        let mut chosen = Vec::new();
        for reach in &enrolment.reaches {
            let id = reach.charter.reach;
            if named.is_empty() || named.contains(&id) {
                let rosters =
                    reach.rosters().with_context(|| format!("in the enrolment's {id}"))?;
                chosen.push((reach, Register::from(rosters)));
            }
        }
        let names_it = |(_, it): &(_, Register)| it.member(&self.name).is_some();
        if named.is_empty() && self.role == Role::Witness {
            // A closed reach seats no further witness, which would therefore never get its history.
            let is_a_member = chosen.iter().any(names_it);
            chosen.retain(|it| if is_a_member { names_it(it) } else { it.1.newest().is_open() });
        }
        Ok(chosen)
    }

    /// A name that a roster has had belongs to that identity.
    fn provide_identity(&self, path: &Path, reaches: &[(&Reach, Register)]) -> Result<NodeKey> {
        // A run that was killed as it made the file has shown that identity to nobody.
        if fs::metadata(path).is_ok_and(|it| it.is_file() && it.len() == 0) {
            fs::remove_file(path)?;
        }
        let held = path.exists().then(|| load_identity(path)).transpose()?.map(|it| it.key());
        for (_, register) in reaches {
            ensure!(
                register.last_named(&self.name).is_none_or(|it| Some(it.key) == held),
                "a roster of {} gives the name {} to another identity. Choose a new name, or put \
                 that member's own key at {}",
                register.reach(),
                self.name,
                path.display()
            );
        }
        held.map_or_else(|| self.make_identity(path), Ok)
    }

    fn make_identity(&self, path: &Path) -> Result<NodeKey> {
        let key = create_identity(path)?;
        if self.role == Role::Witness {
            origin::record(path)?;
        }
        Ok(key)
    }
}

impl Site {
    fn load(role: Role, config: &Path) -> Result<Self> {
        Ok(match role {
            Role::Station => {
                let StationConfig { identity, charter, .. } = StationConfig::load(config)?;
                let [peer, http] = [MemberEntry::NO_ADDRESS; 2].map(String::from);
                Self { charters: vec![charter], kind: Kind::Node { identity, peer, http } }
            }
            Role::Witness => {
                let WitnessConfig { identity, charters, peer, http, .. } =
                    WitnessConfig::load(config)?;
                Self { charters, kind: Kind::Node { identity, peer, http } }
            }
            Role::Relay => {
                let basin_relay::Config { charters, pin_dir, .. } =
                    basin_relay::Config::load(config)?;
                Self { charters, kind: Kind::Relay { pin_dir } }
            }
        })
    }

    /// The key is pinned before the charter is there, so that no node starts on one without the other.
    fn add(&self, reach: &Reach, register: &Register) -> Result<()> {
        let (id, rosters) = (register.reach(), register.rosters());
        let charter = self.charter_path(id)?;
        ensure!(
            !charter.exists() || CharterFile::load(&charter)? == reach.charter.roster()?,
            "{} is another charter than the enrolment's",
            charter.display()
        );
        let pin = match &self.kind {
            Kind::Node { identity, .. } => {
                if !charter.exists() {
                    origin::add_reaches(identity, &[id])?;
                }
                pin_path(identity, id)
            }
            Kind::Relay { pin_dir } => {
                set_left_out(pin_dir, id, false).map(|()| pin_dir.join(format!("{id}.pem")))?
            }
        };
        reach.key()?.iter().try_for_each(|key| save_pin(&pin, key))?;
        if !charter.exists() {
            reach.charter.write(&charter)?;
            note(format_args!("Added {id}, at roster {}.", rosters.newest().generation));
        }
        CharterFile::save_rosters(&charter, rosters)
    }

    /// A witness hands the reach's charter to its founders all the same. A relay tells the witnesses
    /// not to keep the reach's reports for it.
    fn leave_out(&self, Reach { charter, .. }: &Reach) -> Result<()> {
        match &self.kind {
            Kind::Node { identity, .. } => {
                let dir = Application::other_charters_dir(identity);
                fs::create_dir_all(&dir)?;
                write_toml(&dir.join(format!("{}.toml", charter.reach)), charter)
            }
            Kind::Relay { pin_dir } => {
                let serves_it = self.charter_path(charter.reach).is_ok_and(|it| it.exists());
                set_left_out(pin_dir, charter.reach, !serves_it)
            }
        }
    }

    fn charter_path(&self, reach: ReachId) -> Result<PathBuf> {
        let name = format!("{reach}.toml");
        let listed = self.charters.iter().find(|it| it.ends_with(&name)).cloned();
        match listed
            .or_else(|| self.charters.iter().find(|it| it.is_dir()).map(|it| it.join(&name)))
        {
            Some(path) => Ok(path),
            None => bail!("the configuration has no place for it: add {name:?} to `charters`"),
        }
    }
}
