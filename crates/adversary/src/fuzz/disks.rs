//! Files that an operator has mistyped or a disk has damaged.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use arbitrary::{Arbitrary, Unstructured};
use basin_archive::Pages;
use basin_cluster::{Blueprint, Plan, River, Traces};
use basin_node::{CharterFile, StationConfig, Store, WitnessConfig, keys};
use basin_protocol::machine::Label;
use basin_reading::{Epoch, Outcome, ReachId, Signature};

use super::scratch;
use super::tape::STAGE;

/// Every loader of a text file is given the same one.
pub fn config(input: &[u8]) {
    let dir = scratch();
    let path = dir.path().join("file");
    fs::write(&path, input).expect("a scratch file");
    fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).expect("a scratch file");
    let describe = |error: anyhow::Error| format!("{error:#}");
    let complaints = [
        StationConfig::load(&path).err().map(describe),
        WitnessConfig::load(&path).err().map(describe),
        CharterFile::load(&path).err().map(describe),
        basin_relay::Config::load(&path).err().map(|error| error.to_string()),
        basin_dam::Config::load(&path).err().map(describe),
        keys::load_identity(&path).err().map(describe),
        keys::load_pin(&path).err().map(describe),
    ];
    for complaint in complaints.into_iter().flatten() {
        assert!(complaint.contains(&*path.to_string_lossy()), "no file is named in: {complaint}");
    }
    basin_residents::Config::parse(&String::from_utf8_lossy(input)).ok();
    if let Ok(plan) = serde_json::from_slice::<Plan>(input) {
        plan.reaches();
    }
}

const EXAMPLES: [&str; 3] = [
    include_str!("../../../../examples/dam.toml"),
    include_str!("../../../../examples/residents.toml"),
    r#"name = "s"
    peer = "a:1"
    http = "a:1"
    identity = "i"
    data_dir = "d"
    charter = "c"
    [sensor]
    kind = "modbus"
    link = { rtu = { device = "/d", baud = 19200, parity = "even", stop_bits = 1 } }
    unit = 1
    table = "input"
    address = 2002
    format = "f32"
    scale_mm = -1000.0
    offset_mm = 12000
    valid = [0.25, 15.0]
    timeout_ms = 50"#,
];

/// The files of a small basin, and examples of the rest.
pub fn config_seeds() -> Vec<Vec<u8>> {
    let make = || {
        let dir = scratch();
        let blueprint = Blueprint {
            reaches: 1,
            stations: 3,
            witnesses: 1,
            relays: 1,
            group_size: None,
            period_ms: Blueprint::DEFAULT_PERIOD_MS,
            delta_ms: Blueprint::DEFAULT_DELTA_MS,
            tolerance_mm: Some(Blueprint::DEFAULT_TOLERANCE_MM),
            traces: Traces::Synthetic(River { seed: 0, duration_s: 60, dead_sensors: 0 }),
            trace_start_ms: 0,
            hosts: vec![Blueprint::LOOPBACK.into()],
            base_port: 7000,
            uplink_kbit_s: None,
        };
        basin_cluster::init(&dir.path().join("basin"), &blueprint)?;
        keys::save_pin(&dir.path().join("pin.pem"), &STAGE.key)?;
        let texts = files_in(dir.path()).into_iter().filter_map(|path| fs::read(path).ok());
        anyhow::Ok(texts.filter(|text| text.len() < 8192).chain(EXAMPLES.map(Vec::from)).collect())
    };
    make().expect("a small basin")
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        entries.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

/// What befalls one file.
#[derive(Arbitrary)]
enum Damage<'a> {
    Overwrite {
        at: u16,
        with: &'a [u8],
    },
    Truncate(u16),
    Replace(&'a [u8]),
    /// Puts a true checksum after the first so many bytes, or after all: a disk that lies well.
    Seal(Option<u8>),
    Rename(&'a str),
    Remove,
}

impl Damage<'_> {
    fn strike(&self, path: &Path) -> std::io::Result<()> {
        let mut bytes = fs::read(path)?;
        match *self {
            Self::Overwrite { at, with } => overwrite(&mut bytes, at.into(), with),
            Self::Truncate(length) => bytes.truncate(length.into()),
            Self::Replace(with) => bytes = with.to_vec(),
            Self::Seal(length) => {
                let length = length.map_or(bytes.len(), usize::from).min(bytes.len());
                let checksum = crc32fast::hash(&bytes[..length]).to_le_bytes();
                overwrite(&mut bytes, length, &checksum);
            }
            Self::Rename(name) if name.contains('/') => {}
            Self::Rename(name) => return fs::rename(path, path.with_file_name(name)),
            Self::Remove => return fs::remove_file(path),
        }
        fs::write(path, bytes)
    }
}

fn overwrite(bytes: &mut Vec<u8>, at: usize, with: &[u8]) {
    bytes.resize(bytes.len().max(at + with.len()), 0);
    bytes[at..][..with.len()].copy_from_slice(with);
}

/// Returns whether a checksum was forged.
fn damage(dir: &Path, input: &[u8]) -> bool {
    const MAX_BLOWS: usize = 6;
    let (mut input, mut forged) = (Unstructured::new(input), false);
    for _ in 0..MAX_BLOWS {
        let files = if input.is_empty() { Vec::new() } else { files_in(dir) };
        let (Ok(path), Ok(blow)) = (input.choose(&files), input.arbitrary::<Damage>()) else {
            break;
        };
        forged |= matches!(blow, Damage::Seal(_));
        blow.strike(path).ok();
    }
    forged
}

pub fn damage_seeds() -> Vec<Vec<u8>> {
    let mut seeds: Vec<Vec<u8>> = (0..=255).step_by(16).map(|byte| vec![byte; 24]).collect();
    seeds.push(
        b"v2-0000000001.outcomes v2-full-segments v2-0000000001.pages secret-b state-1.log".into(),
    );
    seeds
}

/// A damaged store may lose values or refuse to open. It invents none, and works afterwards.
pub fn store(input: &[u8]) {
    let (dir, value) = (scratch(), b"the true value");
    let fill = |store: &mut Store| {
        for label in ["a", "b", "secret-a"] {
            store.put(&Label(label.into()), value)?;
            store.sync()?;
        }
        store.erase(&Label("b".into()))
    };
    let (mut store, _) = Store::open(dir.path()).expect("an empty store");
    fill(&mut store).and_then(|()| store.close()).expect("a sound store");
    let forged = damage(dir.path(), input);
    let Ok((mut store, saved)) = Store::open(dir.path()) else { return };
    assert!(forged || saved.values().all(|saved| **saved == value));
    fill(&mut store).expect("a mended store");
}

/// A damaged archive may lose outcomes and pages, or refuse to open. It invents none, and works afterwards.
pub fn archive(input: &[u8]) {
    const EPOCHS: std::ops::RangeInclusive<Epoch> = 0..=20;
    static TRUTH: LazyLock<Vec<(Epoch, Outcome)>> = LazyLock::new(|| {
        let signed = Outcome::Signed { level_mm: 3412, signature: Signature::from_bytes(&[7; 64]) };
        EPOCHS.map(|epoch| (epoch, if epoch % 4 == 0 { Outcome::Missed } else { signed })).collect()
    });
    let dir = scratch();
    let open = || basin_archive::Store::open(dir.path(), ReachId(1));
    open().and_then(|store| store.record(&TRUTH)).expect("a sound archive");
    let (page, open_pages) = (&STAGE.page, || Pages::open(dir.path(), ReachId(1)));
    open_pages().and_then(|pages| pages.record(page)).expect("a sound archive");
    for summary in ["v2-full-segments", "v2-full-volumes"] {
        fs::write(dir.path().join(summary), []).expect("a scratch file");
    }
    let forged = damage(dir.path(), input);
    if let Ok(pages) = open_pages() {
        assert!(forged || pages.pages(page.page.epochs()).iter().all(|held| held == page));
        pages.newest_unpaged(0..=Epoch::MAX);
        pages.record(page).expect("a mended archive");
        assert!(forged || pages.page(page.page.last_epoch).as_ref() == Some(page));
    }
    let Ok(store) = open() else { return };
    for ((_, truth), held) in TRUTH.iter().zip(store.outcomes(EPOCHS)) {
        assert!(held.is_none_or(|held| held == *truth));
    }
    store.newest(0..=Epoch::MAX).map(|newest| store.newest_gap(0..=newest));
    assert_eq!(store.record(&TRUTH).expect("a mended archive"), []);
    assert!(TRUTH.iter().all(|(epoch, truth)| store.outcome(*epoch) == Some(*truth)));
}
