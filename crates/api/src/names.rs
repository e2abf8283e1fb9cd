//! Looking up host names, by the system's resolver.
//!
//! The system waits 5 s for a dead name server before it asks the next, and a lookup cannot be cancelled. So a
//! lookup belongs to no request. Each name has at most one at a time, on a thread of its own, and whoever needs
//! the name shares its answer. While a lookup is slow or fails, connections go where the name last led.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use tokio::sync::Notify;
use tokio::time::timeout;

use crate::lock;

/// An answer is used for so long without another lookup.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// A lookup that has run for longer is not waited for, if the name has led somewhere before.
const SLOW_AFTER: Duration = Duration::from_millis(250);
/// Enough to pass two dead name servers. The system asks three at most.
const FIRST_LOOKUP: Duration = Duration::from_secs(12);

pub type Found = Result<Vec<SocketAddr>, String>;

#[derive(Default)]
struct Name {
    found: Option<(Found, Instant)>,
    /// When the lookup that is running began.
    began: Option<Instant>,
    askers: BTreeMap<u16, Box<dyn FnOnce() + Send>>,
}

/// The newest answer for each `name:port`, and the lookups that are running.
#[derive(Default)]
pub struct Names(Arc<Mutex<BTreeMap<String, Name>>>);

impl Names {
    /// An answer from `since` or later. If there is none yet, each `asker` is rung once there is.
    pub fn find(
        &self,
        (host, since): (&str, Instant),
        (asker, ring): (u16, impl FnOnce() + Send + 'static),
        look_up: impl FnOnce(&str) -> Found + Send + 'static,
    ) -> Option<Found> {
        let mut names = lock(&self.0);
        let name = names.entry(host.into()).or_default();
        if let Some((found, _)) = name.found.as_ref().filter(|(_, at)| since <= *at) {
            return Some(found.clone());
        }
        if name.began.is_none() {
            let (names, host) = (Arc::clone(&self.0), host.to_owned());
            let work = move || {
                let found = Some((look_up(&host), Instant::now()));
                let asked = lock(&names).insert(host, Name { found, ..Name::default() });
                asked.unwrap_or_default().askers.into_values().for_each(|ring| ring());
            };
            if let Err(error) = thread::Builder::new().name("lookup".into()).spawn(work) {
                return Some(Err(error.to_string()));
            }
            name.began = Some(Instant::now());
        }
        name.askers.insert(asker, Box::new(ring));
        None
    }

    /// The newest answer, and for how long a lookup has been running.
    fn state(&self, host: &str) -> (Option<Found>, Duration) {
        let names = lock(&self.0);
        let name = names.get(host);
        let running = name.and_then(|it| it.began).map_or(Duration::ZERO, |it| it.elapsed());
        (name.and_then(|it| it.found.clone()).map(|(found, _)| found), running)
    }
}

/// Finds addresses for the tasks of any Tokio runtime.
pub struct Resolver {
    names: Names,
    answered: Arc<Notify>,
    look_up: Arc<dyn Fn(&str) -> Found + Send + Sync>,
}

/// The one that a whole program shares.
pub static RESOLVER: LazyLock<Resolver> = LazyLock::new(|| {
    Resolver::new(|host| host.to_socket_addrs().map(Vec::from_iter).map_err(|it| it.to_string()))
});

impl Resolver {
    fn new(look_up: impl Fn(&str) -> Found + Send + Sync + 'static) -> Self {
        Self { names: Names::default(), answered: Arc::default(), look_up: Arc::new(look_up) }
    }

    /// Where `name:port` leads, or last led. Safe to cancel: the next call gains by this one's lookup.
    pub async fn addresses(&self, host: &str) -> io::Result<Vec<SocketAddr>> {
        self.addresses_or_last(host, SLOW_AFTER).await
    }

    /// The same, for a caller to whom a lookup is slow after this time.
    pub async fn addresses_or_last(
        &self,
        host: &str,
        slow_after: Duration,
    ) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host.parse() {
            return Ok(vec![address]);
        }
        let found = match self.names.state(host) {
            (Some(Ok(last)), running) => {
                let newer = self.answer(host, Some(&last));
                let newer = timeout(slow_after.saturating_sub(running), newer).await;
                Ok(newer.ok().and_then(Result::ok).unwrap_or(last))
            }
            (Some(Err(_)) | None, _) => self.answer(host, None).await,
        };
        found.map_err(io::Error::other)
    }

    /// Waits for a name's first lookup, which may take longer than a request is given.
    pub async fn prepare(&self, host: &str) {
        if let (None, running) = self.names.state(host) {
            timeout(FIRST_LOOKUP.saturating_sub(running), self.addresses(host)).await.ok();
        }
    }

    async fn answer(&self, host: &str, last: Option<&Vec<SocketAddr>>) -> Found {
        let now = Instant::now();
        let since = now.checked_sub(FRESH_FOR).unwrap_or(now);
        loop {
            let (rung, answered) = (self.answered.notified(), Arc::clone(&self.answered));
            let (look_up, last) = (Arc::clone(&self.look_up), last.cloned());
            let look_up = move |host: &str| look_up(host).or_else(|error| last.ok_or(error));
            match self.names.find((host, since), (0, move || answered.notify_waiters()), look_up) {
                Some(found) => return found,
                None => rung.await,
            }
        }
    }
}

#[cfg(test)]
mod tests;
