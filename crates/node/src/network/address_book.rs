//! What each host name last meant, for a program that starts while no name server answers.
//!
//! A wrong address costs only time, since every peer proves its key. So a file that is damaged or cannot
//! be written is no error.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::{fs, io};

use basin_archive::saved;
use tracing::warn;

use crate::{files, lock};

pub struct AddressBook {
    /// Locked while it is written.
    path: Mutex<PathBuf>,
    entries: Mutex<BTreeMap<String, Vec<SocketAddr>>>,
    is_read: AtomicBool,
}

impl AddressBook {
    pub fn open(dir: &Path) -> Self {
        let path = dir.join("addresses.json");
        let book = Self { path: path.into(), entries: Mutex::default(), is_read: false.into() };
        // The reader logs a failure, and it is tried again before the file is written.
        book.read().ok();
        book
    }

    /// Adds what the file holds, unless that has been done.
    fn read(&self) -> io::Result<()> {
        if !self.is_read.load(SeqCst) {
            let file = saved::read_json::<BTreeMap<_, _>>(&lock(&self.path));
            let mut all = file.unless_damaged()?.unwrap_or_default();
            let mut entries = lock(&self.entries);
            all.append(&mut entries);
            *entries = all;
            self.is_read.store(true, SeqCst);
        }
        Ok(())
    }

    /// Asks no name server.
    pub fn last(&self, host: &str) -> Option<Vec<SocketAddr>> {
        lock(&self.entries).get(host).cloned()
    }

    /// What `name:port` means now, or else what it last meant. It may block for seconds.
    pub fn look_up(&self, host: &str) -> io::Result<Vec<SocketAddr>> {
        let found = host.to_socket_addrs().map(Vec::from_iter);
        found.inspect(|it| self.note(host, it)).or_else(|error| self.last(host).ok_or(error))
    }

    pub(super) fn note(&self, host: &str, found: &[SocketAddr]) {
        // A name server may shuffle its answers, which must not wear a station's flash.
        let mut found = found.to_vec();
        found.sort_unstable();
        if lock(&self.entries).insert(host.into(), found.clone()) != Some(found)
            && let Err(error) = self.save()
        {
            warn!(%error, "cannot save the address of {host}");
        }
    }

    fn save(&self) -> io::Result<()> {
        self.read()?;
        let path = lock(&self.path);
        let json = serde_json::to_vec(&*lock(&self.entries))?;
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        files::replace(&path, &json, files::PUBLIC_MODE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_that_cannot_be_read_are_not_written_over() {
        let dir = tempfile::tempdir().unwrap();
        let [path, aside] = ["addresses.json", "aside"].map(|it| dir.path().join(it));
        let address = ["192.0.2.1:7000".parse().unwrap()];
        AddressBook::open(dir.path()).note("first:7000", &address);
        fs::rename(&path, &aside).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
        let book = AddressBook::open(dir.path());
        book.note("second:7000", &address);
        assert!(path.is_symlink());
        fs::rename(&aside, &path).unwrap();
        book.note("third:7000", &address);
        assert_eq!(lock(&AddressBook::open(dir.path()).entries).len(), 3);
    }
}
