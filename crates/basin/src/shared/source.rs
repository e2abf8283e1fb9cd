//! Where `status` and `watch` find servers, and the keys by which they judge them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use basin_api::client::{Client, rosters_path};
use basin_api::wire::{Encoded, PageJson, ProofJson, ReachJson, key_from_pem};
use basin_cluster::{Layout, Plan, Role, Site};
use basin_node::config::read_toml;
use basin_node::keys::{add_kept_rosters, load_pin, pin_path};
use basin_node::{CharterFile, MemberEntry};
use basin_protocol::log::check_head;
use basin_protocol::roster::{BadRoster, Rosters};
use basin_protocol::statement::decode;
use basin_reading::{Epoch, GroupKey, Page, ReachId, ReachPhase, Roster, Schedule, SignedPage};
use basin_relay::bridge;
use futures_util::future::join_all;
use serde::Deserialize;

use crate::shared::desk_files::Enrolment;
use crate::shared::system::{note, now_ms};

pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct SourceArgs {
    /// A basin's directory, one that holds charters, or the address of a relay, witness or station, like http://127.0.0.1:7964
    #[arg(value_name = "DIR|URL")]
    source: String,
    /// Only this reach
    #[arg(long)]
    pub reach: Option<ReachId>,
    /// A directory of the keys to trust, named like r07.pem [default: those that DIR's stations
    /// have pinned, or those that URL names]
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
}

#[derive(Clone, PartialEq)]
pub struct Server {
    pub name: String,
    pub address: String,
    /// Unknown for a server that was given by its address.
    pub role: Option<Role>,
}

#[derive(Clone)]
pub struct Reach {
    pub id: ReachId,
    pub schedule: Schedule,
    /// Relays, then witnesses, then stations; those too that have left the roster.
    pub servers: Vec<Server>,
    /// Those in a basin's directory. Of a server that was given by its address, none are known.
    pub rosters: Option<Rosters>,
    /// By the word of a server that was given by its address, where its word is taken for the key too.
    said_to_close: Option<Epoch>,
    trust: Trust,
}

/// An entry of `/v1/reaches`.
#[derive(Deserialize)]
pub struct Listed {
    #[serde(flatten)]
    pub reach: ReachJson,
    pub closed_from: Option<Epoch>,
}

#[derive(Clone)]
enum Trust {
    Key(Box<GroupKey>),
    /// The files in which the reach's members pin its key, once they have made it.
    Pins(Vec<PathBuf>),
}

impl Server {
    pub fn is(&self, role: Role) -> bool {
        self.role == Some(role)
    }
}

impl SourceArgs {
    pub async fn reaches(&self) -> Result<Vec<Reach>> {
        let dir = Path::new(&self.source);
        let mut reaches = if self.source.contains(':') && !dir.exists() {
            self.reaches_of_server().await?
        } else {
            match Layout::open(dir) {
                Ok(layout) => Reach::all_of(&layout, self.reach)?,
                Err(error) => Reach::of_charters(dir).await.map_err(|it| it.unwrap_or(error))?,
            }
        };
        if let Some(wanted) = self.reach {
            reaches.retain(|reach| reach.id == wanted);
            ensure!(!reaches.is_empty(), "{} has no reach {wanted}", self.source);
        }
        if let Some(keys) = &self.keys {
            for reach in &mut reaches {
                let key = read_key(&keys.join(format!("{}.pem", reach.id)))?;
                reach.trust = Trust::Key(Box::new(key));
            }
        }
        Ok(join_all(reaches.into_iter().map(Reach::with_proven_key)).await)
    }

    /// The directory, unless it is a server.
    pub fn dir(&self) -> Option<&Path> {
        Some(Path::new(&self.source)).filter(|it| it.is_dir())
    }

    pub async fn one_keyed_reach(&self) -> Result<(Reach, GroupKey)> {
        let reaches = <[Reach; 1]>::try_from(self.reaches().await?);
        let [reach] = reaches.ok().context("there are several reaches: name one with --reach")?;
        let key = reach.key().with_context(|| {
            format!("no key of {} is pinned on this host: wait for it, or give --keys", reach.id)
        })?;
        Ok((reach, key))
    }

    async fn reaches_of_server(&self) -> Result<Vec<Reach>> {
        let address = &self.source;
        let listed: Vec<Listed> = Client::new(REQUEST_TIMEOUT)
            .get_json(address, "/v1/reaches")
            .await
            .with_context(|| format!("cannot ask {address} for its reaches"))?;
        // A reach that it cannot open is listed only if its key is pinned there, so this asks for the reason.
        if let Some(wanted) = self.reach
            && let Ok(answer) = Client::new(REQUEST_TIMEOUT)
                .get(address, &format!("/v1/reaches/{wanted}/key.pem"))
                .await
            && answer.status == 503
        {
            answer.success().with_context(|| format!("{address} cannot give {wanted} now"))?;
        }
        ensure!(!listed.is_empty(), "{address} knows no reach that has a key yet");
        ensure!(
            listed.iter().all(|it| it.reach.period_ms > 0),
            "{address} gives a reach a period of 0"
        );
        if self.keys.is_none() {
            note(format_args!("note: taking {address}'s word for the keys; --keys pins them"));
        }
        let server = Server { name: address.clone(), address: address.clone(), role: None };
        let reach = |Listed { reach: listed, closed_from }| Reach {
            id: listed.reach,
            schedule: listed.schedule(),
            servers: vec![server.clone()],
            rosters: None,
            said_to_close: closed_from.filter(|_| self.keys.is_none()),
            trust: Trust::Key(Box::new(listed.public_key)),
        };
        Ok(listed.into_iter().map(reach).collect())
    }
}

impl Reach {
    /// Every reach of a basin's directory, or `only` one.
    pub fn all_of(layout: &Layout, only: Option<ReachId>) -> Result<Vec<Self>> {
        let plan = Plan::load(layout)?;
        let wanted = plan.by_reach().into_iter().filter(|(id, _)| only.is_none_or(|it| it == *id));
        wanted.map(|(id, sites)| Self::of(layout, id, &sites)).collect()
    }

    fn of(layout: &Layout, id: ReachId, serving: &[&Site]) -> Result<Self> {
        let with_role = |role: &'static Role| serving.iter().filter(|it| it.role == *role);
        let sites = |roles: &'static [Role]| roles.iter().flat_map(with_role);
        let servers = sites(&[Role::Relay, Role::Witness, Role::Station]).map(|site| Server {
            name: site.name.clone(),
            address: site.address(),
            role: Some(site.role),
        });
        let pins = sites(&[Role::Station, Role::Witness])
            .map(|site| pin_path(&layout.identity(&site.name), id));
        let rosters = CharterFile::load_rosters(&layout.charter(id))?;
        Ok(Self {
            id,
            schedule: rosters.schedule(),
            servers: servers.collect(),
            rosters: Some(rosters),
            said_to_close: None,
            trust: Trust::Pins(pins.collect()),
        })
    }

    /// A commissioned reach has no basin's directory, but each of its sites has the charter. If none
    /// in `dir` can be read, it fails with the fault of one, or with `None` if there is none.
    async fn of_charters(dir: &Path) -> Result<Vec<Self>, Option<anyhow::Error>> {
        let (files, mut fault) = (CharterFile::find_in(dir).or(Err(None))?, None);
        let load = |path: PathBuf| load_at_site(dir, &path).map_err(|it| fault = Some(it)).ok();
        let charters = files.into_iter().filter_map(load);
        let charters = BTreeMap::from_iter(charters.map(|it| (it.charter().reach, it)));
        let client = Client::new(REQUEST_TIMEOUT);
        // No roster names a relay, but a desk's enrolment does.
        let enrolment = read_toml::<Enrolment>(&Enrolment::path_in(dir));
        let relay =
            |address: String| Server { name: address.clone(), address, role: Some(Role::Relay) };
        let relays = Vec::from_iter(enrolment.into_iter().flat_map(|it| it.relays).map(relay));
        let of_charter = async |(id, known)| {
            // As a node, a relay and a desk keep it.
            let pins =
                [format!("identity.{id}.pem"), format!("pins/{id}.pem"), format!("{id}.pem")];
            let rosters = follow_rosters(&client, known, &[]).await;
            let trust = Trust::Pins(pins.map(|it| dir.join(it)).into());
            let (schedule, servers) =
                (rosters.schedule(), [members_now(&rosters), relays.clone()].concat());
            Self { id, schedule, servers, rosters: Some(rosters), said_to_close: None, trust }
        };
        let reaches = join_all(charters.into_iter().map(of_charter)).await;
        (!reaches.is_empty()).then_some(reaches).ok_or(fault)
    }

    /// Learns the later rosters, and from them of members that this copy of the plan lacks, or has at
    /// an old address. Every witness that it knows may have left, so it asks the other servers too.
    pub async fn catch_up(&mut self, client: &Client) {
        let Some(known) = self.rosters.take() else { return };
        let others = self.servers.iter().filter(|it| !it.is(Role::Witness));
        let others = Vec::from_iter(others.map(|it| it.address.clone()));
        let before = Vec::from_iter(known.since(0).iter().flat_map(|it| members_of(it)));
        let rosters = follow_rosters(client, known, &others).await;
        for member in members_of(rosters.in_force(now_ms())) {
            match self.servers.iter_mut().find(|it| it.name == member.name) {
                Some(_) if before.contains(&member) => {}
                Some(moved) => *moved = member,
                None => self.servers.push(member),
            }
        }
        self.servers.sort_by_key(|it| (it.is(Role::Station), it.is(Role::Witness)));
        self.rosters = Some(rosters);
    }

    /// Its servers, and then the addresses to which any is about to move.
    pub fn servers_to_come(&self) -> Vec<Server> {
        let Some(rosters) = &self.rosters else { return self.servers.clone() };
        let present = Vec::from_iter(members_of(rosters.in_force(now_ms())));
        let is_new = |it: &Server| !present.contains(it) && !self.servers.contains(it);
        self.servers.iter().cloned().chain(members_of(rosters.newest()).filter(is_new)).collect()
    }

    /// Where no member has pinned the key, takes it from a record that the witnesses have settled (K4).
    pub async fn with_proven_key(mut self) -> Self {
        let Some(known) = self.rosters.clone().filter(|_| self.key().is_none()) else {
            return self;
        };
        let client = Client::new(REQUEST_TIMEOUT);
        // The witnesses of a closed reach may all have left.
        let relays = self.servers.iter().filter(|it| it.is(Role::Relay));
        let relays = Vec::from_iter(relays.map(|it| it.address.clone()));
        let rosters = follow_rosters(&client, known, &relays).await;
        let witnesses = rosters.newest().witnesses.iter().map(|it| &it.http);
        let relays = relays.iter().filter(|_| !rosters.newest().is_open());
        let servers = Vec::from_iter(witnesses.chain(relays).map(String::as_str));
        if let Some(key) = proven_key(&client, &rosters, &servers).await {
            self.trust = Trust::Key(Box::new(key));
        }
        self
    }

    /// Of pinned keys, the one that most members on this host hold.
    pub fn key(&self) -> Option<GroupKey> {
        let pins = match &self.trust {
            Trust::Key(key) => return Some(**key),
            Trust::Pins(pins) => pins,
        };
        let mut holders = BTreeMap::new();
        for key in pins.iter().filter_map(|pin| load_pin(pin).ok().flatten()) {
            holders.entry(key.to_bytes()).or_insert((0, key)).0 += 1;
        }
        holders.into_values().max_by_key(|&(count, _)| count).map(|(_, key)| key)
    }

    /// The first epoch that the reach never has, if its closing is known.
    pub fn closed_from(&self) -> Option<Epoch> {
        self.rosters.as_ref().map_or(self.said_to_close, |it| it.newest().annex.closed_from)
    }

    pub fn path(&self, leaf: &str) -> String {
        format!("/v1/reaches/{}/{leaf}", self.id)
    }
}

/// The key by the newest record that the witnesses have settled (K4).
pub async fn proven_key(client: &Client, rosters: &Rosters, servers: &[&str]) -> Option<GroupKey> {
    let path = format!("/v1/reaches/{}/proofs/key", rosters.charter().reach);
    let answers = join_all(servers.iter().map(|it| client.get_json::<ProofJson>(it, &path))).await;
    let records = answers.into_iter().flatten().filter_map(|it| decode(&it.proof.0).ok());
    let settled = records.filter(|record| check_head(record, rosters, None) == Ok(true));
    settled.max_by_key(|record| record.generation)?.value.state.founding?.group_key()
}

/// A reach's phase. Only on the day after a closing are its witnesses and `others` asked, for its last page.
pub async fn phase_of(rosters: &Rosters, others: &[String]) -> ReachPhase {
    let (client, roster) = (Client::new(REQUEST_TIMEOUT), rosters.newest());
    let witnesses = roster.witnesses.iter().map(|it| &it.http);
    let servers = Vec::from_iter(witnesses.chain(others).map(String::as_str));
    let mut last_paged = None;
    if roster.phase(now_ms(), None) == ReachPhase::AwaitingLastPage
        && let Some(key) = proven_key(&client, rosters, &servers).await
    {
        let page = newest_page(&client, roster.reach, &key, &servers).await;
        last_paged = page.map(|it| it.last_epoch);
    }
    roster.phase(now_ms(), last_paged)
}

/// A site does not write beside its charter, and every witness in that may have left.
pub fn load_at_site(dir: &Path, charter: &Path) -> Result<Rosters> {
    let mut known = CharterFile::load_rosters(charter)?;
    let id = known.charter().reach;
    add_kept_rosters(&mut known, &pin_path(&dir.join("identity.key"), id))?;
    add_kept_rosters(&mut known, &dir.join(format!("pins/{id}.pem")))?;
    Ok(known)
}

/// Those that have an address, witnesses first.
fn members_of(roster: &Roster) -> impl Iterator<Item = Server> {
    let witnesses = roster.witnesses.iter().map(|it| (it, Role::Witness));
    let members = witnesses.chain(roster.stations.iter().map(|it| (it, Role::Station)));
    members.filter(|(it, _)| it.http != MemberEntry::NO_ADDRESS).map(|(it, role)| Server {
        name: it.name.clone(),
        address: it.http.clone(),
        role: Some(role),
    })
}

/// The newest roster's, each at the address that is in force: a move's date may be still to come.
fn members_now(rosters: &Rosters) -> Vec<Server> {
    let present = Vec::from_iter(members_of(rosters.in_force(now_ms())));
    let as_now = |member: Server| {
        present.iter().find(|it| it.name == member.name).cloned().unwrap_or(member)
    };
    members_of(rosters.newest()).map(as_now).collect()
}

/// Adds the rosters that follow these, from the newest one's witnesses and from `servers`. Each
/// proves itself, so one honest answer is enough.
pub async fn follow_rosters(client: &Client, mut rosters: Rosters, servers: &[String]) -> Rosters {
    loop {
        let known = Arc::clone(rosters.newest());
        let path = rosters_path(&known);
        let witnesses = known.witnesses.iter().map(|witness| &witness.http);
        let ask = async |server| (server, client.get_json::<Vec<Encoded>>(server, &path).await);
        for (server, answer) in
            join_all(witnesses.chain(servers).map(String::as_str).map(ask)).await
        {
            rosters = add_answer(client, server, rosters, answer.unwrap_or_default()).await;
        }
        if rosters.newest().scope == known.scope {
            return rosters;
        }
    }
}

/// Adds as many later rosters as this server gives in one answer.
pub async fn later_rosters(client: &Client, server: &str, rosters: Rosters) -> Rosters {
    let answer = client.get_json(server, &rosters_path(rosters.newest())).await;
    add_answer(client, server, rosters, answer.unwrap_or_default()).await
}

async fn add_answer(
    client: &Client,
    server: &str,
    mut rosters: Rosters,
    answer: Vec<Encoded>,
) -> Rosters {
    let mut amendments = answer.iter().map_while(|it| decode(&it.0).ok());
    match amendments.try_for_each(|it| rosters.add(&it, 0).map(drop)) {
        Err(BadRoster::OldFormat(_)) => {
            bridge::fetch(client, server, &rosters).await.unwrap_or(rosters)
        }
        _ => rosters,
    }
}

/// Adds the rosters that follow these at one server, which after a fork may be those of no other.
pub async fn rosters_of(client: &Client, server: &str, mut rosters: Rosters) -> Rosters {
    while let Ok(answer) =
        client.get_json::<Vec<Encoded>>(server, &rosters_path(rosters.newest())).await
    {
        let mut is_added =
            |it: &Encoded| decode(&it.0).is_ok_and(|it| rosters.add(&it, 0) == Ok(true));
        if answer.is_empty() || !answer.iter().all(&mut is_added) {
            break;
        }
    }
    rosters
}

/// Of the pages that these servers show, the newest that the key has signed.
pub async fn newest_page(
    client: &Client,
    reach: ReachId,
    key: &GroupKey,
    servers: &[&str],
) -> Option<Page> {
    let path = format!("/v1/reaches/{reach}/pages/latest");
    let answers = join_all(servers.iter().map(|it| client.get_json::<PageJson>(it, &path)));
    let shown = answers.await.into_iter().flatten().map(SignedPage::from);
    let genuine = shown.filter(|it| it.page.reach == reach && it.verify(key).is_ok());
    genuine.map(|signed| signed.page).max_by_key(|page| page.last_epoch)
}

pub fn read_key(path: &Path) -> Result<GroupKey> {
    let pem = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    key_from_pem(&basin_node::table::text(&pem))
        .with_context(|| format!("{} is not an Ed25519 public key in PEM", path.display()))
}
