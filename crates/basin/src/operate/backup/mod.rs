//! `basin backup`, of the [`authority`] and of a witness's [`history`].
//!
//! A backup is a [`file`] of typed records, and no copy of a directory. No record has room for a share,
//! a part or a vote, so none can be kept past its erasure, or be put back.

mod authority;
mod coverage;
mod file;
mod history;
mod priorities;

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};

use self::file::{Reader, Record};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Back up the authority's key, always under a passphrase, with the numbers of its last lists
    Authority {
        /// The authority's secret key, in a file or a pipe
        key: PathBuf,
        /// The desk's directory, or a copy. Its charters and rosters are backed up too
        #[arg(long, required_unless_present = "key_only")]
        dir: Option<PathBuf>,
        // Gains a backup of a key before it is used. Off, since nothing then shows a wrong key. Turn it
        // on for a new key. No gain was measured
        // (journal/bugs/disks/bug-597-wrong-key-backed-up.md).
        /// Back up only the key, unchecked, since no reach or enrolment names it yet
        #[arg(long, conflicts_with = "dir")]
        key_only: bool,
        #[command(flatten)]
        output: Output,
    },
    /// Back up a witness's signed readings and pages. It may be running
    Witness {
        config: PathBuf,
        #[command(flatten)]
        output: Output,
    },
    /// Read a backup to its end, see that it is whole and genuine or open the key, and say what it holds
    Check {
        backup: PathBuf,
        /// A directory with the reaches' true keys, as r01.pem, such as the desk's [default: the
        /// keys in the backup, which are printed]
        #[arg(long, value_name = "DIR")]
        keys: Option<PathBuf>,
    },
    /// Restore the authority into a directory, or add a history to a witness that is stopped
    Restore {
        backup: PathBuf,
        /// The directory, or the witness's configuration
        to: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Output {
    /// Where to write the backup. An existing file is never overwritten
    #[arg(long = "output", value_name = "BACKUP", short = 'o')]
    path: PathBuf,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Authority { key, dir, output, .. } => {
                authority::make(&key, dir.as_deref(), &output.path)
            }
            Self::Witness { config, output } => history::make(&config, &output.path),
            Self::Check { backup, keys } => read(&backup, keys.as_deref(), None),
            Self::Restore { backup, to } => read(&backup, None, Some(&to)),
        }
    }
}

/// Restoring is checking, with somewhere to put what has passed.
fn read(path: &Path, keys: Option<&Path>, to: Option<&Path>) -> Result<()> {
    let mut reader = Reader::open(path)?;
    match (reader.next()?, to) {
        (Some(Record::Authority(saved)), _) => {
            ensure!(reader.next()?.is_none(), "{} has more than the authority", path.display());
            saved.check_and_restore(path, keys, to)
        }
        (Some(Record::Reach(first)), None) => history::check(reader, first, keys),
        (Some(Record::Reach(first)), Some(config)) => history::restore(reader, first, config),
        _ => bail!("{} holds neither an authority nor a history", path.display()),
    }
}
