//! A reach's links, with what a turn needs to know of each side by side.
//!
//! A turn concerns one or two links, but must find them among them all. A witness has many reaches,
//! so none of that is in the processor's cache. Looking into every link took longer than the work.

use std::time::Instant;

use basin_reading::NodeKey;

use crate::envelope::Id;
use crate::link::Link;

struct Entry {
    ids: [Option<Id>; 5],
    due_at: Option<Instant>,
    has_events: bool,
    is_a_missing_witness: bool,
    link: Box<Link>,
}

impl Entry {
    /// The only way to change a link, so that the rest stays true.
    fn change<T>(&mut self, change: impl FnOnce(&mut Link) -> T) -> T {
        let result = change(&mut self.link);
        (self.ids, self.due_at) = (self.link.ids(), self.link.due_at());
        self.has_events = self.link.has_events();
        self.is_a_missing_witness = self.link.host_to_locate().is_some();
        result
    }
}

#[derive(Default)]
pub struct Links {
    /// In order.
    keys: Vec<NodeKey>,
    /// One for each key.
    entries: Vec<Entry>,
}

impl Links {
    pub fn iter(&self) -> impl Iterator<Item = &Link> {
        self.entries.iter().map(|entry| &*entry.link)
    }

    pub fn count(&self) -> u32 {
        self.keys.len() as u32
    }

    /// Those that have something for the machine, be it ready or not.
    pub fn with_events(&self) -> impl Iterator<Item = &Link> {
        self.entries.iter().filter(|entry| entry.has_events).map(|entry| &*entry.link)
    }

    pub fn missing_witnesses(&self) -> usize {
        self.entries.iter().filter(|entry| entry.is_a_missing_witness).count()
    }

    pub fn due_at(&self) -> Option<Instant> {
        self.entries.iter().filter_map(|entry| entry.due_at).min()
    }

    pub fn owner(&self, id: Id) -> Option<NodeKey> {
        self.entries.iter().position(|entry| entry.ids.contains(&Some(id))).map(|at| self.keys[at])
    }

    pub fn add_if_missing(&mut self, key: NodeKey, new: impl FnOnce() -> Link) {
        if let Err(at) = self.keys.binary_search(&key) {
            let entry = Entry {
                ids: [None; _],
                due_at: None,
                has_events: false,
                is_a_missing_witness: false,
                link: new().into(),
            };
            self.keys.insert(at, key);
            self.entries.insert(at, entry);
        }
    }

    pub fn change<T>(&mut self, key: NodeKey, change: impl FnOnce(&mut Link) -> T) -> Option<T> {
        Some(self.entries[self.keys.binary_search(&key).ok()?].change(change))
    }

    pub fn change_all(&mut self, mut change: impl FnMut(&mut Link)) {
        self.entries.iter_mut().for_each(|entry| entry.change(&mut change));
    }

    pub fn change_due(&mut self, now: Instant, mut change: impl FnMut(&mut Link)) {
        let due = self.entries.iter_mut().filter(|entry| entry.due_at.is_some_and(|at| at <= now));
        due.for_each(|entry| entry.change(&mut change));
    }

    pub fn forget_former_callers(&mut self) {
        self.entries.retain(|entry| !entry.link.is_former_caller());
        self.keys = self.iter().map(Link::key).collect();
    }
}
