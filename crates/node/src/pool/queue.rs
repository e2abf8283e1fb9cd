//! Which reach gets the next free thread (L1 to L3). It owns no clock, so its tests need no real time.
//!
//! Epochs that have begun go first, then the beginning of others, and bulk work last. An overloaded
//! witness therefore finishes what it begins, and begins only as much as it can finish. Serving all
//! reaches by their deadlines would make each of them late.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use basin_reading::{Epoch, ReachId};

/// Bulk work goes ahead of everything for one part in so many of the threads' time.
const BULK_PARTS: u32 = 8;
/// While others wait, a reach keeps its place for so many equal shares of the threads' time.
const SHARES: u32 = 2;
/// It can save its shares up for so long, since its work comes in bursts.
const SAVINGS: Duration = Duration::from_secs(20);
/// A longer turn was not costly but unlucky: the process or the machine was stopped.
const LONGEST_TURN: Duration = Duration::from_millis(200);
/// A stuck reach's urgent work gives way for so long. Its peers hang up only after four times as much.
const STUCK_WAIT: Duration = Duration::from_secs(1);

/// A reach's number in the queue.
pub type Id = usize;

/// What a reach has to do after a turn.
#[derive(Clone, Copy, Debug)]
pub struct Needs {
    /// A packet or a letter brings this forward.
    pub urgent_at: Instant,
    /// No packet does then: the next turn reads the socket unasked.
    pub lets_packets_gather: bool,
    pub bulk_at: Option<Instant>,
    pub postponed: Option<Postponed>,
    /// Set for a reach without a key. It has no epoch to be late for, so all its work counts as bulk.
    pub founding: Option<ReachId>,
}

/// An epoch that waits to be begun.
#[derive(Clone, Copy, Debug)]
pub struct Postponed {
    rank: u64,
    /// From then on it is unlikely to be on time, and goes behind those that may be.
    late_at: Instant,
    /// The epoch before was shed, and its urgent work was late too. A reach that signs nothing has more
    /// of that than one that signs, so it could keep every epoch from being begun, for good.
    pub is_stuck: bool,
}

impl Postponed {
    /// L2: all witnesses rank the reaches alike, so that a quorum of them work on the same epochs.
    /// The rank is the fraction of a multiple of the golden ratio. Those spread most evenly, both over
    /// neighbouring reaches and over one reach's epochs.
    pub fn new(reach: ReachId, epoch: Epoch, late_at: Instant) -> Self {
        const GOLDEN_FRACTION: u64 = 0x9e37_79b9_7f4a_7c15;
        let rank = epoch.wrapping_add(reach.0.into()).wrapping_mul(GOLDEN_FRACTION);
        Self { rank, late_at, is_stuck: false }
    }
}

/// What a reach may do in one turn, besides its urgent work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Turn {
    pub may_begin: bool,
    pub may_do_bulk: bool,
    /// How long its urgent work has waited for a thread.
    pub waited: Duration,
    /// Set if the turn has gone ahead of another reach's, and so must be paid for.
    paid_as: Option<Kind>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Urgent,
    Begin,
    Bulk,
}

struct Entry {
    needs: Needs,
    /// It is in no set meanwhile.
    is_running: bool,
    /// When something first came for it during its turn.
    rung_at: Option<Instant>,
    is_late: bool,
    /// From when it is within its shares again, for its epochs and for its bulk work.
    solvent_at: Instant,
    bulk_solvent_at: Instant,
}

/// Reaches by the time from which they have one kind of work.
#[derive(Default)]
struct Line {
    all: BTreeSet<(Instant, Id)>,
    /// The same, but none before it is within its shares.
    solvent: BTreeSet<(Instant, Id)>,
}

fn first_due(set: &BTreeSet<(Instant, Id)>, now: Instant) -> Option<Id> {
    set.first().filter(|(at, _)| *at <= now).map(|(_, id)| *id)
}

fn set_member<T: Ord>(set: &mut BTreeSet<T>, item: T, is_member: bool) {
    _ = if is_member { set.insert(item) } else { set.remove(&item) };
}

impl Line {
    fn set(&mut self, id: Id, at: Instant, solvent_at: Instant, is_member: bool) {
        set_member(&mut self.all, (at, id), is_member);
        set_member(&mut self.solvent, (at.max(solvent_at), id), is_member);
    }
}

pub struct Queue {
    threads: u32,
    entries: Vec<Entry>,
    urgent: Line,
    bulk: Line,
    /// By whether the epoch is late, and then by its rank.
    postponed: BTreeSet<(bool, u64, Id)>,
    /// From when bulk work may go ahead again.
    bulk_ahead_at: Instant,
}

impl Queue {
    pub fn new(threads: u32, now: Instant) -> Self {
        let (urgent, bulk, postponed) = Default::default();
        Self { threads, entries: Vec::new(), urgent, bulk, postponed, bulk_ahead_at: now }
    }

    /// A new reach, which gets no turn before [`Queue::put_back`].
    pub fn add(&mut self, now: Instant) -> Id {
        let solvent_at = now.checked_sub(SAVINGS).unwrap_or(now);
        self.entries.push(Entry {
            needs: Needs {
                urgent_at: now,
                lets_packets_gather: false,
                bulk_at: None,
                postponed: None,
                founding: None,
            },
            is_running: true,
            rung_at: None,
            is_late: false,
            solvent_at,
            bulk_solvent_at: solvent_at,
        });
        self.entries.len() - 1
    }

    /// A packet or a letter has come for this reach.
    pub fn ring(&mut self, id: Id, now: Instant) {
        let entry = &mut self.entries[id];
        if entry.is_running {
            entry.rung_at.get_or_insert(now);
        } else if now < entry.needs.urgent_at {
            self.change(id, |entry| entry.needs.urgent_at = now);
        }
    }

    /// From when [`Queue::take`] will give a turn.
    pub fn next_at(&self, now: Instant) -> Option<Instant> {
        let firsts = [&self.urgent, &self.bulk].map(|line| line.all.first().map(|(at, _)| *at));
        firsts.into_iter().chain([self.postponed.first().map(|_| now)]).flatten().min()
    }

    /// The next turn. The reach gets no other before [`Queue::finish`].
    pub fn take(&mut self, now: Instant) -> Option<(Id, Turn)> {
        let (id, kind, has_precedence) = self.choose(now)?;
        self.set_waiting(id, false);
        let is_alone = self.next_at(now).is_none_or(|at| now < at);
        let turn = Turn {
            may_begin: is_alone || kind == Kind::Begin,
            may_do_bulk: is_alone || kind == Kind::Bulk,
            waited: now.saturating_duration_since(self.entries[id].needs.urgent_at),
            paid_as: (has_precedence && !is_alone).then_some(kind),
        };
        Some((id, turn))
    }

    /// A reach that has spent its shares gets only time that no other needs for an epoch (L3).
    fn choose(&mut self, now: Instant) -> Option<(Id, Kind, bool)> {
        while let Some(&(false, _, id)) = self.postponed.first()
            && let Entry { needs, solvent_at, .. } = self.entries[id]
            && (now < solvent_at || needs.postponed.is_some_and(|it| it.late_at <= now))
        {
            self.change(id, |entry| entry.is_late = true);
        }
        let postponed = |is_late| self.postponed.first().filter(|it| it.0 == is_late);
        let bulk_ahead = first_due(&self.bulk.solvent, now).filter(|_| self.bulk_ahead_at <= now);
        let candidates = [
            (bulk_ahead, Kind::Bulk, true),
            (first_due(&self.urgent.solvent, now), Kind::Urgent, true),
            (postponed(false).map(|it| it.2), Kind::Begin, true),
            (first_due(&self.urgent.all, now), Kind::Urgent, false),
            (postponed(true).map(|it| it.2), Kind::Begin, false),
        ];
        let first = candidates.into_iter().find_map(|(id, kind, ahead)| Some((id?, kind, ahead)));
        first.or_else(|| Some((self.next_in_spare_time(now)?, Kind::Bulk, false)))
    }

    /// Foundings come last, and one after another. A slow one is repeated, and costs all the more, so a
    /// thousand that took turns might never end.
    fn next_in_spare_time(&self, now: Instant) -> Option<Id> {
        let due = self.bulk.all.range(..=(now, Id::MAX)).map(|(_, id)| *id);
        due.min_by_key(|id| self.entries[*id].needs.founding)
    }

    /// Ends a turn that took so long by the wall clock, which also counts a processor that is shared.
    pub fn finish(&mut self, id: Id, turn: Turn, took: Duration, mut needs: Needs, now: Instant) {
        let took = took.min(LONGEST_TURN);
        let price = took * self.entries.len() as u32 / (self.threads * SHARES);
        let pay = |at: &mut Instant| *at = now.checked_sub(SAVINGS).unwrap_or(now).max(*at) + price;
        let entry = &mut self.entries[id];
        match turn.paid_as {
            Some(Kind::Urgent | Kind::Begin) => pay(&mut entry.solvent_at),
            Some(Kind::Bulk) => {
                pay(&mut entry.bulk_solvent_at);
                self.bulk_ahead_at =
                    self.bulk_ahead_at.max(now - took) + took * BULK_PARTS / self.threads;
            }
            None => {}
        }
        // Work that is left over joins the end of its line. Bulk work that had no part keeps its place.
        let since = entry.needs.bulk_at.filter(|_| !turn.may_do_bulk).map_or(now, |at| at.min(now));
        needs.bulk_at = needs.bulk_at.map(|at| if at <= now { since } else { at });
        needs.urgent_at = needs.urgent_at.max(now);
        entry.needs = needs;
        self.put_back(id);
    }

    /// The reach waits for a turn from now on.
    pub fn put_back(&mut self, id: Id) {
        let entry = &mut self.entries[id];
        let rung_at = entry.rung_at.take();
        entry.needs.urgent_at = rung_at.into_iter().fold(entry.needs.urgent_at, Instant::min);
        entry.is_late = false;
        self.set_waiting(id, true);
    }

    fn change(&mut self, id: Id, change: impl FnOnce(&mut Entry)) {
        self.set_waiting(id, false);
        change(&mut self.entries[id]);
        self.set_waiting(id, true);
    }

    fn set_waiting(&mut self, id: Id, is_waiting: bool) {
        let entry = &mut self.entries[id];
        entry.is_running = !is_waiting;
        let Needs { urgent_at, mut bulk_at, founding, postponed, .. } = entry.needs;
        let wait =
            if postponed.is_some_and(|it| it.is_stuck) { STUCK_WAIT } else { Duration::ZERO };
        match founding {
            Some(_) => bulk_at = Some(bulk_at.map_or(urgent_at, |at| at.min(urgent_at))),
            None => {
                self.urgent.set(id, urgent_at, entry.solvent_at.max(urgent_at + wait), is_waiting)
            }
        }
        if let Some(at) = bulk_at {
            self.bulk.set(id, at, entry.bulk_solvent_at, is_waiting);
        }
        if let Some(Postponed { rank, .. }) = postponed {
            set_member(&mut self.postponed, (entry.is_late, rank, id), is_waiting);
        }
    }
}
