//! Keeps a gauge's command from the station's secrets, with Landlock.
//!
//! Landlock can only allow, and a rule for a directory covers all below it. So the directories that lead
//! to a secret get no rule, and each of their other entries gets its own, anew for each run. A confined
//! process can neither trace one that is outside its confinement, nor open its memory or files in `/proc`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use landlock::{
    ABI, Access, AccessFs, CompatLevel, Compatible, PathBeneath, Ruleset, RulesetAttr,
    RulesetCreatedAttr, RulesetStatus,
};
use rustix::fs::{Mode, OFlags};

use crate::StationConfig;
use crate::config::sensor::CommandConfig;

/// The first that guards against truncation. An older kernel enforces what it knows of this.
const RIGHTS: ABI = ABI::V3;
const NO_LANDLOCK: &str = "Landlock is missing, so the command can read the station's key share. It needs \
    Linux 5.13 with `landlock` in its `lsm=`, and a restart under this release's unit. Or have another \
    user write a file, and set `kind = \"logger\"`";

const NOT_CONFINED: &str = "the command can read the station's key share. Give it a `dir` of its own, \
    set `confined = true`, and try it with `basin gauge`";

/// Where a station keeps what its command must not read or change.
pub struct Confinement {
    identity: PathBuf,
    data_dir: PathBuf,
    read_only: Vec<PathBuf>,
    /// Where the command runs.
    dir: PathBuf,
}

/// The files and directories that one run may use, each with its inode.
#[derive(PartialEq, Eq)]
pub(super) struct Allowed(BTreeSet<(PathBuf, u64)>);

impl Confinement {
    /// `None` if the command is not to be confined.
    pub fn of(config: &StationConfig, command: &CommandConfig) -> Result<Option<Self>> {
        if !command.confined {
            return Ok(None);
        }
        let read_only =
            config.pid_file.iter().chain([&config.charter]).map(|it| real(it)).collect();
        let (identity, data_dir) = (config.identity.clone(), config.data_dir.clone());
        let confinement = Self { identity, data_dir, read_only, dir: real(&command.dir) };
        ensure!(
            confinement.has_its_own_dir(),
            "a confined command needs a `dir` of its own, for its files and its logger's. {} has \
             the station's files in it",
            confinement.dir.display()
        );
        Ok(Some(confinement))
    }

    #[cfg(test)]
    pub(super) fn in_dir(dir: &Path) -> Self {
        let (identity, data_dir) = (dir.join("identity.key"), dir.join("data"));
        Self { identity, data_dir, read_only: Vec::new(), dir: real(dir) }
    }

    /// What the operator must know, if this process will not confine the command.
    pub fn warning(command: &CommandConfig) -> Option<&'static str> {
        if command.confined { Self::obstacle() } else { Some(NOT_CONFINED) }
    }

    fn obstacle() -> Option<&'static str> {
        let ruleset = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
        ruleset.handle_access(AccessFs::from_all(ABI::V1)).is_err().then_some(NO_LANDLOCK)
    }

    /// Only then can one rule cover the directory, with the files that appear in it during a run.
    fn has_its_own_dir(&self) -> bool {
        let secrets = self.secrets();
        !secrets.iter().chain(&self.read_only).any(|it| it.starts_with(&self.dir))
            && !secrets.iter().any(|it| self.dir.starts_with(it))
    }

    /// The identity may be a link, and the station's other files are then beside the link.
    fn secrets(&self) -> [PathBuf; 3] {
        let beside = real(&self.identity.with_file_name("."));
        let link = beside.join(self.identity.file_name().unwrap_or_default());
        [link, real(&self.identity), real(&self.data_dir)]
    }

    pub(super) fn allowed(&self) -> Allowed {
        let secrets = self.secrets();
        let leading = BTreeSet::from_iter(secrets.iter().flat_map(|it| it.ancestors().skip(1)));
        let own_stem = secrets[0].with_extension("");
        let own_prefix = format!("{}.", own_stem.display());
        let nodes = secrets[0].ancestors().nth(2);
        let is_secret = |path: &Path| {
            secrets.iter().any(|it| path.starts_with(it))
                || path.to_string_lossy().starts_with(&own_prefix)
                // One user may run several nodes, or a whole basin.
                || path.ends_with("authority.key")
                || (path.parent() == nodes && path.join("identity.key").exists())
        };
        let entries = leading.iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
        // Its own directory may be in one that cannot be listed.
        let entries = entries.chain([self.dir.clone()]);
        let entries = entries.filter(|it| !leading.contains(it.as_path()) && !is_secret(it));
        let with_inode = |it: PathBuf| it.symlink_metadata().ok().map(|found| (it, found.ino()));
        Allowed(entries.filter_map(with_inode).collect())
    }

    /// Calls `spawn` on a confined thread, from which a child inherits the confinement. That child could read
    /// this process's memory through the thread, so it must run nothing foreign until this has returned.
    pub(super) fn spawn<T: Send>(
        &self,
        allowed: &Allowed,
        spawn: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        if Self::obstacle().is_some() {
            return spawn();
        }
        let confined = || {
            self.confine_this_thread(allowed).context("cannot confine it")?;
            anyhow::Ok((rustix::thread::gettid(), spawn()?))
        };
        let (id, child) = thread::scope(|scope| {
            let thread = thread::Builder::new().spawn_scoped(scope, confined)?;
            thread.join().map_err(|_| anyhow!("cannot confine it"))?
        })?;
        // The kernel lets a thread be joined a moment before it has gone.
        while Path::new(&format!("/proc/self/task/{}", id.as_raw_nonzero())).exists() {
            thread::sleep(Duration::from_micros(100));
        }
        Ok(child)
    }

    fn confine_this_thread(&self, allowed: &Allowed) -> Result<()> {
        let open = |path: &Path| {
            let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            rustix::fs::open(path, flags, Mode::empty()).map(File::from)
        };
        let mut rules = (Ruleset::default().handle_access(AccessFs::from_all(RIGHTS))?.create()?)
            .add_rule(PathBeneath::new(open(Path::new("/"))?, AccessFs::ReadDir))?;
        let identity = self.identity.metadata().ok().map(|it| (it.dev(), it.ino()));
        for (path, _) in &allowed.0 {
            let Ok(file) = open(path) else { continue };
            let found = file.metadata()?;
            // A rule is for an inode, whatever its name. A link's target has its own rule, or must have none.
            if found.is_symlink() || Some((found.dev(), found.ino())) == identity {
                continue;
            }
            let is_setting =
                path.file_name().is_some_and(|it| it.to_string_lossy().contains(".toml"));
            let mut rights =
                match is_setting || self.read_only.iter().any(|it| it.starts_with(path)) {
                    true => AccessFs::from_read(RIGHTS),
                    false => AccessFs::from_all(RIGHTS),
                };
            if !found.is_dir() {
                rights &= AccessFs::from_file(RIGHTS);
            }
            rules = rules.add_rule(PathBeneath::new(file, rights))?;
        }
        ensure!(rules.restrict_self()?.ruleset != RulesetStatus::NotEnforced, "Landlock refuses");
        Ok(())
    }
}

/// Without links, as far as it exists.
fn real(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    path.canonicalize().unwrap_or_else(|_| match path.parent().zip(path.file_name()) {
        Some((parent, name)) => real(parent).join(name),
        None => path.clone(),
    })
}
