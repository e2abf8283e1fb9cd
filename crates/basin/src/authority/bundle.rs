//! The files that travel to the authority's machine and back: a plan, and the orders signed from it.
//!
//! Each holds, for every reach, a list with the charter and the rosters that it was made for. So the
//! signer needs no other file, and checks for itself that the rosters follow from the charter.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use basin_node::CharterFile;
use basin_node::files::{self, PUBLIC_MODE};
use basin_protocol::disaster_recovery::Evidence;
use basin_protocol::log::Entry;
use basin_protocol::orders::List;
use basin_protocol::roster::{Amendment, Rosters, Waiver};
use basin_protocol::statement::{Digest, Signed, decode, encode};
use serde::{Deserialize, Serialize};

use super::register::Register;
use super::succession::Succession;

const HEADER_OF_ANY_RELEASE: &[u8] = b"basin orders v";
const HEADER: &[u8] = b"basin orders v2\n";

#[derive(Serialize, Deserialize)]
pub enum Bundle {
    Plan(Vec<(Chain, List, Succession)>),
    Orders(Vec<(Chain, Succession, Signed<List>)>),
    Found(Chain, Signed<Waiver>),
    Evidence(Vec<(Chain, Evidence)>),
    Recovery(Vec<RecoveryOrder>),
}

/// One reach's signed recovery.
#[derive(Serialize, Deserialize)]
pub struct RecoveryOrder {
    /// The rosters that it continues.
    pub chain: Chain,
    /// It has no countersignatures yet.
    pub amendment: Amendment,
    /// The entries of the log that its state names.
    pub entries: Vec<Entry>,
    /// The list that repeats the evictions of the branches that it drops.
    pub evictions: Option<Signed<List>>,
}

/// A charter and its amendments, not yet checked.
#[derive(Serialize, Deserialize)]
pub struct Chain {
    charter: String,
    amendments: Vec<Amendment>,
}

impl Chain {
    pub fn of(register: &Register) -> Result<Self> {
        let rosters = register.rosters();
        Ok(Self {
            charter: toml::to_string(&CharterFile::from(&***rosters.charter()))?,
            amendments: rosters.since(1).iter().filter_map(|it| it.amendment.clone()).collect(),
        })
    }

    /// With the charter's own file, which has the signature that founders need.
    pub fn with_charter(self, file: &CharterFile) -> Result<Self> {
        Ok(Self { charter: toml::to_string(file)?, ..self })
    }

    pub fn charter(&self) -> Result<CharterFile> {
        Ok(toml::from_str(&self.charter)?)
    }

    pub fn check(&self) -> Result<Register> {
        let mut rosters = Rosters::new(CharterFile::parse(&self.charter)?, 0);
        for amendment in &self.amendments {
            rosters
                .restore(amendment, 0)
                .context("the file's rosters do not follow its charter")?;
        }
        Ok(rosters.into())
    }
}

impl Bundle {
    pub fn read(path: &Path) -> Result<Self> {
        let name = path.display();
        let bytes = fs::read(path).with_context(|| format!("cannot read {name}"))?;
        let Some(rest) = bytes.strip_prefix(HEADER) else {
            bail!("{name} is neither a plan nor orders of this release");
        };
        let body = rest.split_last_chunk().filter(|(body, sum)| Digest::of_bytes(body).0 == **sum);
        body.and_then(|(body, _)| decode(body).ok()).with_context(|| format!("{name} is damaged"))
    }

    /// It replaces only a file of its own kind, lest a slip in the name destroy a key or a list.
    pub fn write(&self, path: &Path) -> Result<()> {
        let (name, body) = (path.display(), encode(self));
        let is_a_bundle = || {
            fs::read(path).is_ok_and(|it| it.is_empty() || it.starts_with(HEADER_OF_ANY_RELEASE))
        };
        ensure!(
            !path.exists() || path.is_file() && is_a_bundle(),
            "{name} exists, and holds no plan or orders"
        );
        let bytes = [HEADER, &body, &Digest::of_bytes(&body).0].concat();
        files::replace(path, &bytes, PUBLIC_MODE).with_context(|| format!("cannot write {name}"))
    }
}
