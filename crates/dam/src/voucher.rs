//! Checking a voucher, and keeping the newest across restarts.
//!
//! The saved voucher names the datum that the dam keeps to.

use std::fs;
use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use basin_api::wire::VoucherWithRosterJson;
use basin_archive::durable::{PUBLIC_MODE, replace};
use basin_reading::{Endorsement, GroupKey, ReachId, SignedVoucher, VouchedAnnex, Voucher};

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
pub struct VoucherFile(pub [PathBuf; 2]);

impl VoucherFile {
    /// Gives the guard what the last run saved. A file that is damaged, or of another key, still shows that the
    /// dam has had a datum.
    pub fn restore(&self, pin: &Pin, guard: &mut Guard) -> Result<Option<BareVoucher>> {
        let read =
            |path| serde_json::from_slice(&fs::read(path).ok()?).ok().map(Vouched::unchecked);
        let found = self.0.iter().filter(|it| it.exists()).map(|path| (path, read(path)));
        let date = |it: &Option<Vouched>| it.as_ref().map(|it| it.voucher.from_epoch);
        let Some((path, saved)) = found.max_by_key(|(_, it)| date(it)) else { return Ok(None) };
        let annex = saved.as_ref().and_then(|it| it.annex.clone());
        let checked = saved.context("it is unreadable").and_then(|it| pin.check(it.json));
        let path = path.display();
        let checked = checked
            .inspect_err(|error| tracing::warn!(%path, %error, "ignoring the saved voucher"))
            .ok();
        guard.recall_the_datum(annex, date(&checked).unwrap_or(0));
        let Some(Vouched { voucher, annex, .. }) = checked else { return Ok(None) };
        guard.vouch_on(&voucher, annex.as_ref())?;
        Ok(annex.is_none().then(|| BareVoucher { voucher, annex: OnceLock::new() }))
    }

    pub fn save(&self, vouched: &Vouched, writer: &mut Writer) {
        let ([first, second], json) = (self.0.clone(), serde_json::json!(vouched.json).to_string());
        writer.save(format!("the voucher {}", first.display()), move || {
            let write = |path| replace(path, json.as_bytes(), PUBLIC_MODE);
            Ok(write(&first).or_else(|error| write(&second).map_err(|_| error))?)
        });
    }
}
