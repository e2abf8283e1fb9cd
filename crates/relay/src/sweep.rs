//! The order in which a relay's sources are asked for history.
//!
//! Each source takes the newest window that no other is fetching. So the newest history comes first,
//! and a quick source brings more of it than a slow one. But a claim keeps nobody out for good, since a
//! liar may hold it: a source comes back to each window that it has passed over.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use basin_api::wire::MAX_EPOCHS_PER_ANSWER;
use basin_reading::{Epoch, Page};
use tokio::sync::Semaphore;

use crate::reach::{Window, lock};

/// The most whole pages whose outcomes fit one answer.
pub const WINDOW_EPOCHS: u64 = MAX_EPOCHS_PER_ANSWER / Page::EPOCHS * Page::EPOCHS;
/// From one source, for all reaches together: a megabyte, which fills 100 Mbit/s over 80 ms. More
/// would queue on a slow link, ahead of new readings, until every request timed out.
pub const WINDOWS_AT_ONCE: usize = 4;
/// A source heeds another's claim until it has itself got so much further.
const PATIENCE_WINDOWS: u64 = 48;

/// For each source, the queue in which all reaches wait to fetch from it, so many at once.
#[derive(Clone)]
pub struct Turns(Arc<Mutex<BTreeMap<String, Arc<Semaphore>>>>, usize);

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self(Arc::default(), at_once)
    }

    pub fn of(&self, source: &str) -> Arc<Semaphore> {
        let new = || Semaphore::new(self.1).into();
        lock(&self.0).entry(source.into()).or_insert_with(new).clone()
    }
}

/// The first epochs of the windows of one reach that some source is fetching.
#[derive(Default)]
pub struct Claims(Mutex<BTreeSet<Epoch>>);

/// Lasts until it is dropped.
pub struct Claim<'a>(&'a Claims, Epoch);

impl Claims {
    fn claim(&self, window: &Window) -> Option<Claim<'_>> {
        let is_free = lock(&self.0).insert(*window.start());
        is_free.then(|| Claim(self, *window.start()))
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        lock(&self.0.0).remove(&self.1);
    }
}

/// One source's pass over some epochs. It gives each window once at most.
pub struct Sweep<'a> {
    left: Range<Epoch>,
    /// Windows are counted from it, so that all sources cut the same, and cut no page in two.
    first_epoch: Epoch,
    /// Newest first.
    passed_over: Vec<Window>,
    claims: &'a Claims,
}

impl<'a> Sweep<'a> {
    pub fn new(epochs: Window, first_epoch: Epoch, claims: &'a Claims) -> Self {
        let left = *epochs.start()..epochs.end() + 1;
        Self { left, first_epoch, passed_over: Vec::new(), claims }
    }

    pub fn next(
        &mut self,
        newest_lacking: impl Fn(Window) -> Option<Epoch>,
    ) -> Option<(Window, Option<Claim<'a>>)> {
        let claims = self.claims;
        self.passed_over.retain(|it| newest_lacking(it.clone()).is_some());
        let is_held_up =
            |it: &Window| it.start() - self.left.end >= PATIENCE_WINDOWS * WINDOW_EPOCHS;
        if self.passed_over.first().is_some_and(is_held_up) {
            return Some((self.passed_over.remove(0), None));
        }
        let claim_at = |(at, window)| Some((at, claims.claim(window)?));
        if let Some((at, claim)) = self.passed_over.iter().enumerate().find_map(claim_at) {
            return Some((self.passed_over.remove(at), Some(claim)));
        }
        while !self.left.is_empty()
            && let Some(last) = newest_lacking(self.left.start..=self.left.end - 1)
        {
            self.left.end = self.left.start.max(last - (last - self.first_epoch) % WINDOW_EPOCHS);
            let window = self.left.end..=last;
            match claims.claim(&window) {
                Some(claim) => return Some((window, Some(claim))),
                None => self.passed_over.push(window),
            }
        }
        (!self.passed_over.is_empty()).then(|| (self.passed_over.remove(0), None))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sweep(claims: &Claims) -> Sweep<'_> {
        Sweep::new(5..=4 + 4 * WINDOW_EPOCHS, 5, claims)
    }

    /// The number of the next window, while nothing is ever filled.
    fn next<'a>(sweep: &mut Sweep<'a>) -> Option<(u64, Option<Claim<'a>>)> {
        let (window, claim) = sweep.next(|it| Some(*it.end()))?;
        assert_eq!(window.clone().count() as u64, WINDOW_EPOCHS);
        Some((window.start() / WINDOW_EPOCHS, claim))
    }

    #[test]
    fn sources_share_the_newest_windows_and_none_can_keep_one_from_another() {
        let claims = Claims::default();
        let (mut liar, mut honest) = (sweep(&claims), sweep(&claims));
        let (left_empty, _held) = (next(&mut liar), next(&mut liar));
        assert_eq!(next(&mut honest).map(|it| it.0), Some(1));
        drop(left_empty);
        let rest = std::iter::from_fn(|| next(&mut honest).map(|it| it.0));
        assert_eq!(Vec::from_iter(rest), [3, 0, 2]);
    }

    #[test]
    fn a_silent_source_does_not_make_the_newest_window_the_last() {
        let claims = Claims::default();
        let [mut silent, mut honest] =
            [(); 2].map(|()| Sweep::new(0..=1000 * WINDOW_EPOCHS - 1, 0, &claims));
        let _held = next(&mut silent);
        let mut order = std::iter::from_fn(|| next(&mut honest).map(|it| it.0));
        assert_eq!(order.position(|it| it == 999), Some(PATIENCE_WINDOWS as usize));
    }
}
