//! What the desk keeps and hands out: the enrolment file, confirmed sites, and their fingerprints.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use basin_api::wire::{Encoded, key_from_pem};
use basin_cluster::Layout;
use basin_node::config::text::node_key;
use basin_node::files::{self, PRIVATE_MODE};
use basin_node::{Application, CharterFile};
use basin_protocol::roster::Rosters;
use basin_protocol::statement::{Digest, decode};
use basin_reading::{GroupKey, Member, NodeKey, ReachId};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrolment {
    #[serde(with = "node_key")]
    pub authority: NodeKey,
    /// Whoever has it can get onto the desk's list, and no further.
    pub token: String,
    pub witnesses: BTreeSet<String>,
    pub relays: BTreeSet<String>,
    pub reaches: Vec<Reach>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reach {
    /// In PEM, once the reach has made it.
    pub key: Option<String>,
    pub amendments: Vec<Encoded>,
    pub charter: CharterFile,
}

impl Enrolment {
    pub fn path_in(desk: &Path) -> PathBuf {
        desk.join(Layout::ENROLMENT)
    }

    pub fn application(&self, member: Member) -> Application {
        Application::new(&self.token, member)
    }

    /// By that a witness keeps this enrolment's sites on its list, whatever strangers send.
    pub fn leave_token_beside(&self, identity: &Path) -> Result<()> {
        let path = Application::token_path(identity);
        files::replace(&path, self.token.as_bytes(), PRIVATE_MODE)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Reach {
    pub fn rosters(&self) -> Result<Rosters> {
        let mut rosters = Rosters::new(self.charter.roster()?, 0);
        for Encoded(bytes) in &self.amendments {
            rosters.restore(&decode(bytes).ok().context("a roster is damaged")?, 0)?;
        }
        Ok(rosters)
    }

    pub fn key(&self) -> Result<Option<GroupKey>> {
        self.key.as_ref().map(|it| key_from_pem(it).context("the key is damaged")).transpose()
    }
}

/// Where the desk keeps the entries that it has confirmed.
pub fn confirmed_dir(desk: &Path) -> PathBuf {
    desk.join("confirmed")
}

pub const FINGERPRINT_DIGITS: usize = 20;

/// Eighty bits that cover the name, the key and the addresses, in groups that can be read aloud.
pub fn fingerprint(member: &Member) -> String {
    let digest = Digest::of("fingerprint", member).0;
    Vec::from_iter(digest[..FINGERPRINT_DIGITS / 2].chunks(2).map(hex::encode)).join("-")
}

/// A site's name is also that of files and of a systemd instance.
pub fn parse_name(text: &str) -> Result<String> {
    let name = text.to_ascii_lowercase();
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
    ensure!(
        is_plain && (1..=64).contains(&name.len()) && !name.starts_with('-'),
        "a name has up to 64 letters, digits, hyphens and underscores"
    );
    Ok(name)
}

/// The reach that a station's name begins with, as in `r07-s12`.
pub fn reach_of(name: &str) -> Option<ReachId> {
    name.split_once('-')?.0.parse().ok()
}
