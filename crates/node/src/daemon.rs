//! Starting a node: from its configuration file to a running driver.
//!
//! ```text
//! data_dir/r07/archive/    outcomes
//! data_dir/r07/state/      what the machine saves, its key share included
//! ```

use std::collections::BTreeMap;
use std::net::{TcpListener, UdpSocket};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::Router;
use basin_archive::{Archive, Limits, Server, ServerThread};
use basin_protocol::{Charter, Identity, Machine, Setup, Station, Witness};
use basin_reading::{Member, ReachId};
use tracing::info;

use crate::driver::{Driver, Gauge, Mail, Metrics, Reach};
use crate::mail::{Bell, Desk};
use crate::network::{self, Network};
use crate::process::{self, PidFile};
use crate::sensor::{self, Sensor};
use crate::store::Store;
use crate::transport::{REPAIR_ROUNDS, Settings, Transport};
use crate::{CharterFile, ServedReach, StationConfig, WitnessConfig, clock, files, keys};

/// Nine tenths of a modest cellular link.
const UPLINK_KBIT_S_PER_REACH: u32 = 4500;
const MAX_WAITING_SAMPLES: usize = 4;

type BuildMachine = dyn FnMut(Setup) -> Box<dyn Machine>;
type WrapRouter = dyn FnOnce(Router) -> Router + Send;

/// What a test rig may put in the place of a node's own parts.
pub struct Hooks {
    machine: Box<BuildMachine>,
    router: Box<WrapRouter>,
}

impl Hooks {
    /// Runs these machines behind the ordinary HTTP API. A witness builds one for each reach.
    pub fn new(machine: impl FnMut(Setup) -> Box<dyn Machine> + 'static) -> Self {
        Self { machine: Box::new(machine), router: Box::new(|router| router) }
    }

    /// Wraps or replaces the HTTP API.
    pub fn with_router(self, router: impl FnOnce(Router) -> Router + Send + 'static) -> Self {
        Self { router: Box::new(router), ..self }
    }
}

/// Runs a station until SIGTERM or SIGINT.
pub fn run_station(config_path: &Path) -> Result<()> {
    run_station_with(config_path, Hooks::new(|setup| Box::new(Station::new(setup))))
}

/// Runs a witness until SIGTERM or SIGINT.
pub fn run_witness(config_path: &Path) -> Result<()> {
    run_witness_with(config_path, Hooks::new(|setup| Box::new(Witness::new(setup))))
}

pub fn run_station_with(config_path: &Path, hooks: Hooks) -> Result<()> {
    process::start_logging();
    let config = StationConfig::load(config_path)?;
    let sensor = sensor::open(&config.sensor)?;
    let served = ServedReach { charter: config.charter, contacts: config.contacts };
    let plan = Plan {
        name: config.name,
        peer: config.peer,
        http: config.http,
        uplink_kbit_s: config.uplink_kbit_s,
        identity: config.identity,
        data_dir: config.data_dir,
        pid_file: config.pid_file,
        reaches: load_reaches(vec![served])?,
    };
    run(plan, Some(sensor), hooks)
}

pub fn run_witness_with(config_path: &Path, hooks: Hooks) -> Result<()> {
    process::start_logging();
    let WitnessConfig { name, peer, http, uplink_kbit_s, identity, data_dir, pid_file, reaches } =
        WitnessConfig::load(config_path)?;
    let reaches = load_reaches(reaches)?;
    run(
        Plan { name, peer, http, uplink_kbit_s, identity, data_dir, pid_file, reaches },
        None,
        hooks,
    )
}

/// What stations and witnesses have in common.
struct Plan {
    name: String,
    peer: String,
    http: String,
    uplink_kbit_s: Option<NonZeroU32>,
    identity: PathBuf,
    data_dir: PathBuf,
    pid_file: Option<PathBuf>,
    reaches: BTreeMap<ReachId, (Charter, Vec<Member>)>,
}

fn load_reaches(served: Vec<ServedReach>) -> Result<BTreeMap<ReachId, (Charter, Vec<Member>)>> {
    let mut reaches = BTreeMap::new();
    for ServedReach { charter: path, contacts } in served {
        let charter = CharterFile::load(&path)?;
        let (reach, contacts) = (charter.reach, contacts.into_iter().map(Into::into).collect());
        let earlier = reaches.insert(reach, (charter, contacts));
        ensure!(earlier.is_none(), "{} is a second charter for {reach}", path.display());
    }
    Ok(reaches)
}

fn run(plan: Plan, sensor: Option<Box<dyn Sensor>>, mut hooks: Hooks) -> Result<()> {
    process::set_limits();
    let identity = Arc::new(keys::load_identity(&plan.identity)?);
    let _lock = process::lock_data_dir(&plan.data_dir)?;
    let socket = network::bind(&plan.peer, UdpSocket::bind)?;
    let listener = network::bind(&plan.http, basin_archive::listen)?;

    let bell = Bell::new()?;
    let stop = process::stop_flag(&bell)?;
    let (post_sample, samples) = bell.mailbox(MAX_WAITING_SAMPLES);
    let (desk, requests) = bell.desk();

    let gauge = sensor.map(|sensor| Gauge { sensor, samples: post_sample });
    let reaches = plan.open_reaches(&identity, gauge, &mut hooks.machine)?;
    let settings = plan.transport_settings();
    let transport = Transport::new(Arc::clone(&identity), settings, Instant::now());
    let network = Network::new(socket, transport, &bell)?;

    let metrics = Metrics::default();
    let http = Http { identity, desk, metrics: metrics.clone() };
    let _server = http.spawn(&reaches, hooks.router, listener)?;
    let _pid_file = plan.pid_file.as_deref().map(PidFile::write).transpose()?;
    info!(name = plan.name, peer = plan.peer, http = plan.http, "started");

    let mail = Mail { bell, stop, samples, requests };
    let driver = Driver::new(reaches, network, mail, metrics, settings.delta);
    driver.run().with_context(|| format!("{} cannot go on", plan.name))?;
    info!("stopped");
    Ok(())
}

impl Plan {
    fn open_reaches(
        &self,
        identity: &Arc<Identity>,
        mut gauge: Option<Gauge>,
        build: &mut BuildMachine,
    ) -> Result<BTreeMap<ReachId, Reach>> {
        let open = |(&reach, (charter, contacts)): (&ReachId, &(Charter, Vec<Member>))| {
            let dir = self.data_dir.join(reach.to_string());
            let pin_path = keys::pin_path(&self.identity, reach);
            let (store, saved) = Store::open(&dir.join("state"))?;
            let archive = Archive::open(&dir.join("archive"), reach, charter.schedule)?;
            files::sync_parent(&dir)?;
            let pinned_key = keys::load_pin(&pin_path)?;
            if pinned_key.is_some() {
                archive.expect_roster();
            }
            let machine = build(Setup {
                charter: charter.clone(),
                identity: Arc::clone(identity),
                pinned_key,
                contacts: contacts.clone(),
                saved,
                seed: keys::random_seed()?,
                now_ms: clock::now_ms(),
            });
            Ok((reach, Reach::new(machine, store, archive, pin_path, gauge.take())))
        };
        self.reaches.iter().map(open).collect()
    }

    fn transport_settings(&self) -> Settings {
        let charters = || self.reaches.values().map(|(charter, _)| charter);
        let period_ms = charters().map(|charter| charter.schedule.period_ms).min();
        let delta_ms = charters().map(|charter| charter.delta_ms).max();
        let default_kbit_s = UPLINK_KBIT_S_PER_REACH * self.reaches.len() as u32;
        Settings {
            period: Duration::from_millis(period_ms.unwrap_or_default()),
            delta: Duration::from_millis(delta_ms.unwrap_or_default()),
            uplink_kbit_s: self.uplink_kbit_s.map_or(default_kbit_s, NonZeroU32::get),
            repairs: REPAIR_ROUNDS,
        }
    }
}

/// What the HTTP thread needs of the node.
struct Http {
    identity: Arc<Identity>,
    desk: Desk,
    metrics: Metrics,
}

impl Http {
    fn spawn(
        self,
        reaches: &BTreeMap<ReachId, Reach>,
        wrap: Box<WrapRouter>,
        listener: TcpListener,
    ) -> Result<ServerThread> {
        let Self { identity, desk, metrics } = self;
        Server::new(reaches.values().map(Reach::archive), Limits::node(reaches.len()))
            .signer(move |message| identity.sign(message))
            .on_request(move |reach, request| desk.hand_in(reach, request))
            .metrics(move || metrics.samples())
            .wrap(wrap)
            .spawn(listener)
            .context("cannot start the HTTP thread")
    }
}
