//! Starting and stopping a relay.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, process, thread};

use axum::Router;
use basin_archive::{Archive, Limits, Request, Server};
use basin_residents::Residents;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use crate::client::Client;
use crate::reach::{Reach, Services};
use crate::{Config, RelayError, follow, pins};

/// A last resort: each request has a shorter limit of its own.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_WORKER_THREADS: usize = 4;
const HISTORY_CHECKS_AT_ONCE: usize = 2;
const MAX_OPEN_FILES: u64 = 128 * 1024;
/// For each source: its stream, a question about the present, and the requests for one window.
const FILES_PER_SOURCE: usize = 5;

/// Runs the relay that this file configures, until SIGTERM or SIGINT.
pub fn run(config_path: &Path) -> Result<(), RelayError> {
    Relay::open(&Config::load(config_path)?)?.run()
}

/// A relay that has opened its archives and bound its port.
pub struct Relay {
    pid_file: PathBuf,
    listener: TcpListener,
    limits: Limits,
    reaches: Vec<Arc<Reach>>,
    /// In the same order.
    charter_paths: Vec<PathBuf>,
    peers: Vec<String>,
    routes: Router,
    wrap: Box<dyn FnOnce(Router) -> Router + Send>,
    residents: Option<Residents>,
    failures: mpsc::Receiver<RelayError>,
}

impl Relay {
    pub fn open(config: &Config) -> Result<Self, RelayError> {
        // First, so that a second copy stops before it touches the archives.
        let address = config.listen.clone().unwrap_or_else(|| own_address(&config.http));
        let listener = basin_archive::listen(&address)
            .map_err(|error| RelayError::Listen { address, error })?;
        tracing::info!(address = %listener.local_addr()?, "listening");
        let (report_failure, failures) = mpsc::channel(1);
        let services = Services {
            client: Client::new(REQUEST_TIMEOUT),
            history_checks: Arc::new(Semaphore::new(HISTORY_CHECKS_AT_ONCE)),
            failures: report_failure,
        };
        let open = |rosters| Reach::open(config, rosters, services.clone()).map(Arc::new);
        let reaches = config.rosters()?.into_iter().map(open).collect::<Result<Vec<_>, _>>()?;
        let (pid_file, limits) = (config.pid_file.clone(), limits(&reaches)?);
        let wrap = Box::new(|router| router);
        let archives = reaches.iter().map(|reach| reach.archive.clone());
        archives.clone().for_each(|archive| pins::adopt_alerts(config, archive.reach()));
        let open = |path| Residents::open(path, &config.http, &config.pin_dir, archives);
        let residents = config.residents.as_deref().map(open).transpose()?;
        let routes = residents.as_ref().map(Residents::routes).unwrap_or_default();
        let charter_paths = config.charters.clone();
        Ok(Self {
            pid_file,
            listener,
            limits,
            reaches,
            charter_paths,
            peers: config.peers.clone(),
            routes,
            wrap,
            residents,
            failures,
        })
    }

    pub fn archives(&self) -> Vec<Archive> {
        self.reaches.iter().map(|reach| reach.archive.clone()).collect()
    }

    pub fn address(&self) -> std::io::Result<std::net::SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves further routes beside the API.
    pub fn routes(mut self, routes: Router) -> Self {
        self.routes = self.routes.merge(routes);
        self
    }

    /// Puts a layer in front of all routes.
    pub fn wrap(self, wrap: impl FnOnce(Router) -> Router + Send + 'static) -> Self {
        Self { wrap: Box::new(wrap), ..self }
    }

    /// Writes the pid file, and serves on a runtime of its own until SIGTERM or SIGINT.
    pub fn run(self) -> Result<(), RelayError> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(cores.min(MAX_WORKER_THREADS))
            .enable_all()
            .build()?;
        let result = runtime.block_on(async {
            let mut terminate = signal(SignalKind::terminate())?;
            let mut interrupt = signal(SignalKind::interrupt())?;
            write_pid(&self.pid_file)?;
            tokio::select! {
                result = self.serve() => result,
                _ = terminate.recv() => Ok(()),
                _ = interrupt.recv() => Ok(()),
            }
        });
        runtime.shutdown_background();
        result
    }

    /// Follows and serves on the caller's runtime, until it is dropped or a write fails.
    pub async fn serve(mut self) -> Result<(), RelayError> {
        let (mut tasks, mut wanted) = (JoinSet::new(), BTreeMap::new());
        for (reach, charter_path) in self.reaches.iter().zip(&self.charter_paths) {
            wanted.insert(reach.archive.reach(), reach.wanted.clone());
            tasks.spawn(follow::supervise(reach.clone()));
            tasks.spawn(crate::present::run(reach.clone()));
            tasks.spawn(crate::seek::run(reach.clone(), charter_path.clone()));
            for peer in &self.peers {
                tasks.spawn(crate::peers::run(reach.clone(), peer.clone()));
            }
        }
        if let Some(residents) = self.residents.take() {
            tasks.spawn(residents.watch());
        }
        let server = Server::new(self.archives(), self.limits)
            .for_relay()
            .routes(self.routes)
            .wrap(self.wrap)
            .on_request(move |reach, request| {
                if let (Some(queue), Request::Wanted(epoch)) = (wanted.get(&reach), request) {
                    queue.send(epoch).ok();
                }
            });
        tokio::select! {
            result = server.serve(self.listener) => Ok(result?),
            Some(failure) = self.failures.recv() => Err(failure),
        }
    }
}

/// `http` itself, unless that is a name which stands for the whole machine.
fn own_address(http: &str) -> String {
    /// What Debian makes a machine's own name mean there, whatever it means to others.
    const THIS_MACHINE: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 1);
    let is_name = http.parse::<SocketAddr>().is_err();
    match http.to_socket_addrs().into_iter().flatten().find(|it| it.ip() == THIS_MACHINE) {
        Some(found) if is_name => format!("{}:{}", Ipv4Addr::UNSPECIFIED, found.port()),
        _ => http.to_owned(),
    }
}

/// Clients get the file descriptors that following and writing do not need.
fn limits(reaches: &[Arc<Reach>]) -> Result<Limits, RelayError> {
    let files = rlimit::increase_nofile_limit(MAX_OPEN_FILES)?.min(MAX_OPEN_FILES) as usize;
    let sources: usize = reaches.iter().map(|reach| reach.sources().len()).sum();
    let spare = (files - files / 16).saturating_sub(sources * FILES_PER_SOURCE + Limits::WAITING);
    let least = Limits::node(1).connections;
    if spare < least {
        tracing::warn!(files, sources, "too few file descriptors: raise the limit (ulimit -n)");
    }
    Ok(Limits { connections: spare.max(least), bytes_per_second: None })
}

fn write_pid(path: &Path) -> Result<(), RelayError> {
    let draft = path.with_extension("draft");
    path.parent()
        .map_or(Ok(()), fs::create_dir_all)
        .and_then(|()| fs::write(&draft, format!("{}\n", process::id())))
        .and_then(|()| fs::rename(draft, path))
        .map_err(RelayError::at(path))
}
