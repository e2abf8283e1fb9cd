//! The voucher of each roster, which a relay keeps for good, since it names the authors of the reports.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use basin_api::wire::VoucherJson;
use basin_reading::{Epoch, GroupKey, SignedVoucher};

use crate::durable::{self, PUBLIC_MODE};
use crate::saved::{self, Fault, Saved};
use crate::store::files::{self, at};
use crate::{StoreError, lock};

const EXTENSION: &str = ".voucher";

type ByDate = BTreeMap<Epoch, Arc<SignedVoucher>>;

pub(super) struct Vouchers {
    dir: PathBuf,
    /// Read once the key is known. A file that the key has not signed counts as lost.
    held: OnceLock<Mutex<ByDate>>,
    unread: Mutex<Vec<PathBuf>>,
    writing: Mutex<()>,
}

impl Vouchers {
    pub fn new(dir: &Path) -> Self {
        Self {
            dir: dir.into(),
            held: OnceLock::new(),
            unread: Mutex::default(),
            writing: Mutex::default(),
        }
    }

    /// Each call tries again to read what could not be read, and one such file withholds no other.
    fn held(&self, key: &GroupKey) -> Result<&Mutex<ByDate>, Fault> {
        if self.held.get().is_none() {
            let mut paths = saved::list_own(&self.dir)?;
            paths.retain(|it| it.to_string_lossy().ends_with(EXTENSION));
            self.held.get_or_init(|| {
                *lock(&self.unread) = paths;
                Mutex::default()
            });
        }
        let held = self.held.get_or_init(Mutex::default);
        lock(&self.unread).retain(|path| {
            let Ok(found) = self.read(path, key).or_set_aside() else { return true };
            if let Some(signed) = found {
                lock(held).entry(signed.voucher.from_epoch).or_insert_with(|| signed.into());
            }
            false
        });
        Ok(held)
    }

    fn read(&self, path: &Path, key: &GroupKey) -> Saved<SignedVoucher> {
        saved::read(path, |bytes| {
            let signed = serde_json::from_slice::<VoucherJson>(bytes).ok().map(SignedVoucher::from);
            signed
                .filter(|it| self.path(it.voucher.from_epoch) == path && it.verify(key).is_ok())
                .ok_or("it is no genuine voucher of the date in its name")
        })
    }

    fn path(&self, from_epoch: Epoch) -> PathBuf {
        files::path(&self.dir, from_epoch, EXTENSION)
    }

    /// Keeps a verified voucher, unless it has one of that date which is as new.
    pub fn keep(&self, key: &GroupKey, signed: Arc<SignedVoucher>) -> Result<(), StoreError> {
        let (_writing, from_epoch) = (lock(&self.writing), signed.voucher.from_epoch);
        let held = self.held(key)?;
        if self.at(key, from_epoch).is_none_or(|it| signed.voucher.replaces(&it.voucher)) {
            // A file that cannot be read may hold a newer one.
            if !lock(&self.unread).contains(&self.path(from_epoch)) {
                self.save(&signed)?;
            }
            lock(held).insert(from_epoch, signed);
        }
        Ok(())
    }

    /// Whether it is known to keep this voucher. It never reads the disk.
    pub fn has(&self, signed: &SignedVoucher) -> bool {
        let is_among = |held: &ByDate| held.values().any(|it| it.signature == signed.signature);
        self.held.get().is_some_and(|held| is_among(&lock(held)))
    }

    /// Writes those again whose files are gone.
    pub fn save_the_lost(&self) -> Result<(), StoreError> {
        let (_writing, held) = (lock(&self.writing), self.held.get().map(|it| lock(it).clone()));
        let is_lost = |from_epoch| saved::exists(&self.path(from_epoch)).is_ok_and(|it| !it);
        held.iter().flatten().filter(|it| is_lost(*it.0)).try_for_each(|it| self.save(it.1))
    }

    fn save(&self, signed: &SignedVoucher) -> Result<(), StoreError> {
        let path = self.path(signed.voucher.from_epoch);
        let json = serde_json::json!(VoucherJson::from(signed)).to_string();
        durable::replace(&path, json.as_bytes(), PUBLIC_MODE).map_err(at(&path))
    }

    /// The newest among those dated at or before the epoch.
    pub fn at(&self, key: &GroupKey, epoch: Epoch) -> Option<Arc<SignedVoucher>> {
        lock(self.held(key).ok()?).range(..=epoch).next_back().map(|(_, it)| it.clone())
    }
}
