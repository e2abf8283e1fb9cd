//! A station's battery and signal, which a program of the site's own writes into `vitals.toml`.
//!
//! Every charge controller and modem has its own tools, so Basin reads only a file. An old file gives no
//! figures, or a dead script would show a full battery for ever.

use std::convert::Infallible;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use basin_node::Upkeep;
use basin_reading::warning::Warning;
use serde::Deserialize;

use super::shortest_period;

const OLDEST: Duration = Duration::from_secs(3600);
const PERIODS_BETWEEN_LOOKS: u32 = 3;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Figures {
    battery_v: Option<f64>,
    signal_dbm: Option<f64>,
}

pub async fn watch(upkeep: &Upkeep, config: &Path) -> Infallible {
    let path = config.with_file_name("vitals.toml");
    loop {
        let read = read(&path);
        let warning = read.as_ref().err().map(|it| Warning::BadFigures(it.to_string().into()));
        let Figures { battery_v, signal_dbm } = read.unwrap_or_default();
        upkeep.set_site_figures(
            battery_v.map(|it| (it * 1000.0).round() as u16),
            signal_dbm.map(|it| it.round() as i16),
        );
        for reach in upkeep.reaches() {
            reach.archive.set_process_warnings("figures", Vec::from_iter(warning.clone()));
        }
        tokio::time::sleep(shortest_period(upkeep) * PERIODS_BETWEEN_LOOKS).await;
    }
}

fn read(path: &Path) -> Result<Figures> {
    let modified = match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Figures::default()),
        found => found?.modified()?,
    };
    let age = modified.elapsed().unwrap_or_else(|ahead| ahead.duration());
    ensure!(age < OLDEST, "it was not written within the last hour");
    let parsed = toml::from_str(&fs::read_to_string(path)?);
    let figures: Figures = parsed.map_err(|it| anyhow::anyhow!("{}", it.message()))?;
    let is_within =
        |value: Option<f64>, low, high| value.is_none_or(|it| (low..=high).contains(&it));
    ensure!(is_within(figures.battery_v, 0.0, 65.0), "battery_v must be 0 to 65 volts");
    ensure!(is_within(figures.signal_dbm, -200.0, 0.0), "signal_dbm must be -200 to 0");
    Ok(figures)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_old_or_in_other_units_gives_no_figure() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("vitals.toml");
        assert_eq!(read(&path).unwrap().battery_v, None);
        for (text, clue) in [
            ("battery_v = 12600", "0 to 65 volts"),
            ("battery_v = nan", "0 to 65 volts"),
            ("signal_dbm = 67", "-200 to 0"),
            ("battery = 12.6", "unknown field `battery`"),
        ] {
            fs::write(&path, text).unwrap();
            assert!(read(&path).is_err_and(|it| it.to_string().contains(clue)), "{text}");
        }
        fs::write(&path, "battery_v = 12\r\n").unwrap();
        assert_eq!(read(&path).unwrap().battery_v, Some(12.0));
        let file = fs::File::open(&path).unwrap();
        file.set_modified(file.metadata().unwrap().modified().unwrap() - OLDEST).unwrap();
        assert!(read(&path).is_err());
    }
}
