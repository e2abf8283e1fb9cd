//! Checking a voucher, and keeping the newest across restarts.
//!
//! A voucher never expires, and the keys of witnesses that have left may be stolen. So a dam that
//! forgot its voucher could be told the time by a thief, for as long as it heard no honest source.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use basin_archive::durable::{PUBLIC_MODE, replace};
use basin_archive::wire::VoucherWithRosterJson;
use basin_reading::{GroupKey, ReachId, SignedVoucher, VouchedAnnex, Voucher};

use crate::disk::Writer;

/// A reach, and the key that the dam has pinned for it.
#[derive(Clone, Copy)]
pub struct Pin {
    pub reach: ReachId,
    pub key: GroupKey,
}

/// A voucher that the pinned key has signed.
pub struct Vouched {
    pub voucher: Voucher,
    /// `None` if it came without its roster's text, as from a server of data format 8.
    pub annex: Option<VouchedAnnex>,
    json: VoucherWithRosterJson,
}

impl Pin {
    pub fn check(&self, json: VoucherWithRosterJson) -> Result<Vouched> {
        let signed = SignedVoucher::from(json.voucher.clone());
        signed
            .verify(&self.key)
            .context("the voucher is forged, or `key_file` is the wrong key")?;
        ensure!(signed.voucher.reach == self.reach, "the voucher is of another reach");
        let annex = json.roster_text.as_ref().and_then(|it| signed.voucher.annex_in(it));
        Ok(Vouched { voucher: signed.voucher, annex, json })
    }
}

pub struct VoucherFile(pub PathBuf);

impl VoucherFile {
    /// The sources give the voucher again, so a damaged file is as good as none.
    pub fn load(&self, pin: &Pin) -> Option<Vouched> {
        let bytes = fs::read(&self.0).ok()?;
        let checked =
            serde_json::from_slice(&bytes).map_err(Into::into).and_then(|it| pin.check(it));
        let path = self.0.display();
        checked
            .inspect_err(|error| tracing::warn!(%path, %error, "ignoring the saved voucher"))
            .ok()
    }

    pub fn save(&self, vouched: &Vouched, writer: &mut Writer) {
        let (path, json) = (self.0.clone(), serde_json::json!(vouched.json).to_string());
        let what = format!("the voucher {}", path.display());
        writer.save(what, move || Ok(replace(&path, json.as_bytes(), PUBLIC_MODE)?));
    }
}
