//! What each host name last meant, for a program that starts while no name server answers.
//!
//! A wrong address costs only time, since every peer proves its key. So a file that is damaged or cannot
//! be written is no error.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fs, io};

use tracing::warn;

use crate::{files, lock};

pub struct AddressBook {
    /// Locked while it is written.
    path: Mutex<PathBuf>,
    entries: Mutex<BTreeMap<String, Vec<SocketAddr>>>,
}

impl AddressBook {
    pub fn open(dir: &Path) -> Self {
        let path = dir.join("addresses.json");
        let entries = fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok());
        Self { path: path.into(), entries: Mutex::new(entries.unwrap_or_default()) }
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
        let path = lock(&self.path);
        let json = serde_json::to_vec(&*lock(&self.entries))?;
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        files::replace(&path, &json, files::PUBLIC_MODE)
    }
}
