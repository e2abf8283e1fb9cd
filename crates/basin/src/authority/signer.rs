//! Signs lists, each with a higher number than the last that was signed for its reach (O1).
//!
//! So a list that was signed and never sent is killed by the next. Only that rests on the saved
//! numbers: if two lists do get one number, the log adopts one and refuses the other.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use basin_node::files::{self, PUBLIC_MODE};
use basin_protocol::Identity;
use basin_protocol::orders::List;
use basin_protocol::statement::Signed;

use super::key::load_authority;
use super::register::Register;
use crate::system::note;

pub struct Signer {
    pub authority: Identity,
    /// Holds a file for each charter, with the last number.
    numbers: PathBuf,
}

impl Signer {
    /// The numbers are kept beside the key, or beside `output` if the key comes from a pipe.
    pub fn open(key: &Path, output: &Path) -> Result<Self> {
        let file = key.canonicalize().ok().filter(|it| it.is_file());
        let numbers = file.as_deref().unwrap_or(output).with_file_name("list-numbers");
        Ok(Self { authority: load_authority(key)?, numbers })
    }

    pub fn sign(&self, register: &Register, mut list: List) -> Result<Signed<List>> {
        register.check_authority(&self.authority)?;
        list.number = self.next_number(register, list.number);
        let signed = list.signed(register.rosters(), &self.authority);
        let signed =
            signed.with_context(|| format!("the list for {} is refused", register.reach()))?;
        self.note_number(register, signed.statement.number);
        Ok(signed)
    }

    fn path(&self, register: &Register) -> PathBuf {
        self.numbers.join(format!("{}-{}", register.reach(), register.rosters().charter().scope))
    }

    /// The first number, from the `planned` one on, that no list or recovery of this signer has had.
    pub fn next_number(&self, register: &Register, planned: u64) -> u64 {
        let text = fs::read_to_string(self.path(register)).unwrap_or_default();
        let next = text.trim().parse::<u64>().unwrap_or(0).saturating_add(1);
        // No reach takes a number further ahead, so a plan with a false one must not lock the key out.
        let is_ahead = next.checked_sub(planned).is_some_and(|lead| lead < List::MAX_NUMBER_GAP);
        if is_ahead { next } else { planned }
    }

    pub fn note_number(&self, register: &Register, number: u64) {
        let (path, text) = (self.path(register), format!("{number}\n"));
        // The key may lie where nothing can be written. That must not keep a stolen station in.
        let save = || files::replace(&path, text.as_bytes(), PUBLIC_MODE);
        if let Err(error) = fs::create_dir_all(&self.numbers).and_then(|()| save()) {
            let name = path.display();
            note(format_args!(
                "warning: cannot write {name}: {error}. Destroy any orders that were never sent"
            ));
        }
    }
}
