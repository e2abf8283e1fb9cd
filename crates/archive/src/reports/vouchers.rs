//! The voucher of each roster, which a relay keeps for good, since it names the authors of the reports.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use basin_reading::{Epoch, GroupKey, SignedVoucher};

use crate::durable::{self, PUBLIC_MODE};
use crate::store::files::{at, list, path};
use crate::wire::VoucherJson;
use crate::{StoreError, lock};

const EXTENSION: &str = ".voucher";

type ByDate = BTreeMap<Epoch, Arc<SignedVoucher>>;

pub(super) struct Vouchers {
    dir: PathBuf,
    /// Read once the key is known. A file that the key has not signed counts as lost.
    held: OnceLock<Mutex<ByDate>>,
    writing: Mutex<()>,
}

impl Vouchers {
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.into(), held: OnceLock::new(), writing: Mutex::default() }
    }

    fn held(&self, key: &GroupKey) -> &Mutex<ByDate> {
        let genuine = |from_epoch| {
            let path = path(&self.dir, from_epoch, EXTENSION);
            let json = fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok());
            let signed = json.map(|it: VoucherJson| SignedVoucher::from(it));
            let Some(signed) = signed.filter(|it| it.verify(key).is_ok()) else {
                tracing::warn!(path = %path.display(), "a voucher is damaged: peers are asked for it");
                return None;
            };
            Some((signed.voucher.from_epoch, Arc::new(signed)))
        };
        let dates = || list(&self.dir, EXTENSION).into_iter().flatten();
        self.held.get_or_init(|| ByDate::from_iter(dates().filter_map(genuine)).into())
    }

    /// Keeps a verified voucher, unless it has one of that date which is as new.
    pub fn keep(&self, key: &GroupKey, signed: Arc<SignedVoucher>) -> Result<(), StoreError> {
        let (_writing, from_epoch) = (lock(&self.writing), signed.voucher.from_epoch);
        if self.at(key, from_epoch).is_none_or(|it| signed.voucher.replaces(&it.voucher)) {
            self.save(&signed)?;
            lock(self.held(key)).insert(from_epoch, signed);
        }
        Ok(())
    }

    /// Writes those again whose files are gone.
    pub fn save_the_lost(&self) -> Result<(), StoreError> {
        let (_writing, held) = (lock(&self.writing), self.held.get().map(|it| lock(it).clone()));
        let is_lost = |from_epoch| !path(&self.dir, from_epoch, EXTENSION).exists();
        held.iter().flatten().filter(|it| is_lost(*it.0)).try_for_each(|it| self.save(it.1))
    }

    fn save(&self, signed: &SignedVoucher) -> Result<(), StoreError> {
        let path = path(&self.dir, signed.voucher.from_epoch, EXTENSION);
        let json = serde_json::json!(VoucherJson::from(signed)).to_string();
        durable::replace(&path, json.as_bytes(), PUBLIC_MODE).map_err(at(&path))
    }

    /// The newest among those dated at or before the epoch.
    pub fn at(&self, key: &GroupKey, epoch: Epoch) -> Option<Arc<SignedVoucher>> {
        lock(self.held(key)).range(..=epoch).next_back().map(|(_, it)| it.clone())
    }
}
