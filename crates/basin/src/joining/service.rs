//! Running a site: by the packaged systemd unit, or else as a plain process.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use basin_cluster::{Role, Running};
use basin_node::StationConfig;
use basin_node::config::read_toml;

use super::sandbox::{self, NODES};
use crate::shared::system::{note, run_program};

/// A process that cannot have its port or its files has ended by then.
const FIRST_MOMENTS: Duration = Duration::from_secs(1);
/// A process waits 2 s for another to let go of its data, and has given up within so many such moments.
const MOMENTS_FOR_THE_LOCK: usize = 15;

pub struct Service<'a> {
    role: Role,
    name: &'a str,
    pub dir: PathBuf,
    has_unit: bool,
}

impl<'a> Service<'a> {
    /// Without a directory of the operator's choice, it is systemd's.
    pub fn new(role: Role, name: &'a str, dir: Option<&Path>) -> Result<Self> {
        let has_unit = dir.is_none();
        if has_unit {
            // Each role's user must pass through it, whatever root's umask is.
            run_program(Command::new("install").args(["-d", "-m", "0750", "-g", "basin", NODES]))
                .context("run this as root where the package is installed, or give --dir")?;
        }
        let dir = dir.map_or(Ok(Path::new(NODES).join(name)), path::absolute)?;
        Ok(Self { role, name, dir, has_unit })
    }

    pub fn config(&self) -> PathBuf {
        self.dir.join("config.toml")
    }

    /// Gives the site's files to the user of its unit.
    pub fn take_ownership(&self) -> Result<()> {
        if !self.has_unit {
            return Ok(());
        }
        let owner = format!("basin-{}:basin", self.role);
        run_program(Command::new("chown").args(["-R", &owner]).arg(&self.dir))
    }

    /// A station that may not read its gauge would start all the same, and never report.
    pub fn check_sensor(&self) -> Result<()> {
        if self.role != Role::Station {
            return Ok(());
        }
        let sensor = StationConfig::load(&self.config())?.sensor;
        sensor.lack_of_life().inspect(|it| note(format_args!("note: {it}")));
        if self.has_unit { sandbox::check_permitted(&sensor) } else { Ok(()) }
    }

    /// One that is running already is told to look for new charters.
    pub fn start_or_reload(&self) -> Result<()> {
        let log = if self.has_unit { self.by_systemd()? } else { self.by_itself()? };
        note(format_args!("{} is running. Its log: {log}", self.name));
        Ok(())
    }

    fn by_systemd(&self) -> Result<String> {
        let unit = format!("basin-{}@{}", self.role, self.name);
        let systemctl =
            |words: &[&str]| run_program(Command::new("systemctl").args(words).arg(&unit));
        if systemctl(&["is-active"]).is_ok() && self.role != Role::Station {
            systemctl(&["reload"])?;
        }
        systemctl(&["enable", "--now"])?;
        thread::sleep(FIRST_MOMENTS);
        let log = format!("journalctl -u {unit}");
        ensure!(
            systemctl(&["is-active"]).is_ok(),
            "{} has stopped at once: see `{log}`",
            self.name
        );
        Ok(log)
    }

    fn data_dir(&self) -> Result<PathBuf> {
        let config: toml::Table = read_toml(&self.config())?;
        Ok(self
            .dir
            .join(config.get("data_dir").and_then(|it| it.as_str()).context("no `data_dir`")?))
    }

    fn by_itself(&self) -> Result<String> {
        let (config, pid_file, log) =
            (self.config().canonicalize()?, self.dir.join("pid"), self.dir.join("log"));
        if let Some(running) = Running::by_files(self.name, &pid_file, &config) {
            return running.reload().map(|()| log.display().to_string());
        }
        // A copy that runs without the pid file holds the data, and the new one gives up on that.
        let is_in_use = File::open(self.data_dir()?).is_ok_and(|it| it.try_lock().is_err());
        let output = File::options().create(true).append(true).open(&log)?;
        let mut command = Command::new(env::current_exe()?);
        command.arg(self.role.to_string()).arg(config).process_group(0);
        let mut child =
            command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output).spawn()?;
        fs::write(pid_file, format!("{}\n", child.id()))?;
        for _ in 0..if is_in_use { MOMENTS_FOR_THE_LOCK } else { 1 } {
            if child.try_wait()?.is_none() {
                thread::sleep(FIRST_MOMENTS);
            }
        }
        ensure!(
            child.try_wait()?.is_none(),
            "{} has stopped at once: {}",
            self.name,
            fs::read_to_string(&log)?.lines().last().unwrap_or_default()
        );
        Ok(log.display().to_string())
    }
}
