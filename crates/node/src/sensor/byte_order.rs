//! Whether a Modbus gauge's byte order is the configured one.
//!
//! No rule on one value can always tell: 1,036 with its bytes swapped is 3,076, and both are levels. So a
//! station withholds such a value until its order has been **checked**: by the staff gauge, or by a value that
//! is nonsense in every other order. The check is saved beside the identity, with the settings that it is for.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use basin_archive::saved;

use crate::config::gauge::GaugeConfig;
use crate::{StationConfig, data_format, files, keys};

/// A sound gauge is no further than this from its staff gauge.
const NEAR_MM: u32 = 100;
/// The last data format of releases that saved no check.
const LAST_UNCHECKED_FORMAT: u32 = 10;
const EXTENSION: &str = "byte-order";

pub struct ByteOrder {
    gauge: GaugeConfig,
    file: PathBuf,
    is_checked: bool,
    /// Only a station saves a check unasked, and only until that has succeeded.
    should_save: bool,
}

impl ByteOrder {
    pub const ONLY_MODBUS: &str = "--staff-mm is for a station with a Modbus gauge";

    /// A station that ran under a release without checks counts as checked, so that an upgrade
    /// silences nobody.
    pub fn of(gauge: &GaugeConfig, station: &StationConfig) -> Self {
        let file = station.identity.with_extension(EXTENSION);
        let mark = data_format::check_format(&station.data_dir).unwrap_or_default();
        let format = mark.and_then(|it| it.rsplit('-').next()?.parse::<u32>().ok());
        let has_run = || keys::was_started(&station.identity).unwrap_or(false);
        let is_checked = format.map_or_else(has_run, |it| it <= LAST_UNCHECKED_FORMAT)
            && saved::exists(&file).is_ok_and(|exists| !exists);
        Self { gauge: gauge.clone(), file, is_checked, should_save: false }
    }

    /// For the station itself, before it marks its data directory with the present format.
    pub(super) fn saving(mut self) -> Self {
        self.should_save = true;
        self.save_if_due();
        if !self.is_checked {
            Self::note_no_check(&self.file);
        }
        self
    }

    /// Leaves an empty file unless there is a check, so that no later start is taken for an upgrade.
    pub(super) fn note_no_check(identity: &Path) {
        let file = identity.with_extension(EXTENSION);
        if let Ok(false) = saved::exists(&file)
            && let Err(cause) = files::replace(&file, b"", files::PUBLIC_MODE)
        {
            tracing::warn!("cannot write {}: {cause}", file.display());
        }
    }

    /// Fails if these registers give a level that the byte order leaves in doubt.
    pub(super) fn admit(&mut self, registers: &[u16]) -> Result<()> {
        let is_saved = if self.is_checked { Ok(false) } else { self.is_saved() };
        if let Ok(true) = is_saved {
            (self.is_checked, self.should_save) = (true, false);
        }
        if !self.is_checked {
            let advice = "the byte order is unchecked: run `basin gauge --staff-mm`";
            let judged = self.judge(registers, None).context(advice);
            self.is_checked = judged.or_else(|doubt| is_saved.and(Err(doubt)))?;
        }
        self.save_if_due();
        Ok(())
    }

    /// A keeper's check, which is saved if it leaves no doubt. Returns the stage, and whether it is.
    pub fn check(&self, registers: &[u16], staff_mm: Option<i32>) -> Result<(i32, bool)> {
        let is_proved = self.judge(registers, staff_mm)?;
        if is_proved {
            self.save()?;
        }
        Ok((self.gauge.level_mm(registers)?, is_proved))
    }

    /// Fails unless the configured order gives the right stage. Returns whether that rules out
    /// every other order.
    fn judge(&self, registers: &[u16], staff_mm: Option<i32>) -> Result<bool> {
        let (own_mm, orders) = (self.gauge.level_mm(registers), self.other_orders());
        let stages = orders.iter().filter_map(|it| Some((it.level_mm(registers).ok()?, keys(it))));
        let mut others = stages.clone().filter(|(mm, _)| Some(mm) != own_mm.as_ref().ok());
        let Some(staff_mm) = staff_mm else {
            if let (Ok(own_mm), Some((mm, keys))) = (&own_mm, others.next()) {
                bail!(
                    "the gauge gives {own_mm} mm, but {mm} mm with {keys}. \
                     Read the staff gauge, and give that with --staff-mm"
                );
            }
            return own_mm.map(|_| orders.iter().all(|it| it.is_nonsense(registers)));
        };
        let own_off_mm = own_mm.as_ref().map_or(u32::MAX, |it| it.abs_diff(staff_mm));
        if let Some((mm, keys)) = others.min_by_key(|(mm, _)| mm.abs_diff(staff_mm))
            && mm.abs_diff(staff_mm) < own_off_mm.min(NEAR_MM + 1)
        {
            bail!("the byte order is wrong: set {keys}, with which the gauge gives {mm} mm");
        }
        let own_mm = own_mm?;
        ensure!(
            own_off_mm <= NEAR_MM,
            "the gauge gives {own_mm} mm, which is over {NEAR_MM} mm from the staff gauge's {staff_mm} mm: \
             check `address`, `format`, `scale_mm` and `offset_mm`"
        );
        Ok(stages.into_iter().all(|(mm, _)| mm.abs_diff(staff_mm) > NEAR_MM))
    }

    fn other_orders(&self) -> Vec<GaugeConfig> {
        let own = &self.gauge;
        let swaps = [(false, true), (true, false), (true, true)].into_iter();
        let swaps = swaps.filter(|&(words, _)| !words || own.format.registers() > 1);
        Vec::from_iter(swaps.map(|(words, bytes)| GaugeConfig {
            low_word_first: own.low_word_first ^ words,
            low_byte_first: own.low_byte_first ^ bytes,
            ..own.clone()
        }))
    }

    /// All that decides which bytes come, and how they are put together.
    fn settings(&self) -> Result<toml::Table> {
        const KEYS: [&str; 7] =
            ["link", "unit", "table", "address", "format", "low_word_first", "low_byte_first"];
        let mut settings = toml::Table::try_from(&self.gauge)?;
        settings.retain(|key, _| KEYS.contains(&key));
        Ok(settings)
    }

    /// It is read anew each time, so that a keeper's check needs no restart.
    fn is_saved(&self) -> Result<bool> {
        let kept = saved::read_text(&self.file, str::parse).unless_damaged()?;
        Ok(kept == Some(self.settings()?))
    }

    fn save(&self) -> Result<()> {
        files::replace(&self.file, self.settings()?.to_string().as_bytes(), files::PUBLIC_MODE)
            .with_context(|| format!("cannot save the check in {}", self.file.display()))
    }

    fn save_if_due(&mut self) {
        if self.is_checked && self.should_save {
            self.should_save = self.save().inspect_err(|it| tracing::warn!("{it:#}")).is_err();
        }
    }
}

fn keys(GaugeConfig { low_word_first, low_byte_first, .. }: &GaugeConfig) -> String {
    format!("`low_word_first = {low_word_first}` and `low_byte_first = {low_byte_first}`")
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::SensorConfig;

    /// A level whose bytes give another level when swapped, and one whose bytes give nonsense.
    const IN_DOUBT: [u16; 1] = [1036];
    const CLEAR: [u16; 1] = [1000];

    fn start(dir: &tempfile::TempDir, keys: &str) -> ByteOrder {
        let path = dir.path().join("config.toml");
        let usual = "name = 'r01-s01'\nhttp = '127.0.0.1:1'\nidentity = 'identity.key'\n\
                     data_dir = '.'\ncharter = 'r01.toml'\n[sensor]\nkind = 'modbus'\n\
                     link = { tcp = '127.0.0.1:1' }\nunit = 1\ntable = 'input'\naddress = 0\n\
                     format = 'u16'\nscale_mm = 1.0\noffset_mm = 0\nvalid = [100, 20000]\n\
                     timeout_ms = 50";
        fs::write(&path, format!("{usual}\n{keys}")).unwrap();
        let station = StationConfig::load(&path).unwrap();
        let SensorConfig::Modbus(gauge) = &station.sensor else { unreachable!() };
        ByteOrder::of(gauge, &station).saving()
    }

    #[test]
    fn a_wrong_order_gives_no_false_level_whatever_the_river_does() {
        let dir = tempfile::tempdir().unwrap();
        let mut order = start(&dir, "low_byte_first = true");
        for true_mm in 100..=20_000 {
            if let Ok(level_mm) = order.gauge.level_mm(&[true_mm]) {
                assert!(order.admit(&[true_mm]).is_err() || level_mm == i32::from(true_mm));
            }
        }
    }

    #[test]
    fn a_dry_gauge_or_a_fault_code_proves_no_wrong_order() {
        let dir = tempfile::tempdir().unwrap();
        let mut order = start(&dir, "low_byte_first = true");
        for value in [40, 0x5001, 0x8000] {
            order.admit(&[value]).ok();
            assert!(order.admit(&IN_DOUBT).is_err(), "{value}");
        }
    }

    #[test]
    fn no_usual_code_is_nonsense_however_narrow_valid_is() {
        let gauge = start(&tempfile::tempdir().unwrap(), "").gauge;
        let gauge = GaugeConfig { valid: [0.0, 4000.0], ..gauge };
        for code in [0x8000, 0x8001, 0x7fff, 0x7ffe, 0xffff, 9999, 8888, 32_000, -9999, -213, -1] {
            assert!(!gauge.is_nonsense(&[code as u16]), "{code}");
        }
        assert!(gauge.is_nonsense(&[CLEAR[0].swap_bytes()]));
    }

    #[test]
    fn a_charters_mark_shows_an_upgrade_unless_this_release_has_started_the_station() {
        for is_new in [false, true] {
            let dir = tempfile::tempdir().unwrap();
            if is_new {
                start(&dir, "");
            }
            fs::write(dir.path().join("identity.r01.charter"), "").unwrap();
            assert_eq!(start(&dir, "").admit(&IN_DOUBT).is_err(), is_new);
        }
    }

    #[test]
    fn a_check_outlasts_a_restart_but_no_change_of_the_order() {
        let dir = tempfile::tempdir().unwrap();
        assert!(start(&dir, "").admit(&IN_DOUBT).is_err());
        start(&dir, "").admit(&CLEAR).unwrap();
        start(&dir, "max_age_s = 90").admit(&IN_DOUBT).unwrap();
        assert!(start(&dir, "low_byte_first = true").admit(&IN_DOUBT).is_err());
    }

    #[test]
    fn the_staff_gauge_frees_a_running_station_unless_both_orders_agree_with_it() {
        let dir = tempfile::tempdir().unwrap();
        let mut running = start(&dir, "");
        assert_eq!(start(&dir, "").check(&[0x0404], Some(1030)).unwrap(), (1028, false));
        assert!(running.admit(&IN_DOUBT).is_err());
        assert_eq!(start(&dir, "").check(&IN_DOUBT, Some(1030)).unwrap(), (1036, true));
        running.admit(&IN_DOUBT).unwrap();
    }

    #[test]
    fn an_upgraded_station_goes_on_while_its_settings_are_the_same() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("format-10"), "").unwrap();
        start(&dir, "");
        assert!(start(&dir, "low_byte_first = true").admit(&IN_DOUBT).is_err());
        data_format::mark_format(dir.path()).unwrap();
        start(&dir, "").admit(&IN_DOUBT).unwrap();
    }
}
