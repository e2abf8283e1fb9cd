//! Standing in for threads that a turn holds up.
//!
//! A machine reads old history in its turn, and on a failing disk such a read may never return. That reach
//! is then as if paused. Another thread takes the place of the one that waits, so that no other reach is.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rustix::thread::Pid;

use super::Id;

/// No turn waits so long on a sound disk.
pub const LONGEST_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Crew {
    /// The threads that are not held up.
    free: u32,
    /// The turns of those threads.
    turns: BTreeMap<Id, (Pid, Instant)>,
}

impl Crew {
    pub fn begin_turn(&mut self, id: Id, thread: Pid, now: Instant) {
        self.turns.insert(id, (thread, now));
    }

    /// Returns whether the thread is still one of the `wanted`.
    pub fn end_turn(&mut self, id: Id, wanted: u32) -> bool {
        self.turns.remove(&id).is_some() || self.enlist(wanted)
    }

    /// Whether there is a place for one more thread, which then counts as taken.
    pub fn enlist(&mut self, wanted: u32) -> bool {
        let has_a_place = self.free < wanted;
        self.free += u32::from(has_a_place);
        has_a_place
    }

    /// The thread that was to take a place could not be started.
    pub fn vacate(&mut self) {
        self.free -= 1;
    }

    pub fn write_off_those_held_up(&mut self, now: Instant) {
        let is_held_up = |_: &Id, (thread, began): &mut (Pid, Instant)| {
            *began + LONGEST_WAIT <= now && !is_runnable(*thread)
        };
        self.free -= self.turns.extract_if(.., is_held_up).count() as u32;
    }
}

/// More threads would not help one that only lacks a processor.
fn is_runnable(thread: Pid) -> bool {
    let stat = std::fs::read_to_string(format!("/proc/self/task/{}/stat", thread.as_raw_nonzero()));
    stat.is_ok_and(|it| it.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('R')))
}
