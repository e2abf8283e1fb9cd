//! A reach's charter as a file, and the file of later rosters beside it.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use basin_protocol::identity::{Identity, verify};
use basin_protocol::roster::{self, Rosters};
use basin_protocol::statement::{decode, encode};
use basin_reading::{Member, NodeKey, ReachId, Roster, Schedule, Settings, Signature};
use hex::FromHex;
use serde::{Deserialize, Serialize};

use super::{bad, check_address, read_toml, text, write_toml};
use crate::files::{self, PUBLIC_MODE};

/// Roster 0. The fields mean what those of [`Roster`] and [`Settings`] do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CharterFile {
    #[serde(with = "text::reach")]
    pub reach: ReachId,
    pub period_ms: u64,
    pub phase_ms: u64,
    pub delta_ms: u64,
    /// It has no default, since `"off"` leaves a reading's error without a bound.
    #[serde(with = "text::tolerance")]
    pub tolerance_mm: Option<u32>,
    #[serde(with = "text::node_key")]
    pub authority: NodeKey,
    /// The authority's, in hexadecimal. A charter that was written by hand or by `basin init` has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signature: Option<String>,
    pub founders: Vec<MemberEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub founding_witnesses: Vec<MemberEntry>,
}

/// A [`Member`] with its key in hexadecimal. A station that nobody can reach may leave out its
/// addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberEntry {
    pub name: String,
    #[serde(with = "text::node_key")]
    pub key: NodeKey,
    #[serde(default = "no_address")]
    pub peer: String,
    #[serde(default = "no_address")]
    pub http: String,
}

fn no_address() -> String {
    MemberEntry::NO_ADDRESS.into()
}

impl CharterFile {
    /// Reads and checks a charter.
    pub fn load(path: &Path) -> Result<Roster> {
        Self::read(path)?.roster().with_context(|| bad(path))
    }

    /// The file with its signature, not yet checked.
    pub fn read(path: &Path) -> Result<Self> {
        read_toml(path)
    }

    /// Checks it, with its signature if it has one. Whether its authority is the right one is for the
    /// caller to know.
    pub fn roster(&self) -> Result<Roster> {
        let charter = self.clone().into();
        check(&charter)?;
        ensure!(
            self.signature.is_none() || self.is_signed_by(&self.authority),
            "it has been changed since it was signed: fetch it again from the authority's machine"
        );
        Ok(charter)
    }

    pub fn signed_by(self, authority: &Identity) -> Self {
        let signature = authority.sign(self.signed_text().as_bytes());
        Self { signature: Some(hex::encode(signature.to_bytes())), ..self }
    }

    pub fn is_signed_by(&self, authority: &NodeKey) -> bool {
        let bytes = self.signature.as_ref().and_then(|it| FromHex::from_hex(it).ok());
        let signature = bytes.map(|it| Signature::from_bytes(&it));
        signature.is_some_and(|it| verify(authority, self.signed_text().as_bytes(), &it))
    }

    /// Nothing else that the authority signs begins so.
    fn signed_text(&self) -> String {
        format!("basin charter v1\n{}", Roster::from(self.clone()).message())
    }

    /// Likewise, from its text.
    pub fn parse(text: &str) -> Result<Roster> {
        toml::from_str::<Self>(text)?.roster()
    }

    /// The files in a directory that are meant as charters, whether or not they are valid.
    pub fn find_in(dir: &Path) -> Result<Vec<PathBuf>> {
        let files = fs::read_dir(dir).with_context(|| format!("cannot read {}", dir.display()))?;
        let is_charter = |path: &PathBuf| {
            path.extension().is_some_and(|it| it == "toml")
                && (Self::named_for(path).is_some()
                    || fs::read_to_string(path).is_ok_and(|it| it.contains("founders")))
        };
        let mut found =
            Vec::from_iter(files.flatten().map(|entry| entry.path()).filter(is_charter));
        found.sort();
        Ok(found)
    }

    /// The reach in a name such as `r07.toml`.
    pub fn named_for(path: &Path) -> Option<ReachId> {
        path.file_stem()?.to_str()?.parse().ok()
    }

    /// Refuses to write what [`CharterFile::load`] would refuse to read.
    pub fn save(charter: &Roster, path: &Path) -> Result<()> {
        Self::from(charter).write(path)
    }

    /// Likewise, with the signature.
    pub fn write(&self, path: &Path) -> Result<()> {
        self.roster().with_context(|| format!("the charter of {} is not valid", self.reach))?;
        write_toml(path, self)
    }

    /// Where the rosters after this charter are kept, as one amendment a line in base64:
    /// `r07.toml` gives `r07.toml.rosters`.
    pub fn rosters_path(path: &Path) -> PathBuf {
        let mut name = path.as_os_str().to_owned();
        name.push(".rosters");
        name.into()
    }

    /// The charter and the rosters beside it, each checked against the one before.
    pub fn load_rosters(path: &Path) -> Result<Rosters> {
        let mut rosters = Rosters::new(Self::load(path)?, 0);
        let path = Self::rosters_path(path);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(rosters),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        for (line, number) in text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty()) {
            let mut add = || {
                let bytes = BASE64.decode(line.trim()).context("it is not base64")?;
                let amendment = decode(&bytes).ok().context("it is not an amendment")?;
                anyhow::Ok(rosters.restore(&amendment, 0)?)
            };
            add().with_context(|| format!("line {number} of {}", bad(&path)))?;
        }
        Ok(rosters)
    }

    /// Writes these rosters beside their charter, unless another command has written them, or more.
    pub fn save_rosters(path: &Path, rosters: &Rosters) -> Result<()> {
        let (file, newest) = (Self::rosters_path(path), rosters.newest());
        let save = || {
            let lock = File::open(path.with_file_name("."))?;
            lock.lock()?;
            if Self::load_rosters(path)?
                .get(newest.generation)
                .is_some_and(|it| it.scope == newest.scope)
            {
                return Ok(());
            }
            let amendments = rosters.since(1).iter().filter_map(|roster| roster.amendment.as_ref());
            let text: String = amendments.map(|it| BASE64.encode(encode(it)) + "\n").collect();
            anyhow::Ok(files::replace(&file, text.as_bytes(), PUBLIC_MODE)?)
        };
        save().with_context(|| {
            format!("cannot add roster {} to {}", newest.generation, file.display())
        })
    }
}

fn check(charter: &Roster) -> Result<()> {
    let is_first = (charter.generation, charter.from_epoch, charter.previous) == (0, 0, [0; 32]);
    ensure!(is_first, "it is a later roster, and no charter");
    roster::check(charter)?;
    charter.members().try_for_each(|member| MemberEntry::from(Member::clone(member)).check())?;
    for witness in &charter.witnesses {
        check_address("peer", &witness.peer)
            .and_then(|()| check_address("http", &witness.http))
            .with_context(|| {
                format!("in the entry for {}, which others must reach", witness.name)
            })?;
    }
    Ok(())
}

impl MemberEntry {
    /// How a roster spells an address that its member lacks.
    pub const NO_ADDRESS: &str = "-";

    pub fn check(&self) -> Result<()> {
        ensure!(
            Member::from(self.clone()).is_well_formed(),
            "the name and addresses of {:?} must each be one short word of ASCII",
            self.name
        );
        [("peer", &self.peer), ("http", &self.http)]
            .into_iter()
            .filter(|(_, address)| *address != Self::NO_ADDRESS)
            .try_for_each(|(field, address)| check_address(field, address))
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

impl From<&Roster> for CharterFile {
    fn from(charter: &Roster) -> Self {
        let entries =
            |members: &[Arc<Member>]| members.iter().map(|it| Member::clone(it).into()).collect();
        let Settings { delta_ms, tolerance_mm, authority } = charter.settings;
        Self {
            reach: charter.reach,
            period_ms: charter.schedule.period_ms,
            phase_ms: charter.schedule.phase_ms,
            delta_ms,
            tolerance_mm,
            authority,
            signature: None,
            founders: entries(&charter.stations),
            founding_witnesses: entries(&charter.witnesses),
        }
    }
}

impl From<CharterFile> for Roster {
    fn from(file: CharterFile) -> Self {
        let members =
            |entries: Vec<MemberEntry>| entries.into_iter().map(|it| Arc::new(it.into())).collect();
        let CharterFile { reach, period_ms, phase_ms, delta_ms, tolerance_mm, authority, .. } =
            file;
        Self {
            reach,
            schedule: Schedule { period_ms, phase_ms },
            generation: 0,
            previous: [0; 32],
            from_epoch: 0,
            settings: Settings { delta_ms, tolerance_mm, authority },
            stations: members(file.founders),
            witnesses: members(file.founding_witnesses),
            annex: Default::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use basin_protocol::orders::rehearsal::sign_old_format;
    use basin_protocol::roster::Change;

    use super::*;

    fn authority() -> Identity {
        Identity::from_seed(&[9; 32].into())
    }

    fn member(index: u8) -> MemberEntry {
        MemberEntry {
            name: format!("r07-s0{index}"),
            key: NodeKey([index; 32]),
            peer: format!("gauge{index}:7000"),
            http: format!("gauge{index}:7000"),
        }
    }

    fn charter() -> Roster {
        let hidden = MemberEntry { peer: no_address(), http: no_address(), ..member(1) };
        Roster::from(CharterFile {
            reach: ReachId(7),
            period_ms: 5000,
            phase_ms: 937,
            delta_ms: 150,
            tolerance_mm: None,
            authority: authority().key(),
            signature: None,
            founders: vec![hidden, member(2), member(3)],
            founding_witnesses: vec![member(4)],
        })
    }

    #[test]
    fn only_the_authoritys_next_roster_joins_the_charter() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("r07.toml");
        CharterFile::save(&charter(), &path).unwrap();
        assert_eq!(CharterFile::load_rosters(&path).unwrap().newest().generation, 0);

        let (first, witness) = (Rosters::new(charter(), 0), member(5).into());
        let change = Change::AddWitness(witness);
        let sign = |signer| sign_old_format(&charter(), 5, change.clone(), &signer).unwrap();
        let (forged, mut both) = (sign(Identity::from_seed(&[8; 32].into())), first.clone());
        both.restore(&sign(authority()), 0).unwrap();
        for rosters in [&both, &both, &first] {
            CharterFile::save_rosters(&path, rosters).unwrap();
        }
        assert_eq!(CharterFile::load_rosters(&path).unwrap().newest().witnesses.len(), 2);

        fs::write(CharterFile::rosters_path(&path), BASE64.encode(encode(&forged))).unwrap();
        let error = format!("{:#}", CharterFile::load_rosters(&path).unwrap_err());
        assert!(error.contains("line 1") && error.contains("r07.toml.rosters"), "{error}");
    }

    #[test]
    fn a_charter_must_state_its_tolerance_or_that_it_has_none() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("r07.toml");
        CharterFile::save(&charter(), &path).unwrap();
        let text = fs::read_to_string(&path).unwrap();
        let rest: Vec<_> = text.lines().filter(|it| !it.starts_with("tolerance_mm")).collect();
        let load = |line: &str| {
            fs::write(&path, format!("{line}\n{}", rest.join("\n"))).unwrap();
            CharterFile::load(&path).map(|charter| charter.settings.tolerance_mm)
        };
        for line in ["", "tolerance_mm = -1", "tolerance_mm = \"of\"", "tolerance_mm = false"] {
            let error = format!("{:#}", load(line).unwrap_err());
            assert!(error.contains("r07.toml") && error.contains("tolerance_mm"), "{error}");
        }
        assert_eq!(load("tolerance_mm = 0").unwrap(), Some(0));
        assert_eq!(load("tolerance_mm = \"off\"").unwrap(), None);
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
            ("gauge4:7000", "-", "r07-s04, which others must reach"),
        ] {
            fs::write(&path, text.replace(good, wrong)).unwrap();
            let error = format!("{:#}", CharterFile::load(&path).unwrap_err());
            assert!(error.contains("r07.toml") && error.contains(clue), "{error}");
        }
    }
}
