//! Checking a voucher, and keeping the newest across restarts.
//!
//! The saved voucher names the datum that the dam keeps to.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use basin_api::wire::VoucherWithRosterJson;
use basin_archive::durable::{PUBLIC_MODE, replace};
use basin_reading::{Endorsement, Epoch, GroupKey, ReachId, SignedVoucher, VouchedAnnex, Voucher};

use crate::disk::Writer;
use crate::guard::Guard;

/// A reach, and the key that the dam has pinned for it.
#[derive(Clone, Copy)]
pub struct Pin {
    pub reach: ReachId,
    pub key: GroupKey,
}

/// A voucher that the pinned key has signed.
pub struct Vouched {
    pub voucher: Voucher,
    /// `None` if it came without its roster's text, as an earlier release saved it. No level is good under such a one.
    pub annex: Option<VouchedAnnex>,
    /// That of the [`BareVoucher`], if the dam has one and a source has shown it.
    pub saved_annex: Option<VouchedAnnex>,
    /// Not yet checked, and never saved.
    pub endorsement: Option<Endorsement>,
    json: VoucherWithRosterJson,
}

/// A genuine voucher that the last run saved without its roster. The sources are asked for that, since it
/// names the dam's datum.
pub struct BareVoucher {
    pub voucher: Voucher,
    pub annex: OnceLock<VouchedAnnex>,
}

impl Vouched {
    fn unchecked(mut json: VoucherWithRosterJson) -> Self {
        let voucher = SignedVoucher::from(json.voucher.clone()).voucher;
        let annex = json.roster_text.as_ref().and_then(|it| voucher.annex_in(it));
        let endorsement = json.endorsement.take().map(Endorsement::from);
        Self { voucher, annex, saved_annex: None, endorsement, json }
    }
}

impl Pin {
    pub fn check(&self, json: VoucherWithRosterJson) -> Result<Vouched> {
        let signed = SignedVoucher::from(json.voucher.clone());
        signed
            .verify(&self.key)
            .context("the voucher is forged, or `key_file` is the wrong key")?;
        ensure!(signed.voucher.reach == self.reach, "the voucher is of another reach");
        Ok(Vouched::unchecked(json))
    }
}

/// It is the dam's only memory of its datum. So it has a second place, for when the first is read-only.
/// It is named after the configuration, since another dam in the same directory may keep to another datum.
pub struct VoucherFile {
    dirs: [PathBuf; 2],
    name: String,
}

const SUFFIX: &str = ".voucher.json";

/// A file, and its voucher unless it is unreadable.
type Saved = (PathBuf, Option<Vouched>);

fn read(path: PathBuf) -> Saved {
    let json = fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok());
    (path, json.map(Vouched::unchecked))
}

fn date(saved: &Option<Vouched>) -> Option<Epoch> {
    saved.as_ref().map(|it| it.voucher.from_epoch)
}

impl VoucherFile {
    pub fn new(reach: ReachId, config: &Path, dirs: [PathBuf; 2]) -> Self {
        let config = config.file_name().unwrap_or_default().display();
        Self { dirs, name: format!("{reach}.{config}{SUFFIX}") }
    }

    fn newest_named(&self, name: &str) -> Option<Saved> {
        let paths = self.dirs.iter().map(|it| it.join(name)).filter(|it| it.exists());
        paths.map(read).max_by_key(|(_, it)| date(it))
    }

    /// What a dam without a file of its own may have saved: under the name that version 0.3 gave it, or before its
    /// configuration was renamed. Of several, the oldest is safe, since the reach can only have left its datum.
    fn inherited(&self, pin: &Pin) -> Option<Saved> {
        self.newest_named(&format!("{}{SUFFIX}", pin.reach)).or_else(|| {
            let prefix = format!("{}.", pin.reach);
            let is_a_voucher = |name: &str| name.starts_with(&prefix) && name.ends_with(SUFFIX);
            let files = self.dirs.iter().flat_map(fs::read_dir).flatten().flatten();
            let files = files.filter(|it| is_a_voucher(&it.file_name().to_string_lossy()));
            let is_genuine = |it: &Vouched| pin.check(it.json.clone()).is_ok();
            let saved = files.map(|it| read(it.path()));
            saved
                .filter(|(_, it)| it.as_ref().is_some_and(is_genuine))
                .min_by_key(|(_, it)| date(it))
        })
    }

    /// Gives the guard what the last run saved. A file that is damaged, or of another key, still shows that the
    /// dam has had a datum.
    pub fn restore(
        &self,
        pin: &Pin,
        guard: &mut Guard,
        writer: &mut Writer,
    ) -> Result<Option<BareVoucher>> {
        let own = self.newest_named(&self.name);
        let is_own = own.is_some();
        let Some((path, saved)) = own.or_else(|| self.inherited(pin)) else { return Ok(None) };
        let annex = saved.as_ref().and_then(|it| it.annex.clone());
        let checked = saved.context("it is unreadable").and_then(|it| pin.check(it.json));
        let path = path.display();
        let checked = checked
            .inspect_err(|error| tracing::warn!(%path, %error, "ignoring the saved voucher"))
            .ok();
        guard.recall_the_datum(annex, date(&checked).unwrap_or(0));
        let Some(checked) = checked else { return Ok(None) };
        guard.vouch_on(&checked.voucher, checked.annex.as_ref())?;
        if !is_own {
            self.save(&checked, writer);
        }
        let Vouched { voucher, annex, .. } = checked;
        Ok(annex.is_none().then(|| BareVoucher { voucher, annex: OnceLock::new() }))
    }

    pub fn save(&self, vouched: &Vouched, writer: &mut Writer) {
        let [first, second] = self.dirs.each_ref().map(|it| it.join(&self.name));
        let json = serde_json::json!(vouched.json).to_string();
        writer.save(format!("the voucher {}", first.display()), move || {
            let write = |path| replace(path, json.as_bytes(), PUBLIC_MODE);
            Ok(write(&first).or_else(|error| write(&second).map_err(|_| error))?)
        });
    }
}
