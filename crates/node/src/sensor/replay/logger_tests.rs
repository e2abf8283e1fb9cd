//! A logger's file through power cuts, rotations and wrong configurations.

use tempfile::TempDir;

use super::*;

const NOW_S: u64 = 1_799_579_000;
const HEADER: &str = "seconds,level_mm\n";
const LOGGER: &str = "kind = 'logger'\ntrace_start_ms = 0";

struct Site(TempDir);

impl Site {
    fn with(text: &str) -> Self {
        let site = Self(tempfile::tempdir().unwrap());
        site.write(text);
        site
    }

    fn joined(self) -> Self {
        TraceFile::mark_a_site(&self.0.path().join("identity.key")).unwrap();
        self
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("logger.csv")
    }

    /// `T` stands for all but the last two digits of the time.
    fn write(&self, text: &str) {
        fs::write(self.path(), text.replace('T', &(NOW_S / 100).to_string())).unwrap();
    }

    fn config(&self, sensor: &str) -> StationConfig {
        let path = self.0.path().join("config.toml");
        let usual = "name = 'r01-s01'\nhttp = '127.0.0.1:1'\nidentity = 'identity.key'\n\
                     data_dir = 'data'\ncharter = 'r01.toml'\n[sensor]\npath = 'logger.csv'";
        fs::write(&path, format!("{usual}\n{sensor}")).unwrap();
        StationConfig::load(&path).unwrap()
    }

    fn start(&self, sensor: &str) -> TraceFile {
        TraceFile::of(&self.config(sensor)).unwrap()
    }
}

fn at(file: &mut TraceFile, second: u64) -> Option<i32> {
    file.sample_mm(1000 * (NOW_S + second)).ok()
}

#[test]
fn a_row_that_is_torn_anywhere_gives_no_false_level_and_costs_no_later_row() {
    for (header, form) in [
        ("seconds,level_mm,volts", "@,#,12.5"),
        ("seconds,level_mm,note", "@,#,"),
        ("seconds,level_mm,status,note", "@,#,ok"),
        ("seconds;level_mm;volts", "@;#;12,5"),
        ("\"seconds\",\"level_mm\"", "\"@\",\"#\""),
    ] {
        let row = |second: u64, level: &str| {
            form.replace('@', &(NOW_S + second).to_string()).replace('#', level)
        };
        let (first, torn) = (row(0, "3400"), row(10, "3410"));
        for (cut, filler) in (1..torn.len()).flat_map(|it| ["", "\n", "\0\0"].map(|end| (it, end)))
        {
            let text = format!("{header}\n{first}\n{}{filler}", &torn[..cut]);
            let site = Site::with(&text);
            let mut file = site.start(LOGGER);
            assert!(matches!(at(&mut file, 10), None | Some(3400 | 3410)), "{text}");
            let text = format!("{text}{}\n", row(20, "3420"));
            site.write(&text);
            assert!(matches!(at(&mut file, 20), None | Some(3400 | 3410 | 3420)), "{text}");
            site.write(&format!("{text}{}\n", row(30, "3430")));
            assert_eq!([&mut file, &mut site.start(LOGGER)].map(|it| at(it, 30)), [Some(3430); 2]);
        }
    }
}

#[test]
fn a_bad_row_is_named_once_and_costs_that_row_alone() {
    for (bad, level_mm) in [
        ("T10,10T15,1003", Some(1000)),
        ("17T10,1003", Some(1000)),
        ("logger restarted", Some(1000)),
        ("T10,\"10", Some(1000)),
        ("# T10,7", Some(1000)),
        ("T10,3,410", Some(1000)),
        ("T10,ice", None),
        ("T10,3.410", None),
        ("946684800,7", None),
    ] {
        let site = Site::with(&format!("{HEADER}T00,1000\n{bad}\n"));
        let mut file = site.start(LOGGER);
        assert_eq!(at(&mut file, 10), level_mm, "{bad}");
        assert!(file.take_warning().unwrap().contains("line 3"), "{bad}");
        site.write(&format!("{HEADER}T00,1000\n{bad}\nT20,1020\n"));
        assert_eq!((at(&mut file, 20), file.take_warning()), (Some(1020), None), "{bad}");
    }
}

#[test]
fn rows_of_a_clock_that_was_ahead_never_come_due() {
    let mut file = Site::with(&format!("{HEADER}T80,7\nT90,8\nT05,1000\n")).start(LOGGER);
    assert_eq!([5, 65, 90].map(|it| at(&mut file, it)), [Some(1000), Some(1000), None]);
}

#[test]
fn a_row_of_another_width_counts_only_if_its_level_is_whole() {
    for (rows, level_mm) in [
        ("T10,3412\n", Some(3412)),
        ("T00,990,a\nT10,995\n", Some(995)),
        ("T00,990\nT10,995,12\n", Some(995)),
        ("T00,990\nT10,2000,cleaned\n", Some(2000)),
        ("T00,1,a\nT01,1,a\nT02,1,a\nT03,1,a\nT04,200\nT05,400\nT06,600\nT10,800\n", Some(800)),
        ("T05,T10,995\n", None),
        ("T00,990\nT05,7995,995\n", Some(990)),
        ("T00,990,\nT05,7995,,\n", Some(990)),
        ("T00,990,a\nT10,34\n", Some(990)),
        ("T00,990,\nT10,3,410,\n", Some(990)),
        ("T00,980\nT05,990\nT08,995\nT10,3,410\n", Some(995)),
        ("T00,980\nT10,990\n", Some(990)),
        ("T00,980\nT05,990\nT08,995\nT10,999,cleaned\n", Some(999)),
        ("T00,980,416\nT10,990,417\n", Some(990)),
    ] {
        let site = Site::with(&format!("seconds,level_mm,note\n{rows}"));
        assert_eq!(at(&mut site.start(LOGGER), 10), level_mm, "{rows}");
    }
}

#[test]
fn each_row_is_read_by_the_header_above_it() {
    for (rest, level_mm) in [
        ("seconds,volts,level_mm\nT10,12,3412", 3412),
        ("Level mm;Volts;Note;Seconds\n3412;12;a;T10", 3412),
        ("seconds,level_cm,volts\nT10,341,12", 3400),
        ("time,volts,level_mm\nT10,12,3412", 3400),
        ("seconds,level_cm\nT05,341\nseconds,level_mm\nT10,3412", 3412),
        ("T05,34seconds,level_mm,volts\nT10,3412,12", 3412),
        ("T05,seconds,level_mm,volts\nT10,3412,12", 3412),
        ("seconds,lev\nT10,3412,12", 3412),
        ("# seconds,level_mm,battery\nT10,3412,12", 3412),
        ("# seconds,volts,level_mm\nT10,12,3412", 3400),
    ] {
        let text = format!("Mill\nseconds,level_mm,volts\nseconds,mm,V\nT00,3400,12\n{rest}\n");
        assert_eq!(at(&mut Site::with(&text).start(LOGGER), 10), Some(level_mm), "{rest}");
    }
}

#[test]
fn the_last_row_outlasts_its_file_until_it_expires() {
    for new in ["", "seconds,le", HEADER, "Mill Bridge\n", "seconds,level_mm\nT10,10"] {
        let site = Site::with(&format!("{HEADER}T00,1000\n"));
        let mut file = site.start(LOGGER);
        site.write(new);
        assert_eq!([5, 60, 61].map(|it| at(&mut file, it)), [Some(1000), Some(1000), None]);
        site.write(&format!("{HEADER}T70,1070\n"));
        assert_eq!(at(&mut file, 70), Some(1070), "{new}");
    }
}

#[test]
fn a_first_row_that_is_cut_gives_no_level_after_an_earlier_file_or_header() {
    let header = "seconds,level_mm,volts\n";
    let site = Site::with(&format!("{header}T00,3410,12\n"));
    let mut file = site.start(LOGGER);
    // The last two are those of a logger that keeps only its newest row, and has dropped a column.
    for (rows, second, level_mm) in [
        ("T05,34\n", 5, 3410),
        ("T05,34\nT10,3", 10, 3410),
        ("T05,34\nT10,3412,12\n", 10, 3412),
        ("T10,3412,12\nseconds,volts,level_mm,temp\nT15,12,34\n", 15, 3412),
        ("T20,3300\n", 20, 3300),
        ("T81,330\n", 81, 330),
    ] {
        site.write(&format!("{header}{rows}"));
        assert_eq!(at(&mut file, second), Some(level_mm), "{rows}");
    }
}

#[test]
fn a_station_starts_before_its_loggers_file_can_be_used() {
    for is_missing in [false, true] {
        let site = Site::with("Mill Bridge\n");
        if is_missing {
            fs::remove_file(site.path()).unwrap();
        }
        assert!(TraceFile::checked(&site.config(LOGGER)).is_err());
        let mut file = site.start(LOGGER);
        assert!(file.sample_mm(0).unwrap_err().to_string().contains("cannot be used"));
        site.write(&format!("{HEADER}T00,1000\n"));
        assert_eq!(at(&mut file, 0), Some(1000));
    }
}

#[test]
fn a_level_outside_valid_is_no_level() {
    let site = Site::with(&format!("{HEADER}T00,7999\nT01,5000\nT02,-1\n"));
    for kind in ["logger", "trace"] {
        let mut file =
            site.start(&format!("kind = '{kind}'\ntrace_start_ms = 0\nvalid = [0, 5000]"));
        assert_eq!([0, 1, 2].map(|it| at(&mut file, it)), [None, Some(5000), None]);
    }
}

#[test]
fn a_site_gives_no_old_level_of_a_logger_that_is_called_a_trace() {
    let dated = 1000 * NOW_S;
    // What a site reports after 5 s and after an hour, and what any other station does then.
    for (rows, start_ms, at_a_site, elsewhere) in [
        ("T00,7\nT05,8\n", 0, [Some(8), None], 8),
        ("T00,7\n", 0, [Some(7), None], 7),
        ("T00,7\n1799589000,8\n", 0, [None, None], 7),
        ("0,7\n5,8\n", dated, [Some(8), None], 8),
        ("0,1234\n", 0, [Some(1234); 2], 1234),
        ("0,1234\n", dated, [Some(1234); 2], 1234),
    ] {
        let sensor = format!("kind = 'trace'\ntrace_start_ms = {start_ms}");
        let site = Site::with(&format!("{HEADER}{rows}"));
        assert_eq!(at(&mut site.start(&sensor), 3600), Some(elsewhere), "{rows}");
        let mut file = site.joined().start(&sensor);
        assert_eq!([5, 3600].map(|it| at(&mut file, it)), at_a_site, "{rows}");
    }
}
