//! Starting and stopping a relay.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, process};

use axum::Router;
use basin_archive::Archive;
use basin_node::config::opener::{LOOK_FOR_REACHES_EVERY, Opener};
use basin_node::{AddressBook, Charters, Upkeep};
use basin_reading::warning::Warning;
use basin_residents::{AlertMemory, Residents};
use basin_server::{Limits, Request, Server};
use futures_util::{Stream, StreamExt, stream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::budget::{Budget, Following};
use crate::reach::{Reach, Services};
use crate::report_gaps::copy_floods;
use crate::stages::Stages;
use crate::{Config, RelayError, ReportRetention, follow, pins};

/// A last resort: each request has a shorter limit of its own.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// Runs the relay that this file configures, until SIGTERM or SIGINT.
pub fn run(config_path: &Path, upkeep: Upkeep) -> Result<(), RelayError> {
    crate::budget::restart_if_address_space_is_limited()?;
    basin_node::ignore_hangups()?;
    Relay { upkeep, ..Relay::open(&Config::load(config_path)?)? }.run(config_path)
}

/// A relay that has opened its archives and bound its port.
pub struct Relay {
    config: Config,
    budget: Budget,
    listener: TcpListener,
    services: Services,
    opener: Opener<(Arc<Reach>, PathBuf)>,
    upkeep: Upkeep,
    /// Each with the path of its charter.
    reaches: Vec<(Arc<Reach>, PathBuf)>,
    wrap: Arc<dyn Fn(Router) -> Router + Send + Sync>,
    residents: Option<basin_residents::Config>,
    alerts: AlertMemory,
    receipts_key: Option<Arc<basin_protocol::Identity>>,
    stages: Stages,
}

impl Relay {
    pub fn open(config: &Config) -> Result<Self, RelayError> {
        // First, so that a second copy stops before it touches the archives.
        let address = config.listen.as_ref().unwrap_or(&config.http).clone();
        let listener = own_address(config, &address)
            .and_then(basin_server::listen)
            .map_err(|error| RelayError::Listen { address, error })?;
        tracing::info!(address = %listener.local_addr()?, "listening");
        let services = Services::new(REQUEST_TIMEOUT, drop);
        let shared = (config.clone(), services.clone());
        let pin_dir = config.pin_dir.clone();
        let pinned = move |reach| {
            let pins = crate::pins::Pins::open(&pin_dir, reach).ok()?;
            pins.proof_of(pins.key().ok()??).ok()?.map(|it| (it.key, it.first_epoch))
        };
        let opener = Opener::new(&config.data_dir, pinned, move |path, rosters| {
            let (config, services) = &shared;
            let reach = Reach::open(config, rosters, services.clone())?;
            pins::adopt_alerts(config, reach.archive.reach())?;
            Ok((reach.into(), path.into()))
        });
        let mut relay = Self {
            config: config.clone(),
            budget: Budget::new(config.memory_mib),
            listener,
            services,
            opener,
            upkeep: Upkeep::default(),
            reaches: Vec::new(),
            wrap: Arc::new(|router| router),
            residents: None,
            receipts_key: None,
            stages: Stages::open(&config.pin_dir),
            alerts: AlertMemory::new(&config.pin_dir),
        };
        relay.take_in(config)?;
        // Last, so that a relay that refuses its configuration has written nothing.
        Ok(Self { receipts_key: crate::receipts::own_key(&config.pin_dir), ..relay })
    }

    /// Opens the reaches of this configuration that are new, and takes its peers and the residents' file.
    fn take_in(
        &mut self,
        Config { charters, residents, peers, .. }: &Config,
    ) -> Result<(), RelayError> {
        let needs = self.budget.needs(Charters::count(charters), peers.len());
        needs.check().map_err(|error| RelayError::Limit(error.to_string()))?;
        self.config.peers.clone_from(peers);
        let opened = self.opener.open_new(charters);
        self.reaches.extend(opened.map_err(|error| RelayError::Charter(error.to_string()))?);
        let load = |path| basin_residents::Config::load(path, &self.opener.intended());
        self.residents = residents.as_deref().map(load).transpose()?;
        Ok(())
    }

    pub fn archives(&self) -> Vec<Archive> {
        self.reaches.iter().map(|(reach, _)| reach.archive.clone()).collect()
    }

    pub fn address(&self) -> std::io::Result<std::net::SocketAddr> {
        self.listener.local_addr()
    }

    /// Puts a layer in front of all routes.
    pub fn wrap(self, wrap: impl Fn(Router) -> Router + Send + Sync + 'static) -> Self {
        Self { wrap: Arc::new(wrap), ..self }
    }

    /// Writes the pid file, and serves on a runtime of its own until SIGTERM or SIGINT. On SIGHUP it
    /// takes new reaches, its peers and the residents' settings, from the configuration at this path.
    pub fn run(self, config_path: &Path) -> Result<(), RelayError> {
        let mut builder = basin_server::runtime("following", self.budget.cores);
        let runtime =
            basin_server::start_runtime(builder.max_blocking_threads(self.budget.disk_threads()))?;
        let upkeep = self.upkeep.clone();
        let result = runtime.block_on(async {
            let _stop_log = basin_node::StopLog::start()?;
            let mut terminate = signal(SignalKind::terminate())?;
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut hangup = signal(SignalKind::hangup())?;
            let hangups = stream::poll_fn(|context| hangup.poll_recv(context));
            write_pid(&self.config.pid_file)?;
            tokio::select! {
                result = self.serve_and_reload(hangups.map(|()| Config::load(config_path))) => result,
                _ = terminate.recv() => Ok(()),
                _ = interrupt.recv() => Ok(()),
            }
        });
        runtime.shutdown_background();
        crate::reports::save_at_a_stop(upkeep.reaches().into_iter().map(|it| it.archive).collect());
        result
    }

    /// Follows and serves on the caller's runtime, until it is dropped.
    pub async fn serve(self) -> Result<(), RelayError> {
        self.serve_and_reload(stream::pending()).await
    }

    /// All else runs in tasks of its own, so that nothing waits while a reload reads the disk.
    async fn serve_and_reload(
        mut self,
        mut reloads: impl Stream<Item = Result<Config, RelayError>> + Unpin,
    ) -> Result<(), RelayError> {
        let (mut following, mut alerting, mut serving) =
            (JoinSet::new(), JoinSet::new(), JoinSet::new());
        let mut peering = JoinSet::new();
        let limits = self.share_out_the_budget();
        self.note_former_stages();
        self.follow_from(0, &mut following);
        self.follow_peers_from(0, &mut peering);
        following.spawn(self.stages.memory.keep_saving());
        let (server, (successors, next)) =
            (self.server(limits, &mut alerting)?, mpsc::unbounded_channel());
        serving.spawn(server.serve_with_successors(self.listener.try_clone()?, next));
        loop {
            let (known, peers) = (self.reaches.len(), self.config.peers.clone());
            let config = tokio::select! {
                Some(ended) = serving.join_next() => return Ok(ended.map_err(io::Error::from)??),
                opened = late_reaches(&mut self.opener) => {
                    self.reaches.extend(opened);
                    None
                }
                Some(config) = reloads.next() => Some(config),
                () = self.stages.outdated.notified() => None,
            };
            if let Some(Err(error)) = config.map(|it| self.take_in(&it?)) {
                tracing::warn!("the earlier settings stay: {error}");
            }
            let limits = self.share_out_the_budget();
            self.follow_from(known, &mut following);
            if peers == self.config.peers {
                self.follow_peers_from(known, &mut peering);
            } else {
                peering.shutdown().await;
                self.follow_peers_from(0, &mut peering);
            }
            // Each reach's alerts have one writer, which carries on from the last.
            alerting.shutdown().await;
            successors.send(self.server(limits, &mut alerting)?).ok();
            tracing::info!(new_reaches = self.reaches.len() - known, "reloaded");
        }
    }

    /// Limits the relay's own requests, before it follows any more reaches. Returns what that leaves for clients.
    fn share_out_the_budget(&self) -> Limits {
        let sources =
            |(it, _): &(Arc<Reach>, _)| it.sources().into_iter().chain(self.config.peers.clone());
        let streams = Vec::from_iter(self.reaches.iter().flat_map(sources));
        let servers = BTreeSet::from_iter(&streams).len();
        let following = Following { reaches: self.reaches.len(), streams: streams.len(), servers };
        self.services.client.limit_requests(self.budget.requests_per_server(following));
        self.budget.limits(following)
    }

    /// Only a relay that gives alerts from its start has missed readings that new settings must judge.
    fn note_former_stages(&self) {
        if self.residents.as_ref().is_none_or(|it| it.alerts.is_none()) {
            return;
        }
        for id in self.reaches.iter().map(|(it, _)| it.archive.reach()) {
            if let Some(stages) = self.stages.memory.of(id).usable {
                self.alerts.note_former_stages(id, stages);
            }
        }
    }

    fn follow_from(&self, first: usize, tasks: &mut JoinSet<()>) {
        for (reach, charter_path) in &self.reaches[first..] {
            self.upkeep.add_reach(reach.archive.clone(), reach.known_rosters());
            tasks.spawn(follow::supervise(reach.clone()));
            tasks.spawn(crate::present::run(reach.clone()));
            tasks.spawn(crate::seek::run(reach.clone(), charter_path.clone()));
            tasks.spawn(crate::reports::keep_saving(reach.clone()));
        }
    }

    fn follow_peers_from(&self, first: usize, tasks: &mut JoinSet<()>) {
        for (reach, _) in &self.reaches[first..] {
            tasks.spawn(crate::present::limit_the_time(reach.clone(), self.config.peers.clone()));
            let kept =
                ReportRetention::new(reach.archive.clone(), &self.config, None).kept_epochs();
            for peer in &self.config.peers {
                tasks.spawn(crate::peers::hear_warnings(
                    reach.clone(),
                    peer.clone(),
                    self.alerts.clone(),
                ));
                tasks.spawn(crate::peers::run(reach.clone(), peer.clone(), kept));
            }
        }
    }

    /// The server of all reaches that are open. It starts the tasks that go by their flood stages.
    fn server(&mut self, limits: Limits, alerting: &mut JoinSet<()>) -> Result<Server, RelayError> {
        let (config, wrap) = (&self.config, Arc::clone(&self.wrap));
        let reaches = Vec::from_iter(self.reaches.iter().map(|(reach, _)| reach.clone()));
        let wanted =
            BTreeMap::from_iter(reaches.iter().map(|it| (it.archive.reach(), it.wanted.clone())));
        let mut server =
            Server::new(self.archives(), limits).for_relay().on_cores(self.budget.cores);
        let left_out = crate::receipts::left_out(&config.pin_dir);
        server =
            server.routes(crate::receipts::routes(&reaches, left_out, self.receipts_key.clone()));
        let (settings, stage_routes) =
            self.stages.choose(self.residents.clone(), &reaches, &config.peers, alerting).unzip();
        let mut places = settings.iter().flat_map(|it| &it.reaches);
        let unwarned = places.find(|it| !it.stages.is_empty() && !wanted.contains_key(&it.reach));
        let fault = unwarned.map(|it| Warning::Unwarned(it.reach));
        let fault = fault.or(self.opener.report(&self.archives()));
        reaches.iter().for_each(|it| it.archive.set_process_fault(fault.clone()));
        let mut fallback = None;
        if let Some(settings) = settings.clone() {
            let cache = settings.alerts.as_ref().and_then(|it| it.public_url.clone());
            // The example's address, if it is left in the file, is nobody's cache.
            let is_a_cache = |url: &String| !url.trim_end_matches('/').ends_with(".example.org");
            if let Some(cache) = cache.filter(|it| is_a_cache(it) && !config.peers.is_empty()) {
                let kept = |it: &Reach| {
                    ReportRetention::new(it.archive.clone(), config, None).kept_epochs()
                };
                let reaches = reaches.iter().map(|it| (it.clone(), kept(it))).collect();
                let (client, servers) =
                    (self.services.client.clone(), (cache, config.peers.clone()));
                alerting.spawn(crate::peers::turn_to_the_cache(client, servers, reaches));
            }
            let residents = Residents::new(settings, &config.http, &self.alerts, self.archives());
            server = server.routes(residents.routes().merge(stage_routes.unwrap_or_default()));
            let unstaged = &self.stages.unstaged_at_peers;
            server = server.for_residents(unstaged.clone());
            fallback = Some(residents.fallback());
            for peer in &config.peers {
                let (client, borrower) = (self.services.client.clone(), residents.borrower());
                alerting.spawn(crate::peers::hear_of_stages(
                    client.clone(),
                    peer.clone(),
                    unstaged.clone(),
                ));
                alerting.spawn(crate::peers::borrow_alerts(client, peer.clone(), borrower));
            }
            alerting.spawn(residents.watch());
        } else {
            self.archives().iter().for_each(|it| it.set_alerts_good_until(None));
        }
        for reach in &reaches {
            let mut places = settings.iter().flat_map(|it| &it.reaches);
            let place = places.find(|it| it.reach == reach.archive.reach()).cloned();
            reach.archive.set_has_stages(place.as_ref().is_some_and(|it| !it.stages.is_empty()));
            let rule = ReportRetention::new(reach.archive.clone(), config, place);
            for peer in &config.peers {
                alerting.spawn(copy_floods(reach.clone(), peer.clone(), rule.clone()));
            }
            let known = config.peers.iter().chain([&config.http]).cloned().collect();
            alerting.spawn(crate::keepers::copy_from_the_unlisted(
                reach.clone(),
                known,
                rule.clone(),
            ));
            alerting.spawn(rule.run());
        }
        let wrap = move |router| wrap(fallback.into_iter().fold(router, Router::fallback_service));
        Ok(server.wrap(wrap).on_request(move |reach, request| {
            if let (Some(queue), Request::Wanted(epoch)) = (wanted.get(&reach), request) {
                queue.send(epoch).ok();
            }
        }))
    }
}

/// Waits until a reach that could not be opened can be, or its fault changes.
async fn late_reaches<T: Send + 'static>(opener: &mut Opener<T>) -> Vec<T> {
    while opener.lacks_a_reach() {
        tokio::time::sleep(LOOK_FOR_REACHES_EVERY).await;
        if let Some(opened) = opener.try_again() {
            return opened;
        }
    }
    std::future::pending().await
}

/// What the address means here. A name stands for the whole machine if it has both versions of IP, or is `http`
/// and the machine's own name.
fn own_address(config: &Config, address: &str) -> io::Result<SocketAddr> {
    /// What Debian makes a machine's own name mean there, whatever it means to others.
    const THIS_MACHINE: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 1);
    if let Ok(literal) = address.parse() {
        return Ok(literal);
    }
    let found = AddressBook::open(&config.pin_dir).look_up(address)?;
    let first = *found.first().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let has = |is_v6| found.iter().any(|it| it.is_ipv6() == is_v6 && !it.ip().is_loopback());
    let is_own_name = config.listen.is_none() && found.iter().any(|it| it.ip() == THIS_MACHINE);
    let is_everywhere = is_own_name || (has(true) && has(false));
    Ok(if is_everywhere { basin_node::everywhere(first.port()) } else { first })
}

fn write_pid(path: &Path) -> Result<(), RelayError> {
    let draft = path.with_extension("draft");
    path.parent()
        .map_or(Ok(()), fs::create_dir_all)
        .and_then(|()| fs::write(&draft, format!("{}\n", process::id())))
        .and_then(|()| fs::rename(draft, path))
        .map_err(RelayError::at(path))
}
