//! A daemon goes on while the system refuses it new threads. The limit holds for the whole process, so this
//! file has one test.
#![cfg(test)]

use std::thread;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, Uid, getrlimit, setrlimit};
use tokio::runtime::Builder;

#[test]
fn blocking_work_is_done_while_no_thread_can_start() {
    const IDLE: Duration = Duration::from_millis(1);
    let runtimes = [
        basin_server::local_runtime(),
        basin_server::start_runtime(Builder::new_current_thread().thread_keep_alive(IDLE)),
        basin_server::start_runtime(basin_server::runtime("test", 2).thread_keep_alive(IDLE)),
    ];
    thread::sleep(100 * IDLE);
    let limit = Rlimit { current: Some(0), ..getrlimit(Resource::Nproc) };
    setrlimit(Resource::Nproc, limit).unwrap();
    // The limit does not bind root, and only root can do this.
    rustix::thread::set_thread_uid(Uid::from_raw(65534)).ok();
    assert!(thread::Builder::new().spawn(|| ()).is_err(), "threads can still start");

    for runtime in runtimes.map(Result::unwrap) {
        let jobs = [1, 2, 3].map(|it| runtime.spawn_blocking(move || it));
        assert_eq!(jobs.map(|it| runtime.block_on(it).unwrap()), [1, 2, 3]);
    }
}
