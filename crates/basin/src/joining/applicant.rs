//! What a node does between `basin join` and the roster that names it.
//!
//! It goes by a file beside its configuration, and removes that once it is a member.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use basin_api::client::Client;
use basin_api::wire::ReachJson;
use basin_node::config::read_toml;
use basin_node::config::text::node_key;
use basin_node::keys::{pin_path, was_listed};
use basin_node::{Application, CharterFile, Charters, StationConfig, WitnessConfig};
use basin_protocol::roster::Rosters;
use basin_reading::{Member, NodeKey};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tracing::{info, warn};

use crate::shared::desk_files::reach_of;
use crate::shared::source::rosters_of;
use crate::shared::system::block_on;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause between two tries doubles from this, since a station may wait for days on a metered link.
const FIRST_PAUSE: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Applicant {
    #[serde(with = "node_key")]
    pub authority: NodeKey,
    pub witnesses: BTreeSet<String>,
    pub application: Application,
}

/// Applies in the background if the station has yet to join. A founder returns once it has its charter.
pub fn as_station(config_path: &Path) -> Result<()> {
    let Some(file) = prepare(config_path)? else { return Ok(()) };
    let config = StationConfig::load(config_path)?;
    block_on(await_charter(&file, &config.charter))?;
    keep_applying(file, vec![config.charter], config.identity)
}

/// Applies in the background if the witness has yet to join.
pub fn as_witness(config_path: &Path) -> Result<()> {
    let Some(file) = prepare(config_path)? else { return Ok(()) };
    let config = WitnessConfig::load(config_path)?;
    keep_applying(file, config.charters, config.identity)
}

/// Returns the applicant's file, if there is one.
fn prepare(config_path: &Path) -> Result<Option<PathBuf>> {
    basin_node::start_logging();
    basin_node::ignore_hangups()?;
    Ok(Some(Applicant::path_beside(config_path)).filter(|it| it.exists()))
}

/// The charter comes from the witnesses, or from a second `basin join`.
async fn await_charter(file: &Path, charter: &Path) -> Result<()> {
    let installed = async {
        while !charter.exists() {
            sleep(FIRST_PAUSE).await;
        }
    };
    tokio::select! {
        biased;
        () = installed => Ok(()),
        fetched = apply_for_charter(file) => fetched?.write(charter),
    }
}

async fn apply_for_charter(file: &Path) -> Result<CharterFile> {
    let (client, mut tries) = (Client::new(REQUEST_TIMEOUT), Tries::default());
    loop {
        let applicant: Applicant = read_toml(file)?;
        match applicant.fetch_charter(&client).await {
            Ok(charter) => return Ok(charter),
            Err(why) => {
                tries.pause(format!("{}, and {why}", applicant.apply(&client).await?)).await
            }
        }
    }
}

fn keep_applying(file: PathBuf, charters: Vec<PathBuf>, identity: PathBuf) -> Result<()> {
    let apply = async move {
        let (client, mut tries) = (Client::new(REQUEST_TIMEOUT), Tries::default());
        loop {
            // `basin join` may have been run again, with other witnesses.
            let applicant: Applicant = read_toml(&file)?;
            let lists_it = |it: &Rosters| {
                let pin = pin_path(&identity, it.charter().reach);
                was_listed(&applicant.application.entry.key, it, &pin)
            };
            if Charters::sound(&charters).unwrap_or_default().iter().any(lists_it) {
                info!("a roster names this node, so it applies no more");
                return Ok(fs::remove_file(&file)?);
            }
            tries.pause(applicant.apply(&client).await?).await;
        }
    };
    let run = || block_on(apply).unwrap_or_else(|error| warn!("cannot go on applying: {error:#}"));
    thread::Builder::new().name("applicant".into()).spawn(run)?;
    Ok(())
}

impl Applicant {
    pub fn path_beside(config_path: &Path) -> PathBuf {
        config_path.with_extension("application")
    }

    /// Returns how it went, in words.
    async fn apply(&self, client: &Client) -> Result<String> {
        let body = serde_json::to_vec(&self.application)?;
        let post =
            async |it| client.post(it, Application::PATH, body.clone().into()).await?.success();
        let answers = join_all(self.witnesses.iter().map(|it| post(it.as_str()))).await;
        let taken = answers.iter().filter(|it| it.is_ok()).count();
        Ok(format!("{taken} of {} witnesses have its application", answers.len()))
    }

    /// The key to which the enrolment's authority has handed this witness's first reach. Its signature
    /// on that step proves it, whoever shows the rosters.
    async fn later_authority(&self, client: &Client, witness: &str) -> Option<NodeKey> {
        let reaches: Vec<ReachJson> = client.get_json(witness, "/v1/reaches").await.ok()?;
        let path = format!("/v1/reaches/{}/charter", reaches.first()?.reach);
        let charter: CharterFile = client.get_json(witness, &path).await.ok()?;
        let rosters = rosters_of(client, witness, Rosters::new(charter.roster().ok()?, 0)).await;
        let was_ours = rosters.since(0).iter().any(|it| it.settings.authority == self.authority);
        was_ours.then(|| rosters.newest().settings.authority)
    }

    /// Any witness may lie, and so may whoever is on the way. The authority's signature decides.
    async fn fetch_charter(&self, client: &Client) -> Result<CharterFile> {
        let own = Member::from(self.application.entry.clone());
        let reach = reach_of(&own.name).context("its name is of no reach")?;
        let path = format!("/v1/reaches/{reach}/charter");
        let answers = self.witnesses.iter().map(|it| client.get_json::<CharterFile>(it, &path));
        let mut shown = Vec::from_iter(join_all(answers).await.into_iter().flatten());
        ensure!(!shown.is_empty(), "none shows a charter of {reach}");
        shown.retain(|it| it.reach == reach && it.roster().is_ok());
        let mut signers = vec![self.authority];
        if shown.iter().any(|it| it.authority != self.authority) {
            let asked = self.witnesses.iter().map(|it| self.later_authority(client, it));
            signers.extend(join_all(asked).await.into_iter().flatten());
        }
        shown.retain(|charter| signers.iter().any(|it| charter.is_signed_by(it)));
        ensure!(
            !shown.is_empty(),
            "the charter of {reach} is not signed by the enrolment's authority"
        );
        match shown.into_iter().find(|it| it.founders.contains(&self.application.entry)) {
            Some(charter) => Ok(charter),
            None => bail!(
                "the charter of {reach} does not name this station. To join as a replacement, run \
                 `basin join` again with a new enrolment file"
            ),
        }
    }
}

#[derive(Default)]
struct Tries {
    pause: Duration,
    logged: String,
}

impl Tries {
    /// Logs how things stand, if that is news, and waits for the next try.
    async fn pause(&mut self, state: String) {
        if state != self.logged {
            info!("this node waits to be admitted: {state}");
            self.logged = state;
        }
        self.pause = (self.pause * 2).clamp(FIRST_PAUSE, Application::RENEWAL);
        sleep(self.pause).await;
    }
}
