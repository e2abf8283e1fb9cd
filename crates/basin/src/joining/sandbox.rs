//! What a packaged unit can read. Whoever sets a site up is root, and can read far more.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail};
use basin_node::SensorConfig;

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
