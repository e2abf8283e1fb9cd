//! A server's threads. Each kind of work has its own, so that no kind queues behind another: the
//! kernel gives a thread that has slept the processor within a few milliseconds.
//!
//! They share the archive's locks, so none may starve. But a witness's bulk answers are its relays' backlogs, which grow
//! when its epochs are late. So those threads get only an eighth as much of a busy core as the others (L1).

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use basin_archive::lock;
use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Handle, Runtime};

use super::Limits;

/// A limit on the process's data counts whole stacks, and no handler nests deeply.
pub const STACK_BYTES: usize = 512 * 1024;
/// So many threads of each pool may hang on disks before other work waits, if memory allows.
const MOST_SPARE_THREADS: usize = 64;

/// Linux gives a thread that is so much nicer an eighth of another's time.
const BULK_NICENESS: i32 = 9;

/// The threads that have that niceness, as their directories in `/proc`.
static GIVING_WAY: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// What this process's living threads of that niceness have run, as far as the system tells.
pub fn time_that_gives_way() -> Duration {
    let ran = |thread: &PathBuf| {
        let text = std::fs::read_to_string(thread.join("schedstat")).ok()?;
        text.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    };
    let threads = lock(&GIVING_WAY).clone();
    threads.iter().filter_map(ran).sum()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Its few clients share one thread, and a pool for what may read the disk.
    Station,
    Witness,
    Relay,
}

/// They stop once the last clone is dropped.
#[derive(Clone)]
pub struct Threads {
    /// Reads all requests, and answers those that dams and relays wait for.
    pub prompt: Handle,
    /// Sends events. Its pool reads old ones from the disk.
    pub streams: Handle,
    /// Makes and sends all other answers, on its pool if they may read the disk.
    pub bulk: Handle,
    _running: Arc<Running>,
}

struct Running(Vec<Runtime>);

impl Threads {
    /// Each kind of work may keep so many cores busy. With none, all runs on the caller's runtime.
    pub fn start(cores: usize, limits: Limits, role: Role) -> io::Result<Self> {
        let mut running = Running(Vec::new());
        let spare = (limits.memory_bytes / 64 / STACK_BYTES).min(MOST_SPARE_THREADS);
        let mut start = |name, threads, pool: usize, gives_way: bool| {
            if cores == 0 {
                return Ok(Handle::current());
            }
            let mut builder = runtime(name, threads);
            if gives_way {
                let niceness = getpriority_process(None)? + BULK_NICENESS;
                // On Linux this sets the calling thread's alone. One that is refused can still do its work.
                builder.on_thread_start(move || {
                    let own = std::fs::canonicalize("/proc/thread-self");
                    lock(&GIVING_WAY).extend(own.ok());
                    setpriority_process(None, niceness).ok();
                });
            }
            let runtime = start_runtime(builder.max_blocking_threads(pool + spare))?;
            let handle = runtime.handle().clone();
            running.0.push(runtime);
            io::Result::Ok(handle)
        };
        let [prompt, streams, bulk] = match role {
            Role::Station => std::array::repeat(start("http-station", cores, cores + 2, false)?),
            Role::Witness | Role::Relay => [
                start("http-prompt", cores, 1, false)?,
                start("http-streams", cores, 1, false)?,
                start("http-bulk", cores, cores + 1, role == Role::Witness)?,
            ],
        };
        Ok(Self { prompt, streams, bulk, _running: running.into() })
    }
}

/// A runtime that is fair to thousands of tasks that are ready at once.
pub fn runtime(name: &str, threads: usize) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).worker_threads(threads).thread_stack_size(STACK_BYTES).enable_all();
    // A thread's own queue holds 256 tasks. By default the rest get one turn in about sixty.
    builder.global_queue_interval(2);
    builder
}

/// Builds a runtime whose blocking pool always has a thread. If the system refuses a new thread, tokio queues
/// the work for those that the pool has, but panics if it has none.
pub fn start_runtime(builder: &mut Builder) -> io::Result<Runtime> {
    let runtime = builder.thread_keep_alive(Duration::from_secs(u32::MAX.into())).build()?;
    drop(runtime.spawn_blocking(|| ()));
    Ok(runtime)
}

/// The same, for tasks that all run on the thread that calls `block_on`.
pub fn local_runtime() -> io::Result<Runtime> {
    start_runtime(Builder::new_current_thread().enable_all())
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn l1_only_a_witnesss_bulk_threads_give_way() {
        let niceness = || getpriority_process(None).unwrap();
        for role in [Role::Station, Role::Witness, Role::Relay] {
            let threads = Threads::start(1, Limits::LOCAL, role).unwrap();
            let bulk = (niceness() + BULK_NICENESS * i32::from(role == Role::Witness)).min(19);
            let Threads { prompt, streams, .. } = &threads;
            for (kind, expected) in
                [(prompt, niceness()), (streams, niceness()), (&threads.bulk, bulk)]
            {
                assert_eq!(kind.spawn(async move { niceness() }).await.unwrap(), expected);
                assert_eq!(kind.spawn_blocking(niceness).await.unwrap(), expected);
            }
        }
    }

    #[tokio::test]
    async fn l1_the_time_of_a_witnesss_bulk_answers_is_told_apart() {
        let threads = Threads::start(1, Limits::LOCAL, Role::Witness).unwrap();
        let work = || {
            while rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).tv_nsec
                < 30_000_000
            {}
        };
        threads.bulk.spawn_blocking(work).await.unwrap();
        // The kernel adds to it at each tick.
        assert!(time_that_gives_way() >= Duration::from_millis(15));
    }
}
