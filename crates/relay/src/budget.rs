//! Shares a relay's memory and files between following the witnesses and serving clients.
//!
//! Following comes first, since without it there is nothing to serve.

use std::num::NonZeroU32;

use basin_api::client::Client;
use basin_node::{Allowance, Needs};
use basin_server::{Limits, STACK_BYTES};
use rlimit::Resource;

use crate::sweep::WINDOWS_AT_ONCE;

const MIB: usize = 1 << 20;
const USUAL_WITNESSES: usize = 5;
const MAX_CORES: usize = 4;
/// The program's own data, answers while they are built, and what the allocator cannot reuse.
const BASE_BYTES: usize = 8 * MIB;
/// One reach's rosters, prepared keys, recent reports and alerts, and its connections to witnesses and peers.
const REACH_BYTES: usize = 960 * 1024;
/// However little is left, some dams are served.
const LEAST_CLIENT_BYTES: usize = 4 * MIB;
/// Each write holds a thread. These keep up with 1,000 reaches on a disk that takes 500 ms to sync.
const MAX_DISK_THREADS: usize = 128;
const LEAST_DISK_THREADS: usize = 8;

const MAX_OPEN_FILES: usize = 128 * 1024;
/// The listener, the runtimes, the log and lookups of names.
const BASE_FILES: usize = 48;
/// A file and its directory.
const FILES_PER_WRITE: usize = 2;
/// A request that dials may get another's connection first, and its own then stays open too.
const FILES_PER_REQUEST: usize = 2;
/// A connection's buffers and state.
const REQUEST_BYTES: usize = 48 * 1024;
/// So many questions has a relay that starts, for each reach and source.
const REQUESTS_PER_STREAM: usize = 8;
/// History takes three for each window, and must leave some for the newest epochs.
const LEAST_REQUESTS_PER_SERVER: usize = 3 * WINDOWS_AT_ONCE + 4;

#[derive(Clone, Copy)]
pub struct Budget {
    allowed: Allowance,
    /// For each kind of work.
    pub cores: usize,
}

/// What a relay follows.
#[derive(Clone, Copy)]
pub struct Following {
    pub reaches: usize,
    /// One for each reach at each of its sources.
    pub streams: usize,
    /// The witnesses and peers that those come from.
    pub servers: usize,
}

impl Budget {
    /// The least of the setting and of every limit that the system puts on this process.
    pub fn new(memory_mib: Option<NonZeroU32>) -> Self {
        rlimit::increase_nofile_limit(MAX_OPEN_FILES as u64).ok();
        let Allowance { files, memory_bytes } = Allowance::of_this_process();
        let setting = memory_mib.map_or(usize::MAX, |it| (it.get() as usize).saturating_mul(MIB));
        let allowed =
            Allowance { files: files.min(MAX_OPEN_FILES), memory_bytes: memory_bytes.min(setting) };
        let cores = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_CORES);
        Self { allowed, cores }
    }

    pub fn disk_threads(self) -> usize {
        let Allowance { files, memory_bytes } = self.allowed;
        let room = (memory_bytes / 16 / STACK_BYTES).min(files / 16 / FILES_PER_WRITE);
        room.clamp(LEAST_DISK_THREADS, MAX_DISK_THREADS)
    }

    /// The relay's own requests get a quarter of the files and a sixteenth of the memory, if they can use that.
    pub fn requests_per_server(self, Following { streams, servers, .. }: Following) -> usize {
        let Allowance { files, memory_bytes } = self.allowed;
        let room = (files / 4 / FILES_PER_REQUEST).min(memory_bytes / 16 / REQUEST_BYTES);
        let each = room.min(streams * REQUESTS_PER_STREAM) / servers.max(1);
        each.clamp(LEAST_REQUESTS_PER_SERVER, Client::MOST_REQUESTS_PER_SERVER)
    }

    /// What following takes.
    fn own(self, following @ Following { reaches, streams, servers }: Following) -> Allowance {
        let requests = servers * self.requests_per_server(following);
        let files = BASE_FILES
            + self.disk_threads() * FILES_PER_WRITE
            + streams
            + requests * FILES_PER_REQUEST;
        let threads = 4 * self.cores + self.disk_threads();
        let memory_bytes =
            BASE_BYTES + threads * STACK_BYTES + reaches * REACH_BYTES + requests * REQUEST_BYTES;
        Allowance { files, memory_bytes }
    }

    /// Before the reaches are opened, so it takes each to have the usual witnesses.
    pub fn needs(self, reaches: usize, peers: usize) -> Needs {
        let servers = USUAL_WITNESSES + peers;
        let own = self.own(Following { reaches, streams: reaches * servers, servers });
        let advised = Allowance {
            files: own.files + Limits::WAITING + Limits::node(1).connections,
            memory_bytes: own.memory_bytes + LEAST_CLIENT_BYTES,
        };
        // Its runtimes' files and stacks, and for each reach one stream and its rosters.
        let memory_bytes = BASE_BYTES + (4 * self.cores + LEAST_DISK_THREADS) * STACK_BYTES;
        let least = Allowance {
            files: 40 + reaches,
            memory_bytes: memory_bytes + reaches * REACH_BYTES / 4,
        };
        Needs { reaches, least, advised }
    }

    /// What is left for clients.
    pub fn limits(self, following: Following) -> Limits {
        let Allowance { files, memory_bytes } = self.allowed;
        let Allowance { files: own_files, memory_bytes: own_bytes } = self.own(following);
        let memory_mib = memory_bytes / MIB;
        let limits = Limits {
            connections: self.allowed.connections(own_files, Limits::node(1).connections),
            bytes_per_second: None,
            memory_bytes: memory_bytes.saturating_sub(own_bytes).max(LEAST_CLIENT_BYTES),
        };
        let (streams, requests) = (limits.streams(), limits.requests());
        tracing::info!(memory_mib, files, streams, requests, "room for clients");
        limits
    }
}

/// glibc reserves 64 MiB of address space for each thread's arena, which would use up `RLIMIT_AS`.
/// Only the environment at the start can tell it to keep one arena.
pub fn restart_if_address_space_is_limited() -> std::io::Result<()> {
    if Resource::AS.get_soft()? == rlimit::INFINITY {
        return Ok(());
    }
    basin_node::restart_with("MALLOC_ARENA_MAX", "1")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_relays_requests_and_its_clients_together_fit_its_files_and_memory() {
        let following = Following { reaches: 32, streams: 6 * 32, servers: 6 };
        for (files, mib) in [(1024, 4096), (65_536, 64), (1024, 64), (65_536, 4096)] {
            let budget = Budget { allowed: Allowance { files, memory_bytes: mib * MIB }, cores: 4 };
            let (requests, limits) =
                (6 * budget.requests_per_server(following), budget.limits(following));
            let sockets = following.streams + 2 * requests + limits.connections + Limits::WAITING;
            assert!(sockets + budget.disk_threads() < files, "{sockets} of {files} files");
            assert!(32 * REACH_BYTES + requests * REQUEST_BYTES + limits.memory_bytes < mib * MIB);
            assert_eq!(requests == 6 * Client::MOST_REQUESTS_PER_SERVER, files > 1024 && mib > 64);
        }
    }
}
