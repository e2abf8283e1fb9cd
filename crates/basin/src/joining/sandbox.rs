//! What a packaged unit can read. Whoever sets a site up is root, and can read far more.

use std::env;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use basin_node::SensorConfig;
use rustix::process::geteuid;

use crate::shared::system::run_program;

/// Where the units look.
pub const NODES: &str = "/var/lib/basin/nodes";
/// What `ProtectHome` and `PrivateTmp` hide from every unit.
const HIDDEN: [&str; 5] = ["/home", "/root", "/run/user", "/tmp", "/var/tmp"];

/// Refuses a file that is hidden from the unit of this configuration, if it has a unit.
pub fn check_visible(config: &Path, file: &Path) -> Result<()> {
    let real = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.into());
    match HIDDEN.iter().find(|it| file.starts_with(it) || real(file).starts_with(it)) {
        Some(hidden) if real(config).starts_with(NODES) => bail!(
            "the service sees nothing under {hidden}, so it cannot use {}. Move that to /var/lib/basin",
            file.display()
        ),
        _ => Ok(()),
    }
}

/// The files that a sensor needs, each with the option of `test` that asks whether it may be used.
pub fn sensor_files(sensor: &SensorConfig) -> Vec<(PathBuf, &'static str)> {
    match sensor {
        SensorConfig::Trace { path, .. } => vec![(path.clone(), "-r")],
        SensorConfig::Command(sensor) => {
            let program = sensor.command.first().filter(|it| it.contains('/'));
            let arguments = sensor.command.iter().skip(1).map(|it| sensor.dir.join(it));
            let mut files = vec![(sensor.dir.clone(), "-x")];
            files.extend(program.map(|it| (sensor.dir.join(it), "-x")));
            files.extend(arguments.filter(|it| it.is_file()).map(|it| (it, "-r")));
            files
        }
        SensorConfig::Modbus(_) | SensorConfig::Sdi12(_) => Vec::new(),
    }
}

/// Tries the sensor's files as the user of a station's unit. Only root can.
pub fn check_permitted(sensor: &SensorConfig) -> Result<()> {
    const AS_STATION: [&str; 3] = ["--reuid=basin-station", "--regid=basin", "--groups=dialout"];
    sensor_files(sensor).into_iter().try_for_each(|(file, access)| {
        run_program(Command::new("setpriv").args(AS_STATION).args(["test", access]).arg(&file))
            .with_context(|| {
                format!(
                    "the service's user, basin-station, cannot use {}. See that it is there, and \
                     open it and its directories to the group basin",
                    file.display()
                )
            })
    })
}

/// Root checks a unit's file once more as the user who owns that node's directory.
pub fn check_as_its_user(file: &Path, kind: &str) -> Result<()> {
    let file = path::absolute(file)?;
    let dir = file.parent().unwrap_or(&file).canonicalize()?;
    let owner = dir.metadata()?;
    if !geteuid().is_root() || !dir.starts_with(NODES) || owner.uid() == 0 {
        return Ok(());
    }
    let mut command = Command::new("setpriv");
    command.args([format!("--reuid={}", owner.uid()), format!("--regid={}", owner.gid())]);
    command.arg(if kind == "station" { "--groups=dialout" } else { "--clear-groups" });
    // This program may lie in a directory that only root can enter.
    command.stdin(File::open(env::current_exe()?)?).arg("/proc/self/fd/0");
    command.args(["check", "--as", kind]).arg(dir.join(file.file_name().unwrap_or_default()));
    let ended = command.output().context("cannot run setpriv")?;
    let said = String::from_utf8_lossy(&ended.stderr);
    let errors = Vec::from_iter(said.lines().filter_map(|it| Some(it.split_once(": error: ")?.1)));
    ensure!(
        ended.status.success(),
        "root can use it, but the service's user cannot: {}. Give such a file the owner of {}",
        if errors.is_empty() { said.trim().into() } else { errors.join("; ") },
        dir.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_visible(config: &str, sensor: &str) -> bool {
        let files = sensor_files(&toml::from_str(sensor).unwrap());
        files.iter().all(|(file, _)| check_visible(Path::new(config), file).is_ok())
    }

    #[test]
    fn only_a_unit_is_refused_a_trace_a_program_or_a_script_in_a_hidden_directory() {
        let scale = "kind = 'command'\nscale_mm = 1.0\noffset_mm = 0\nvalid = [0.0, 9.0]";
        for sensor in [
            "kind = 'trace'\ntrace_start_ms = 0\npath = '/root/gauge'".into(),
            format!("{scale}\ncommand = ['/root/gauge']"),
            format!("{scale}\ncommand = ['sh', 'gauge']\ndir = '/root'"),
        ] {
            let unit = "/var/lib/basin/nodes/r01-s01/config.toml";
            assert!(!is_visible(unit, &sensor), "{sensor}");
            assert!(is_visible(unit, &sensor.replace("/root", "/rooted")), "{sensor}");
            assert!(is_visible("/srv/trial/config.toml", &sensor), "{sensor}");
        }
    }
}
