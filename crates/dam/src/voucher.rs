//! Checking a voucher, and keeping the newest across restarts.
//!
//! The saved voucher names the datum that the dam keeps to.

use std::collections::BTreeSet;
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
    /// The first voucher that any dam has saved here is also under this name, which is all that version 0.3
    /// reads. Without it, a dam that is rolled back would take whichever datum the reach has by then.
    first_name: String,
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
        Self {
            dirs,
            name: format!("{reach}.{config}{SUFFIX}"),
            first_name: format!("{reach}{SUFFIX}"),
        }
    }

    fn newest_named(&self, name: &str) -> Option<Saved> {
        let paths = self.dirs.iter().map(|it| it.join(name)).filter(|it| it.exists());
        paths.map(read).max_by_key(|(_, it)| date(it))
    }

    /// What a dam without a file of its own may have saved: under version 0.3, or before its configuration was
    /// renamed. Of several, the oldest is safe, since the reach can only have left its datum. One that is not
    /// genuine has no date, and may be the oldest.
    fn inherited(&self, pin: &Pin) -> Option<Saved> {
        let prefix = format!("{}.", pin.reach);
        let files = self.dirs.iter().flat_map(fs::read_dir).flatten().flatten();
        let names = files.map(|it| it.file_name().to_string_lossy().into_owned());
        let names = names.filter(|it| it.starts_with(&prefix) && it.ends_with(SUFFIX));
        let names: BTreeSet<_> = names.chain([self.first_name.clone()]).collect();
        let saved = names.iter().filter_map(|it| self.newest_named(it));
        saved
            .min_by_key(|(_, it)| date(&it.as_ref().and_then(|it| pin.check(it.json.clone()).ok())))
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
        let [own, first] =
            [&self.name, &self.first_name].map(|name| self.dirs.each_ref().map(|it| it.join(name)));
        let json = serde_json::json!(vouched.json).to_string();
        writer.save(format!("the voucher {}", own[0].display()), move || {
            let write = |path: &Path| replace(path, json.as_bytes(), PUBLIC_MODE);
            let save = |[place, spare]: &[PathBuf; 2]| {
                write(place).or_else(|error| write(spare).map_err(|_| error))
            };
            let copied = if first.iter().any(|it| it.exists()) { Ok(()) } else { save(&first) };
            Ok(save(&own).and(copied)?)
        });
    }
}
