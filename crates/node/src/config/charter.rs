//! A reach's charter as a file, shared by all its stations and witnesses.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use basin_protocol::Charter;
use basin_reading::{Member, NodeKey, ReachId, Schedule};
use serde::{Deserialize, Serialize};

use super::{bad, check_address, read_toml, text, write_toml};

/// The fields mean what those of [`Charter`] do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CharterFile {
    #[serde(with = "text::reach")]
    pub reach: ReachId,
    pub period_ms: u64,
    pub phase_ms: u64,
    pub delta_ms: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tolerance_mm: Option<u32>,
    #[serde(with = "text::node_key")]
    pub authority: NodeKey,
    pub founders: Vec<MemberEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub founding_witnesses: Vec<MemberEntry>,
}

/// A [`Member`] with its key in hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberEntry {
    pub name: String,
    #[serde(with = "text::node_key")]
    pub key: NodeKey,
    pub peer: String,
    pub http: String,
}

impl CharterFile {
    /// Longer periods and delays would only serve to overflow the protocol's sums.
    const MAX_PERIOD_MS: u64 = 24 * 60 * 60 * 1000;

    /// Reads and checks a charter.
    pub fn load(path: &Path) -> Result<Charter> {
        let file: Self = read_toml(path)?;
        file.check().with_context(|| bad(path))?;
        Ok(file.into())
    }

    /// Refuses to write what [`CharterFile::load`] would refuse to read.
    pub fn save(charter: &Charter, path: &Path) -> Result<()> {
        let file = Self::from(charter.clone());
        file.check().with_context(|| format!("the charter of {} is not valid", file.reach))?;
        write_toml(path, &file)
    }

    fn check(&self) -> Result<()> {
        let Self { period_ms, phase_ms, delta_ms, .. } = *self;
        ensure!(
            (1..=Self::MAX_PERIOD_MS).contains(&period_ms),
            "`period_ms` is {period_ms}, but must be from 1 to {}",
            Self::MAX_PERIOD_MS
        );
        ensure!(phase_ms < period_ms, "`phase_ms` is {phase_ms}, but must be below `period_ms`");
        ensure!(
            (1..period_ms).contains(&delta_ms),
            "`delta_ms` is {delta_ms}, but must be above 0 and below `period_ms`"
        );
        self.check_members()
    }

    fn check_members(&self) -> Result<()> {
        let (fewest, most) = (Charter::MIN_STATIONS, Charter::MAX_STATIONS);
        let stations = self.founders.len();
        ensure!(
            (fewest..=most).contains(&stations),
            "there are {stations} `founders`, but a reach has {fewest} to {most}"
        );
        let (witnesses, most) = (self.founding_witnesses.len(), Charter::MAX_WITNESSES);
        ensure!(witnesses <= most, "there are {witnesses} `founding_witnesses`, of {most} at most");

        let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
        for member in self.founders.iter().chain(&self.founding_witnesses) {
            member.check()?;
            ensure!(names.insert(&member.name), "two members are named {}", member.name);
            ensure!(keys.insert(member.key), "{} has the key of another member", member.name);
        }
        Ok(())
    }
}

impl MemberEntry {
    pub fn check(&self) -> Result<()> {
        ensure!(
            Member::from(self.clone()).is_well_formed(),
            "the name and addresses of {:?} must each be one short word of ASCII",
            self.name
        );
        check_address("peer", &self.peer)
            .and_then(|()| check_address("http", &self.http))
            .with_context(|| format!("in the entry for {}", self.name))
    }
}

impl From<Member> for MemberEntry {
    fn from(Member { name, key, peer, http }: Member) -> Self {
        Self { name, key, peer, http }
    }
}

impl From<MemberEntry> for Member {
    fn from(MemberEntry { name, key, peer, http }: MemberEntry) -> Self {
        Self { name, key, peer, http }
    }
}

impl From<Charter> for CharterFile {
    fn from(charter: Charter) -> Self {
        Self {
            reach: charter.reach,
            period_ms: charter.schedule.period_ms,
            phase_ms: charter.schedule.phase_ms,
            delta_ms: charter.delta_ms,
            tolerance_mm: charter.tolerance_mm,
            authority: charter.authority,
            founders: charter.founders.into_iter().map(Into::into).collect(),
            founding_witnesses: charter.founding_witnesses.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<CharterFile> for Charter {
    fn from(file: CharterFile) -> Self {
        Self {
            reach: file.reach,
            schedule: Schedule { period_ms: file.period_ms, phase_ms: file.phase_ms },
            delta_ms: file.delta_ms,
            tolerance_mm: file.tolerance_mm,
            authority: file.authority,
            founders: file.founders.into_iter().map(Into::into).collect(),
            founding_witnesses: file.founding_witnesses.into_iter().map(Into::into).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn charter() -> Charter {
        let member = |index: u8| Member {
            name: format!("r07-s0{index}"),
            key: NodeKey([index; 32]),
            peer: format!("gauge{index}:7000"),
            http: format!("gauge{index}:7000"),
        };
        Charter {
            reach: ReachId(7),
            schedule: Schedule { period_ms: 5000, phase_ms: 937 },
            delta_ms: 150,
            tolerance_mm: None,
            authority: NodeKey([9; 32]),
            founders: (1..=3).map(member).collect(),
            founding_witnesses: vec![member(4)],
        }
    }

    #[test]
    fn a_charter_survives_the_file_and_a_bad_edit_is_named() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("r07.toml");
        CharterFile::save(&charter(), &path).unwrap();
        assert_eq!(CharterFile::load(&path).unwrap(), charter());

        let text = fs::read_to_string(&path).unwrap();
        for (good, wrong, clue) in [
            ("\"r07\"", "\"seven\"", "named like r07"),
            ("period_ms = 5000", "period_ms = 0", "`period_ms` is 0"),
            ("phase_ms = 937", "phase_ms = 5000", "`phase_ms` is 5000"),
            ("r07-s02", "r07-s01", "two members are named r07-s01"),
            (&"02".repeat(32), &"01".repeat(32), "r07-s02 has the key of another"),
            (&"02".repeat(32), "02", "64 hexadecimal digits"),
            ("gauge3:7000", "gauge3", "entry for r07-s03"),
        ] {
            fs::write(&path, text.replace(good, wrong)).unwrap();
            let error = format!("{:#}", CharterFile::load(&path).unwrap_err());
            assert!(error.contains("r07.toml") && error.contains(clue), "{error}");
        }
    }
}
