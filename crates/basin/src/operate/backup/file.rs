//! A backup's file, which is written and read a record at a time, so its size costs no memory.
//!
//! ```text
//! file  = "basin backup v1\n" frame*
//! frame = length:u32 body digest
//! ```
//!
//! A body is an optional [`Record`] in postcard, and the last has none. Each digest covers the one before
//! it too. So a file that is cut short, or has lost or changed anything, is found out.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use basin_node::files::sync_parent;
use basin_protocol::statement::{Digest, decode, encode};
use basin_reading::{Epoch, ReachId, Schedule, Signature, SignedPage};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::authority::bundle::Chain;

const HEADER: &[u8; 16] = b"basin backup v1\n";
/// Room for decades of rosters. It bounds the memory that a damaged length can take.
const MAX_BODY_BYTES: u32 = 1 << 29;

#[derive(Serialize, Deserialize)]
pub enum Record {
    Authority(Saved),
    /// The pages and readings that follow are of this reach.
    Reach(Reach),
    Pages(Vec<SignedPage>),
    /// Each with its level in millimetres.
    Readings(Vec<(Epoch, i32, Signature)>),
    /// The reach had no page yet, and the witness held every outcome from its first epoch on.
    FromTheStart,
    /// The witnesses' word for the key and the first epoch. A witness checks it by its rosters as it starts.
    ProofOfKey(Vec<u8>),
    /// The amendments that give the readings their datums, if there are any. A witness checks them as it starts.
    /// They come before the readings, and again after them if there are more by then.
    Rosters(Vec<Vec<u8>>),
    /// The witness knew that the readings may need further rosters.
    LacksRosters,
    /// The witness's settings for an overload, if it has any. It is the last record.
    Priorities(Priorities),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Priorities {
    pub witness: String,
    pub reaches_feeding_dams: Vec<ReachId>,
    pub max_served_reaches: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct Saved {
    /// Encrypted PKCS #8, in PEM.
    pub key: String,
    /// Each with the number of the last list that was signed for it.
    pub reaches: Vec<(Chain, u64)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reach {
    pub id: ReachId,
    pub schedule: Schedule,
    pub charter: Digest,
    pub key: [u8; 32],
}

fn chained(before: [u8; 32], body: &[u8]) -> [u8; 32] {
    Digest::of_bytes(&[&before, body].concat()).0
}

/// The file gets its name only once it is whole and durable.
pub struct Writer {
    path: PathBuf,
    draft: BufWriter<NamedTempFile>,
    digest: [u8; 32],
}

impl Writer {
    pub fn create(path: &Path) -> Result<Self> {
        ensure!(!path.exists(), "{} exists: give each backup a new name", path.display());
        let create = || {
            let dir = path::absolute(path)?.with_file_name("");
            let mut draft =
                BufWriter::new(NamedTempFile::with_prefix_in("unfinished-backup-", dir)?);
            draft.write_all(HEADER).map(|()| draft)
        };
        let draft = create().with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { path: path.into(), draft, digest: [0; 32] })
    }

    pub fn add(&mut self, record: &Record) -> Result<()> {
        self.frame(Some(record)).with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn frame(&mut self, record: Option<&Record>) -> io::Result<()> {
        let body = encode(&record);
        let length = u32::try_from(body.len()).ok().filter(|it| *it <= MAX_BODY_BYTES);
        let length = length.ok_or(ErrorKind::FileTooLarge)?.to_le_bytes();
        self.digest = chained(self.digest, &body);
        [&length[..], &body, &self.digest].iter().try_for_each(|it| self.draft.write_all(it))
    }

    pub fn finish(mut self) -> Result<()> {
        let failed = format!("cannot write {}", self.path.display());
        let finish = move || {
            self.frame(None)?;
            let draft = self.draft.into_inner()?;
            draft.as_file().sync_all()?;
            draft.persist_noclobber(&self.path)?;
            sync_parent(&self.path)
        };
        finish().context(failed)
    }
}

pub struct Reader {
    path: PathBuf,
    file: BufReader<File>,
    digest: [u8; 32],
    sound_bytes: u64,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        let (mut file, mut header) = (BufReader::new(file), [0; HEADER.len()]);
        let is_a_backup = file.read_exact(&mut header).is_ok() && header == *HEADER;
        ensure!(is_a_backup, "{} is no backup that this release can read", path.display());
        Ok(Self { path: path.into(), file, digest: [0; 32], sound_bytes: HEADER.len() as u64 })
    }

    /// `None` at the file's proper end.
    pub fn next(&mut self) -> Result<Option<Record>> {
        let (frame, name, at) = (self.frame(), self.path.display(), self.sound_bytes);
        let (body, digest) = match frame {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                bail!("{name} is cut short or damaged after byte {at}")
            }
            frame => frame.with_context(|| format!("cannot read {name}"))?,
        };
        let record = (digest == chained(self.digest, &body)).then(|| decode(&body).ok()).flatten();
        self.digest = digest;
        self.sound_bytes += (size_of::<u32>() + body.len() + digest.len()) as u64;
        record.with_context(|| format!("{name} is damaged after byte {at}"))
    }

    fn frame(&mut self) -> io::Result<(Vec<u8>, [u8; 32])> {
        let (mut length, mut body, mut digest) = ([0; 4], Vec::new(), [0; 32]);
        self.file.read_exact(&mut length)?;
        self.file
            .by_ref()
            .take(u32::from_le_bytes(length).min(MAX_BODY_BYTES).into())
            .read_to_end(&mut body)?;
        self.file.read_exact(&mut digest).map(|()| (body, digest))
    }
}
