//! The authority's backup: its key under a passphrase, its list numbers, and the reaches' rosters.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use basin_node::CharterFile;
use basin_node::config::read_toml;
use basin_node::files::{self, PRIVATE_MODE};
use basin_node::keys::{encrypted_copy, open_copy};
use basin_reading::NodeKey;

use super::file::{Record, Saved, Writer};
use crate::authority::bundle::Chain;
use crate::authority::key::{new_passphrase, passphrase_of};
use crate::authority::register::Register;
use crate::authority::signer::Numbers;
use crate::shared::desk_files::Enrolment;
use crate::shared::system::{note, say};

pub fn make(key_path: &Path, desk: Option<&Path>, output: &Path) -> Result<()> {
    let registers = desk.map(Register::open_any).transpose()?.unwrap_or_default();
    let mut writer = Writer::create(output)?;
    let (public, key) = encrypted_copy(key_path, |has_one| match has_one {
        true => passphrase_of(key_path),
        false => new_passphrase().context("the key has no passphrase, and its backup needs one"),
    })?;
    desk.into_iter()
        .try_for_each(|it| check_is_the_authority(public, it, &registers))
        .with_context(|| {
            format!(
                "{} can be backed up only with --key-only, in place of --dir",
                key_path.display()
            )
        })?;
    let numbers = Numbers::of(key_path, output);
    let reaches = registers.iter().map(|it| {
        Ok((
            Chain::of(it)?.with_charter(&it.charter_file()?)?,
            numbers
                .last(it)
                .context("order `cancel`, which saves a safe number, before the backup")?,
        ))
    });
    writer.add(&Record::Authority(Saved { key, reaches: reaches.collect::<Result<_>>()? }))?;
    writer.finish()?;
    describe(public, &registers)?;
    note(format_args!(
        "Wrote {}. Keep it offline, and apart from its passphrase.",
        output.display()
    ));
    Ok(())
}

/// Before the first charter, only the enrolment names the authority.
fn check_is_the_authority(key: NodeKey, desk: &Path, registers: &[Register]) -> Result<()> {
    let enrolment = read_toml::<Enrolment>(&Enrolment::path_in(desk)).ok();
    let enrolled = enrolment.filter(|_| registers.is_empty()).map(|it| it.authority);
    ensure!(
        Register::current_among(registers)
            .iter()
            .map(|it| it.newest().settings.authority)
            .chain(enrolled)
            .any(|it| it == key),
        "the key is the authority of no reach in {}",
        desk.display()
    );
    Ok(())
}

impl Saved {
    /// Nothing is written unless all of it is sound.
    pub fn check_and_restore(
        &self,
        backup: &Path,
        desk: Option<&Path>,
        to: Option<&Path>,
    ) -> Result<()> {
        let registers =
            self.reaches.iter().map(|(chain, _)| chain.check()).collect::<Result<Vec<_>>>()?;
        let public = open_copy(&self.key, &passphrase_of(backup)?)?;
        if let Some(desk) = desk {
            let newest = Register::open_any(desk)?;
            Register::check_is_not_replaced(&newest, public)?;
            check_is_the_authority(public, desk, &newest)?;
        }
        let mut verdict = "The backup is sound, and the passphrase opens its key.".into();
        if let Some(dir) = to {
            self.restore(dir, &registers)
                .with_context(|| format!("cannot restore into {}", dir.display()))?;
            verdict =
                format!("Restored into {}. The key has the backup's passphrase.", dir.display());
        }
        describe(public, &registers).and_then(|()| say(verdict))
    }

    fn restore(&self, dir: &Path, registers: &[Register]) -> Result<()> {
        ensure!(
            !dir.is_file(),
            "that is a file. This backup is the authority's, and needs a new directory"
        );
        fs::create_dir_all(dir)?;
        ensure!(fs::read_dir(dir)?.next().is_none(), "it is not empty, and may hold newer files");
        let key_path = dir.join("authority.key");
        // The mark comes first, so that a restore that is cut short leaves no key without it.
        let numbers = Numbers::of(&key_path, &key_path);
        numbers.mark_as_restored()?;
        files::create(&key_path, self.key.as_bytes(), PRIVATE_MODE)?;
        for (register, (chain, number)) in registers.iter().zip(&self.reaches) {
            let charter = dir.join(format!("{}.toml", register.reach()));
            chain.charter()?.write(&charter)?;
            CharterFile::save_rosters(&charter, register.rosters())?;
            numbers.restore(register, *number)?;
        }
        Ok(files::sync_parent(&key_path)?)
    }
}

fn describe(key: NodeKey, registers: &[Register]) -> Result<()> {
    say(format_args!("The authority's key {key}"))?;
    registers.iter().map(Register::newest).try_for_each(|it| {
        let remark = match (it.is_open(), it.settings.authority == key) {
            (false, _) => ", which closes it",
            (true, true) => "",
            (true, false) => ", WHICH HAS ANOTHER AUTHORITY",
        };
        say(format_args!("{}: up to roster {}{remark}", it.reach, it.generation))
    })
}
