//! The installed programs, one for each version of the wire format, and which of them a node runs.
//!
//! ```text
//! /usr/lib/basin/wire-9/basin    the package leaves its program here, and later packages keep it
//! config.toml.wire               beside a configuration: the version that its node speaks
//! ```
//!
//! Those two, the words of `--version`, and `check CONFIG` must stay as they are in every release.
//! They are all that one release knows of another.

use std::convert::Infallible;
use std::env;
use std::ffi::OsStr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use basin_archive::saved::{self, Saved};
use basin_node::{Versions, files};
use tracing::{info, warn};

pub const OWN: u8 = Versions::SPOKEN.newest;
/// A node takes one version at a time, and never goes back.
pub const NEXT: u8 = OWN + 1;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Programs {
    dir: PathBuf,
    pub config: PathBuf,
    version_file: PathBuf,
}

impl Programs {
    pub fn of(config: &Path) -> Self {
        let dir = env::var_os("BASIN_PROGRAMS").unwrap_or("/usr/lib/basin".into()).into();
        let mut version_file = config.as_os_str().to_owned();
        version_file.push(".wire");
        Self { dir, config: config.into(), version_file: version_file.into() }
    }

    pub fn path(&self, version: u8) -> PathBuf {
        self.dir.join(format!("wire-{version}/basin"))
    }

    /// Becomes the program of the version that the node spoke last, unless this is that program. It
    /// comes before the configuration is read, and before any data is migrated.
    pub async fn resume(&self) -> Result<()> {
        if let Some(version) = self.saved_version()?.filter(|it| *it != OWN) {
            let Err(why) = self.check_version(version).await.and_then(|()| self.exec(version));
            warn!(
                "this node spoke version {version} of the wire format, and now speaks {OWN}: {why:#}"
            );
        }
        if saved::exists(&self.dir).unwrap_or(true)
            && let Err(why) = self.save_version(OWN)
        {
            warn!("this node cannot follow a change of the wire format: {why:#}");
        }
        Ok(())
    }

    /// Whether the node spoke the version before this one, and that program could not find this one.
    fn is_next_but_not_installed(&self) -> bool {
        self.earlier_version() == Some(OWN - 1) && !self.path(OWN).exists()
    }

    /// The node speaks this program's version from now on, if its reach does and no other program could follow.
    pub fn take_over_if(&self, has_reach_changed: impl FnOnce() -> Result<bool>) -> Result<()> {
        if !self.is_next_but_not_installed() || !has_reach_changed().unwrap_or(false) {
            return Ok(());
        }
        info!("the reach has changed to version {OWN} of the wire format, and this node follows");
        self.save_version(OWN)
    }

    /// Refuses if the node runs another installed program, whose data this one must not convert.
    pub async fn check_is_this_one(&self) -> Result<()> {
        let Some(version) = self.saved_version()?.filter(|it| *it != OWN) else { return Ok(()) };
        ensure!(
            self.check_version(version).await.is_err(),
            "this node runs {}, which might not read what this program writes. Give that one the command",
            self.path(version).display()
        );
        Ok(())
    }

    /// Whether the next program runs here, under this user and in this sandbox, and accepts the
    /// node's configuration, identity and data.
    pub async fn check_next(&self) -> Result<()> {
        self.check_version(NEXT).await?;
        self.ask(NEXT, &["check".as_ref(), self.config.as_ref()]).await?;
        self.save_version(OWN)
    }

    /// Replaces this process, which keeps its id. To the node that is a crash and a start, so it
    /// loses nothing, and no thread can hold it up.
    pub fn change_to_next(&self) -> Result<Infallible> {
        info!(
            "restarting into {}, for version {NEXT} of the wire format",
            self.path(NEXT).display()
        );
        self.save_version(NEXT)?;
        let failure = self.exec(NEXT);
        self.save_version(OWN).and(failure)
    }

    /// The version that the node runs, if that is an earlier one whose program is installed.
    pub fn earlier_version(&self) -> Option<u8> {
        self.saved_version().ok()?.filter(|it| *it < OWN && self.path(*it).exists())
    }

    /// A guess would convert the node's data for good, so a file that cannot be read stops the start.
    fn saved_version(&self) -> Result<Option<u8>> {
        let file = saved::read_text(&self.version_file, |text| text.trim().parse());
        let has_a_choice = || (1..=NEXT).any(|it| it != OWN && self.path(it).exists());
        let is_damage_harmless = !matches!(file, Saved::Found(_)) && !has_a_choice();
        if is_damage_harmless { file.unless_damaged() } else { file.whole() }.context(
            "this node cannot tell which version of the wire format it speaks. Mend the file, or \
             write the version of the other nodes into it",
        )
    }

    fn save_version(&self, version: u8) -> Result<()> {
        if self.saved_version()? == Some(version) {
            return Ok(());
        }
        files::replace(&self.version_file, format!("{version}\n").as_bytes(), files::PUBLIC_MODE)
            .with_context(|| format!("cannot write {}", self.version_file.display()))
    }

    fn exec(&self, version: u8) -> Result<Infallible> {
        let (path, mut args) = (self.path(version), env::args_os());
        basin_node::flush_log();
        let error = Command::new(&path).arg0(args.next().unwrap_or_default()).args(args).exec();
        Err(error).with_context(|| format!("cannot run {}", path.display()))
    }

    async fn check_version(&self, version: u8) -> Result<()> {
        let said = self.ask(version, &["--version".as_ref()]).await?;
        let is_right = said.contains(&format!(" to {version} of the wire format"));
        ensure!(is_right, "{} does not speak version {version}", self.path(version).display());
        Ok(())
    }

    async fn ask(&self, version: u8, args: &[&OsStr]) -> Result<String> {
        let path = self.path(version);
        let run = async {
            let output = tokio::process::Command::new(&path).args(args).kill_on_drop(true).output();
            let output =
                tokio::time::timeout(ANSWER_TIMEOUT, output).await.context("it hangs")??;
            let complaint = String::from_utf8_lossy(&output.stderr).replace('\n', " ");
            ensure!(output.status.success(), "{complaint}({})", output.status);
            Ok(String::from_utf8_lossy(&output.stdout).into_owned())
        };
        run.await.with_context(|| path.display().to_string())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// The version that a node speaks after this program has had the chance to take over.
    fn spoken_after(before: u8, installed: &[u8], has_changed: Result<bool>) -> Option<u8> {
        let dir = tempfile::tempdir().unwrap();
        let config = dir.path().join("config.toml");
        let programs = Programs { dir: dir.path().into(), ..Programs::of(&config) };
        for path in installed.iter().map(|it| programs.path(*it)) {
            fs::create_dir(path.parent().unwrap()).unwrap();
            fs::write(path, "").unwrap();
        }
        fs::write(&programs.version_file, before.to_string()).unwrap();
        programs.take_over_if(|| has_changed).unwrap();
        programs.saved_version().unwrap()
    }

    #[test]
    fn a_program_on_trial_takes_over_only_a_station_that_has_missed_the_change_to_its_version() {
        let (last, older) = (OWN - 1, OWN - 2);
        assert_eq!(spoken_after(last, &[last], Ok(true)), Some(OWN));
        assert_eq!(spoken_after(last, &[last], Ok(false)), Some(last));
        assert_eq!(spoken_after(last, &[last], Err(anyhow::anyhow!("no charter"))), Some(last));
        assert_eq!(spoken_after(last, &[last, OWN], Ok(true)), Some(last), "it can change itself");
        assert_eq!(spoken_after(older, &[older], Ok(true)), Some(older), "it skips a version");
    }
}
