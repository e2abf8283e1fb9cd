//! The voucher of each roster, which a relay keeps for good, since it names the authors of the reports.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};
use std::{fs, io};

use basin_api::wire::VoucherJson;
use basin_reading::{Epoch, GroupKey, SignedVoucher};

use crate::durable::{self, PUBLIC_MODE};
use crate::store::files::{self, at, may_pass};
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

    /// After an error, the next call reads the files again.
    fn held(&self, key: &GroupKey) -> io::Result<&Mutex<ByDate>> {
        match self.held.get() {
            Some(held) => Ok(held),
            None => self.read_all(key).map(|all| self.held.get_or_init(|| all.into())),
        }
    }

    fn read_all(&self, key: &GroupKey) -> io::Result<ByDate> {
        let mut all = ByDate::new();
        for entry in fs::read_dir(&self.dir)? {
            let path = entry?.path();
            if path.to_string_lossy().ends_with(EXTENSION) {
                match self.read(&path, key)? {
                    Some(signed) => _ = all.insert(signed.voucher.from_epoch, signed.into()),
                    None => tracing::warn!(
                        path = %path.display(),
                        "a voucher is damaged or unreadable: peers are asked for it"
                    ),
                }
            }
        }
        Ok(all)
    }

    /// `None` unless the file holds a genuine voucher of the date in its name.
    fn read(&self, path: &Path, key: &GroupKey) -> io::Result<Option<SignedVoucher>> {
        let bytes = match fs::read(path) {
            // One file that this user may not read must not withhold the others for good.
            Err(error) if may_pass(&error) && error.kind() != io::ErrorKind::PermissionDenied => {
                return Err(error);
            }
            bytes => bytes.unwrap_or_default(),
        };
        let signed = serde_json::from_slice::<VoucherJson>(&bytes).ok().map(SignedVoucher::from);
        Ok(signed.filter(|it| self.path(it.voucher.from_epoch) == path && it.verify(key).is_ok()))
    }

    fn path(&self, from_epoch: Epoch) -> PathBuf {
        files::path(&self.dir, from_epoch, EXTENSION)
    }

    /// Keeps a verified voucher, unless it has one of that date which is as new.
    pub fn keep(&self, key: &GroupKey, signed: Arc<SignedVoucher>) -> Result<(), StoreError> {
        let (_writing, from_epoch) = (lock(&self.writing), signed.voucher.from_epoch);
        let held = self.held(key).map_err(at(&self.dir))?;
        if self.at(key, from_epoch).is_none_or(|it| signed.voucher.replaces(&it.voucher)) {
            self.save(&signed)?;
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
        let is_lost = |from_epoch| !self.path(from_epoch).exists();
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
