//! Signs lists, each with a higher number than the last that was signed for its reach (O1).
//!
//! So a list that was signed and never sent is killed by the next. Only that rests on the saved
//! numbers: if two lists do get one number, the log adopts one and refuses the other.

use std::fs;
use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use basin_node::files::{self, PUBLIC_MODE};
use basin_protocol::Identity;
use basin_protocol::orders::List;
use basin_protocol::statement::Signed;

use super::draft::NUMBERS_SKIPPED;
use super::key::load_authority;
use super::rebuilding;
use super::register::Register;
use crate::shared::system::note;

const RESTORED: &str = "restored";

pub struct Signer {
    pub authority: Identity,
    /// Earlier keys of the authority, to which the parts of a lost share may still open (K9).
    pub former: Vec<Identity>,
    numbers: Numbers,
}

/// A directory with a file for each charter, which holds the last number.
pub struct Numbers(PathBuf);

impl Numbers {
    /// They are kept beside the key, or beside `output` if the key comes from a pipe.
    pub fn of(key: &Path, output: &Path) -> Self {
        let file = key.canonicalize().ok().filter(|it| it.is_file());
        Self(file.as_deref().unwrap_or(output).with_file_name("list-numbers"))
    }

    fn path(&self, register: &Register) -> PathBuf {
        self.0.join(format!("{}-{}", register.reach(), register.rosters().charter().scope))
    }

    /// It is 0 if none was ever saved.
    pub fn last(&self, register: &Register) -> Result<u64> {
        let path = self.path(register);
        let read = || match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
            text => {
                anyhow::Ok(text?.strip_suffix('\n').context("it is cut short")?.trim().parse()?)
            }
        };
        read().with_context(|| format!("{} holds no list number", path.display()))
    }

    /// The first number, from the `planned` one on, that no list or recovery of this signer has had.
    pub fn next(&self, register: &Register, planned: u64) -> u64 {
        // A damaged file must not keep a stolen station in.
        let last = self.last(register).unwrap_or_else(|error| {
            note(format_args!(
                "warning: {error:#}. {NUMBERS_SKIPPED} numbers are skipped, to kill any orders that were never sent"
            ));
            planned.saturating_add(NUMBERS_SKIPPED - 1)
        });
        let next = match self.may_have_forgotten(register) {
            true => last.saturating_add(1).max(planned).saturating_add(NUMBERS_SKIPPED),
            false => last.saturating_add(1),
        };
        // No reach takes a number further ahead, so a plan with a false one must not lock the key out.
        let is_ahead = next.checked_sub(planned).is_some_and(|lead| lead < List::MAX_NUMBER_GAP);
        if is_ahead { next } else { planned }
    }

    /// Lists may have been signed since the backup, and never sent. The next one must outnumber those.
    pub fn restore(&self, register: &Register, number: u64) -> Result<()> {
        self.write(&self.restored_path(register), "")?;
        self.write(&self.path(register), &format!("{number}\n"))
    }

    /// So may lists of reaches that the backup lacks.
    pub fn mark_as_restored(&self) -> Result<()> {
        self.write(&self.0.join(RESTORED), "")
    }

    /// Whether no number of the reach has been saved since a restore.
    fn may_have_forgotten(&self, register: &Register) -> bool {
        self.restored_path(register).exists()
            || (self.0.join(RESTORED).exists() && !self.path(register).exists())
    }

    fn restored_path(&self, register: &Register) -> PathBuf {
        self.path(register).with_extension(RESTORED)
    }

    fn save(&self, register: &Register, number: u64) -> Result<()> {
        self.write(&self.path(register), &format!("{number}\n"))?;
        // If it stays, the next list only skips some numbers again.
        fs::remove_file(self.restored_path(register)).ok();
        Ok(())
    }

    fn write(&self, path: &Path, text: &str) -> Result<()> {
        fs::create_dir_all(&self.0)
            .and_then(|()| files::replace(path, text.as_bytes(), PUBLIC_MODE))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Signer {
    pub fn open(key: &Path, output: &Path) -> Result<Self> {
        let (numbers, former) = (Numbers::of(key, output), Vec::new());
        Ok(Self { numbers, former, authority: load_authority(key)? })
    }

    pub fn sign(&self, register: &Register, mut list: List) -> Result<Signed<List>> {
        list.number = self.next_number(register, list.number);
        self.sign_as_numbered(register, list)
    }

    /// For a list that was shown with the number from [`Numbers::next`].
    pub fn sign_as_numbered(&self, register: &Register, mut list: List) -> Result<Signed<List>> {
        register.check_authority(&self.authority)?;
        let keys = Vec::from_iter([&self.authority].into_iter().chain(&self.former));
        rebuilding::fill_in(register, &mut list, &keys)?;
        let signed = list.signed(register.rosters(), &self.authority);
        let signed =
            signed.with_context(|| format!("the list for {} is refused", register.reach()))?;
        self.note_number(register, signed.statement.number);
        Ok(signed)
    }

    pub fn next_number(&self, register: &Register, planned: u64) -> u64 {
        self.numbers.next(register, planned)
    }

    pub fn note_number(&self, register: &Register, number: u64) {
        // The key may lie where nothing can be written. That must not keep a stolen station in.
        if let Err(error) = self.numbers.save(register, number) {
            note(format_args!("warning: {error:#}. Destroy any orders that were never sent"));
        }
    }
}

/// It asks at the terminal, since standard input may carry the key.
pub fn is_confirmed() -> Result<bool> {
    let terminal = File::options().read(true).write(true).open("/dev/tty");
    let mut terminal =
        terminal.context("there is no terminal to ask at: give --yes to sign this")?;
    write!(terminal, "Sign all of this? Type yes: ")?;
    let mut answer = String::new();
    BufReader::new(terminal).read_line(&mut answer)?;
    Ok(answer.trim().eq_ignore_ascii_case("yes"))
}
