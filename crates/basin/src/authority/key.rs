//! The authority's secret key, which may have a passphrase or come from a pipe.

use std::path::Path;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use basin_node::keys::load_signer;
use basin_protocol::Identity;
use zeroize::Zeroizing;

/// Names a file or pipe whose first line is the passphrase, for a command without a terminal.
const PASSPHRASE_FILE: &str = "BASIN_PASSPHRASE_FILE";

/// Reads the key, and asks for its passphrase if it has one.
pub fn load_authority(path: &Path) -> Result<Identity> {
    load_signer(path, || passphrase_of(path))
}

pub fn passphrase_of(path: &Path) -> Result<Zeroizing<String>> {
    from_file().unwrap_or_else(|| from_terminal(&format!("Passphrase of {}: ", path.display())))
}

/// A passphrase for a new key. A slip in it would lose the key, so it is typed twice.
pub fn new_passphrase() -> Result<Zeroizing<String>> {
    let passphrase = from_file().unwrap_or_else(|| {
        let first = from_terminal("New passphrase: ")?;
        ensure!(first == from_terminal("The same again: ")?, "the two passphrases differ");
        Ok(first)
    })?;
    ensure!(!passphrase.is_empty(), "the passphrase is empty");
    Ok(passphrase)
}

fn from_file() -> Option<Result<Zeroizing<String>>> {
    let path = env::var_os(PASSPHRASE_FILE)?;
    let text = fs::read_to_string(&path).map(Zeroizing::new);
    let line = text.map(|text| text.lines().next().unwrap_or_default().to_owned().into());
    Some(line.with_context(|| format!("cannot read the passphrase in {}", path.display())))
}

fn from_terminal(prompt: &str) -> Result<Zeroizing<String>> {
    rpassword::prompt_password(prompt).map(Zeroizing::new).with_context(|| {
        format!("cannot ask for the passphrase. Without a terminal, set {PASSPHRASE_FILE}")
    })
}
