//! Four witnesses' queues in simulated time, each with one thread.
//!
//! An epoch is a few equal steps. A witness can take each but the first some time after a quorum has taken
//! the one before, so work on an epoch that the others pass over is wasted.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::RwLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use basin_reading::ReachId;

use super::queue::{Id, Needs, Queue, Standing, Turn};
use super::{Exit, Pool, Scheduler, Task};

const PERIOD_MS: u64 = 5000;
const STEPS: usize = 5;
const HOP_MS: u64 = 60;
const REACHES: usize = 250;
/// A witness whose steps take so long has just enough time for every reach.
const FULL_STEP_MS: u64 = PERIOD_MS / (REACHES * STEPS) as u64;

#[derive(Clone, Default)]
struct Part {
    epoch: u64,
    /// When it finished each step of that epoch.
    steps_ms: Vec<u64>,
}

struct Witness {
    queue: Queue,
    parts: Vec<Part>,
    /// With the times at which the turn began and ends.
    running: Option<(Id, Turn, Range<u64>)>,
}

struct Model {
    start: Instant,
    now_ms: u64,
    witnesses: Vec<Witness>,
    step_ms: [u64; 4],
    /// These reaches never run out of urgent work, or of bulk work.
    flooded: Range<Id>,
    resharing: Range<Id>,
    bulk_turns: Vec<u64>,
    /// When a message reaches the witnesses, and its reach.
    arrivals: BTreeSet<(u64, Id)>,
    signed: BTreeSet<(Id, u64)>,
}

fn tick_ms(id: Id, epoch: u64) -> u64 {
    epoch * PERIOD_MS + id as u64 * PERIOD_MS / REACHES as u64
}

/// Any number from the top are spread over the period.
fn ranked(rank: usize) -> Id {
    rank * 153 % REACHES
}

impl Model {
    fn new(step_ms: [u64; 4]) -> Self {
        let start = Instant::now();
        let witness = |_| {
            let mut queue = Queue::new(1, start);
            for _ in 0..REACHES {
                let id = queue.add(start);
                queue.put_back(id);
            }
            Witness { queue, parts: vec![Part::default(); REACHES], running: None }
        };
        let (witnesses, bulk_turns) = ((0..4).map(witness).collect(), vec![0; REACHES]);
        let (flooded, resharing, arrivals, signed) = Default::default();
        let now_ms = PERIOD_MS;
        Self { start, now_ms, witnesses, step_ms, flooded, resharing, bulk_turns, arrivals, signed }
    }

    fn at(&self, time_ms: u64) -> Instant {
        self.start + Duration::from_millis(time_ms)
    }

    fn run_through(&mut self, epoch: u64) {
        while self.now_ms < (epoch + 2) * PERIOD_MS {
            self.now_ms += 1;
            let (now, later) =
                (self.at(self.now_ms), self.arrivals.split_off(&(self.now_ms + 1, 0)));
            for (_, id) in std::mem::replace(&mut self.arrivals, later) {
                self.witnesses.iter_mut().for_each(|it| it.queue.ring(id, now));
            }
            for seat in 0..4 {
                self.finish(seat);
                self.take(seat);
            }
        }
    }

    fn has_a_quorum(&self, id: Id, epoch: u64, step: usize, by_ms: u64) -> bool {
        let parts = self.witnesses.iter().map(|it| &it.parts[id]).filter(|it| it.epoch == epoch);
        parts.filter(|it| it.steps_ms.get(step).is_some_and(|ms| *ms <= by_ms)).count() >= 3
    }

    fn can_step(&self, seat: usize, id: Id) -> bool {
        let Part { epoch, ref steps_ms } = self.witnesses[seat].parts[id];
        let is_heard = |last| self.has_a_quorum(id, epoch, last, self.now_ms - HOP_MS);
        steps_ms.len() < STEPS && steps_ms.len().checked_sub(1).is_none_or(is_heard)
    }

    fn take(&mut self, seat: usize) {
        let (now, witness) = (self.at(self.now_ms), &mut self.witnesses[seat]);
        let next = witness.running.is_none().then(|| witness.queue.take(now));
        let Some((id, turn)) = next.flatten() else { return };
        let (part, epoch) = (&mut witness.parts[id], (self.now_ms - tick_ms(id, 0)) / PERIOD_MS);
        if part.epoch < epoch {
            *part = Part { epoch, ..Part::default() };
        }
        let (steps, does_bulk) =
            (self.can_step(seat, id), turn.may_do_bulk && self.resharing.contains(&id));
        self.bulk_turns[id] += u64::from(does_bulk && seat == 0);
        let others_ms = 2 * u64::from(self.flooded.contains(&id)) + 3 * u64::from(does_bulk);
        let end_ms = self.now_ms + u64::from(steps) * self.step_ms[seat] + others_ms;
        self.witnesses[seat].running = Some((id, turn, self.now_ms..end_ms));
        if steps {
            self.witnesses[seat].parts[id].steps_ms.push(end_ms);
            self.arrivals.insert((end_ms + HOP_MS, id));
            if self.has_a_quorum(id, epoch, STEPS - 1, tick_ms(id, epoch + 1)) {
                self.signed.insert((id, epoch));
            }
        } else if others_ms == 0 {
            self.finish(seat);
            self.take(seat);
        }
    }

    fn finish(&mut self, seat: usize) {
        let ended = self.witnesses[seat].running.take_if(|it| it.2.end <= self.now_ms);
        let Some((id, turn, times_ms)) = ended else { return };
        let (now, Part { epoch, .. }) =
            (self.at(self.now_ms), self.witnesses[seat].parts[id].clone());
        let needs = Needs {
            lets_packets_gather: false,
            urgent_at: match self.can_step(seat, id) || self.flooded.contains(&id) {
                true => now,
                false => self.at(tick_ms(id, epoch + 1)),
            },
            bulk_at: self.resharing.contains(&id).then_some(now),
            standing: Standing::Served,
            founding: None,
        };
        let took = now - self.at(times_ms.start);
        self.witnesses[seat].queue.finish(id, turn, took, needs, now);
    }

    fn percent_signed(&self, reaches: Range<Id>, epochs: Range<u64>) -> usize {
        let among =
            self.signed.iter().filter(|it| reaches.contains(&it.0) && epochs.contains(&it.1));
        100 * among.count() / reaches.len() / epochs.clone().count()
    }
}

#[test]
fn l1_at_twice_their_capacity_witnesses_sign_the_first_reaches_before_anything_is_parked() {
    let mut model = Model::new([2 * FULL_STEP_MS; 4]);
    for witness in &mut model.witnesses {
        (0..REACHES).for_each(|rank| witness.queue.rank(ranked(rank), rank));
    }
    model.run_through(6);
    for id in (0..REACHES * 2 / 5).map(ranked) {
        assert_eq!(model.percent_signed(id..id + 1, 2..7), 100);
    }
    assert!(model.percent_signed(0..REACHES, 2..7) < 60);
}

#[test]
fn l1_floods_of_packets_in_some_reaches_cost_no_other_an_epoch() {
    let mut model = Model::new([FULL_STEP_MS - 1; 4]);
    (model.flooded, model.resharing) = (0..10, 0..10);
    model.run_through(8);
    assert_eq!(model.percent_signed(10..REACHES, 2..9), 100);
}

#[test]
fn l1_ceremonies_in_every_reach_cost_no_epoch_and_none_starves_in_an_overload() {
    let mut model = Model::new([FULL_STEP_MS - 1; 4]);
    model.resharing = 0..REACHES;
    model.run_through(4);
    assert_eq!(model.percent_signed(0..REACHES, 2..5), 100);
    // Half of the reaches never run out of urgent work.
    (model.flooded, model.resharing) = (0..REACHES / 2, 0..REACHES / 2);
    model.run_through(6);
    model.bulk_turns.fill(0);
    model.run_through(8);
    assert!(!model.bulk_turns[..REACHES / 2].contains(&0));
}

#[test]
fn l1_foundings_go_by_their_reaches_numbers_and_the_last_still_gets_turns() {
    let (mut now, took) = (Instant::now(), Duration::from_millis(3));
    let (mut queue, mut turns) = (Queue::new(1, now), [0; 10]);
    for _ in 0..turns.len() {
        let id = queue.add(now);
        queue.put_back(id);
    }
    for _ in 0..800 {
        let (id, turn) = queue.take(now).unwrap();
        (now, turns[id]) = (now + took, turns[id] + 1);
        let founding = Some(ReachId(20 - id as u16));
        let needs = Needs {
            lets_packets_gather: false,
            urgent_at: now,
            bulk_at: None,
            standing: Standing::Served,
            founding,
        };
        queue.finish(id, turn, took, needs, now);
    }
    assert!(turns[9] > 600 && turns.iter().all(|it| *it >= 8), "{turns:?}");
}

/// It always has more to do.
struct Restless<'a>(UdpSocket, &'a AtomicUsize);

impl AsFd for Restless<'_> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Task for Restless<'_> {
    fn turn(&mut self, _: Turn, _: bool) -> anyhow::Result<Option<Needs>> {
        Ok(Some(Needs {
            lets_packets_gather: false,
            urgent_at: Instant::now(),
            bulk_at: None,
            standing: Standing::Served,
            founding: None,
        }))
    }

    fn close(self) -> anyhow::Result<()> {
        self.1.fetch_add(1, Relaxed);
        Ok(())
    }
}

#[test]
fn a_pool_that_ends_among_turns_closes_every_task_without_an_error() {
    for _ in 0..200 {
        let (scheduler, closed) = (Scheduler::new(4).unwrap(), AtomicUsize::new(0));
        let pool = Pool::new(&scheduler);
        for _ in 0..4 {
            let task = Restless(UdpSocket::bind("127.0.0.1:0").unwrap(), &closed);
            pool.start(scheduler.reserve().0, task).unwrap();
        }
        thread::scope(|scope| {
            let threads = [(); 4].map(|()| scope.spawn(|| pool.work()));
            thread::sleep(Duration::from_millis(1));
            scheduler.end();
            threads
                .into_iter()
                .for_each(|it| assert_eq!(it.join().unwrap().unwrap(), Exit::NodeEnded));
        });
        assert_eq!(closed.load(Relaxed), 4);
    }
}

/// Its turns wait at the gate, as for a disk, and are counted.
struct Gated<'a>(Restless<'a>, &'a RwLock<()>);

impl AsFd for Gated<'_> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Task for Gated<'_> {
    fn turn(&mut self, turn: Turn, has_packets: bool) -> anyhow::Result<Option<Needs>> {
        self.0.1.fetch_add(1, Relaxed);
        drop(self.1.read());
        self.0.turn(turn, has_packets)
    }

    fn close(self) -> anyhow::Result<()> {
        Ok(())
    }
}

#[test]
fn more_hung_reads_than_threads_stop_no_other_reach_and_leave_no_thread_behind() {
    let (scheduler, gates) = (Scheduler::new(2).unwrap(), [(); 2].map(RwLock::new));
    let (hang, turns) = (gates[1].write(), [0; 2].map(AtomicUsize::new));
    let pool = Pool::new(&scheduler);
    for kind in [0, 1, 1, 1, 1, 1] {
        let task = Restless(UdpSocket::bind("127.0.0.1:0").unwrap(), &turns[kind]);
        pool.start(scheduler.reserve().0, Gated(task, &gates[kind])).unwrap();
    }
    let seen = thread::scope(|scope| {
        let mut threads = Vec::new();
        let mut comes_true = |holds: &dyn Fn(usize) -> bool| {
            (0..3000).any(|_| {
                while scheduler.enlist(6) {
                    threads.push(scope.spawn(|| pool.work()));
                }
                thread::sleep(Duration::from_millis(10));
                holds(threads.iter().filter(|it| !it.is_finished()).count())
            })
        };
        let all_hang = comes_true(&|_| turns[1].load(Relaxed) == 5);
        let before = turns[0].load(Relaxed);
        let goes_on = comes_true(&|_| turns[0].load(Relaxed) > before + 1);
        drop(hang);
        let is_back = comes_true(&|threads| threads == 2 && turns[1].load(Relaxed) > 5);
        scheduler.end();
        [all_hang, goes_on, is_back]
    });
    assert_eq!(seen, [true; 3]);
}

/// It counts its turns with packets, and the packets.
struct Reading<'a>(UdpSocket, &'a [AtomicUsize; 2]);

impl AsFd for Reading<'_> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Task for Reading<'_> {
    fn turn(&mut self, _: Turn, has_packets: bool) -> anyhow::Result<Option<Needs>> {
        self.1[0].fetch_add(has_packets.into(), Relaxed);
        while has_packets && self.0.recv(&mut []).is_ok() {
            self.1[1].fetch_add(1, Relaxed);
        }
        Ok(Some(Needs {
            lets_packets_gather: false,
            urgent_at: Instant::now() + Duration::from_secs(3600),
            bulk_at: None,
            standing: Standing::Served,
            founding: None,
        }))
    }

    fn close(self) -> anyhow::Result<()> {
        Ok(())
    }

    fn patience(&self) -> Duration {
        Duration::from_millis(50)
    }
}

#[test]
fn among_many_reaches_a_stream_of_packets_takes_a_turn_a_step_and_none_is_left_unread() {
    let (scheduler, counts) = (Scheduler::new(2).unwrap(), [0; 2].map(AtomicUsize::new));
    let (pool, sender) = (Pool::new(&scheduler), UdpSocket::bind("127.0.0.1:0").unwrap());
    for _ in 0..32 {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        sender.connect(socket.local_addr().unwrap()).unwrap();
        pool.start(scheduler.reserve().0, Reading(socket, &counts)).unwrap();
    }
    let pause = |ms| thread::sleep(Duration::from_millis(ms));
    let seen = thread::scope(|scope| {
        let _threads = [(); 2].map(|()| scope.spawn(|| pool.work()));
        // The pool watches its sockets again before the second stream.
        let seen = [100, 200].map(|total| {
            let began = Instant::now();
            (0..100).for_each(|_| _ = (sender.send(&[]), pause(1)));
            let are_read = (0..3000).any(|_| (pause(10), counts[1].load(Relaxed) == total).1);
            let (turns, steps) = (counts[0].swap(0, Relaxed), began.elapsed().as_millis() / 50);
            pause(150);
            (are_read, turns <= 1 + steps as usize)
        });
        scheduler.end();
        seen
    });
    assert_eq!(seen, [(true, true); 2]);
}
