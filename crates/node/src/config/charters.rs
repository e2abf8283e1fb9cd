//! The charters of a witness or relay. Each stands or falls by itself, so a bad one stops no other reach.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Error, Result, ensure};
use basin_protocol::roster::Rosters;
use basin_protocol::statement::Digest;
use basin_reading::ReachId;

use super::CharterFile;

#[derive(Default)]
pub struct Charters {
    opened: BTreeMap<ReachId, (PathBuf, Digest)>,
    /// The files that the last [`Charters::open_new`] could not use, and why.
    pub faults: Vec<(PathBuf, String)>,
}

impl Charters {
    /// The rosters of each sound charter that a configuration lists.
    pub fn sound(listed: &[PathBuf]) -> Result<Vec<Rosters>> {
        let mut charters = Self::default();
        let sound = charters.open_new(listed, |_, rosters| Ok(rosters));
        charters.require_one().map(|()| sound)
    }

    /// Calls `open` for each reach that is not open yet. `listed` has charters, and directories of them.
    pub fn open_new<T>(
        &mut self,
        listed: &[PathBuf],
        mut open: impl FnMut(&Path, Rosters) -> Result<T>,
    ) -> Vec<T> {
        let (opened, faults) = try_each(listed, |file| self.open_one(file, &mut open));
        self.faults = faults;
        opened.into_iter().flatten().collect()
    }

    /// The next [`Charters::open_new`] takes this reach as new.
    pub(super) fn forget(&mut self, reach: ReachId) {
        self.opened.remove(&reach);
    }

    /// [`Charters::require_one`], as far as it can be told before anything is opened.
    pub(crate) fn require_one_valid(listed: &[PathBuf]) -> Result<()> {
        let (valid, faults) = try_each(listed, CharterFile::load);
        require_one(valid.len(), &faults)
    }

    /// How many files are listed, sound or not.
    pub fn count(listed: &[PathBuf]) -> usize {
        try_each(listed, |_| Ok(())).0.len()
    }

    fn open_one<T>(
        &mut self,
        file: &Path,
        open: impl FnOnce(&Path, Rosters) -> Result<T>,
    ) -> Result<Option<T>> {
        let rosters = CharterFile::load_rosters(file)?;
        let (reach, scope) = (rosters.charter().reach, rosters.charter().scope);
        if let Some((first, known)) = self.opened.get(&reach) {
            ensure!(
                *known == scope,
                "{} is a second charter for {reach}, which is served by what {} held",
                file.display(),
                first.display()
            );
            return Ok(None);
        }
        let opened = open(file, rosters)?;
        self.opened.insert(reach, (file.into(), scope));
        Ok(Some(opened))
    }

    /// A process that has charters, and can use none, has no reason to run.
    pub fn require_one(&self) -> Result<()> {
        require_one(self.opened.len(), &self.faults)
    }

    /// The reaches that are open, and those that a faulty file is named for.
    pub fn intended(&self) -> Vec<ReachId> {
        let faulty = self.faults.iter().filter_map(|(file, _)| CharterFile::named_for(file));
        self.opened.keys().copied().chain(faulty).collect()
    }
}

/// What `work` gives for each charter that is listed, and the files for which it fails.
fn try_each<T>(
    listed: &[PathBuf],
    mut work: impl FnMut(&Path) -> Result<T>,
) -> (Vec<T>, Vec<(PathBuf, String)>) {
    let (mut results, mut faults) = (Vec::new(), Vec::new());
    let mut fail = |path: &Path, why: Error| faults.push((path.into(), format!("{why:#}")));
    for path in listed {
        let files = if path.is_dir() { CharterFile::find_in(path) } else { Ok(vec![path.clone()]) };
        for file in files.map_err(|why| fail(path, why)).unwrap_or_default() {
            results.extend(work(&file).map_err(|why| fail(&file, why)));
        }
    }
    (results, faults)
}

fn require_one(usable: usize, faults: &[(PathBuf, String)]) -> Result<()> {
    let faults = Vec::from_iter(faults.iter().map(|(_, why)| why.as_str()));
    ensure!(usable > 0 || faults.is_empty(), faults.join("\n"));
    Ok(())
}
