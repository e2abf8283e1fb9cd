//! Keeps whole the archive of a station or witness that has left.
//!
//! It has destroyed its identity, so no peer tells it anything. While it runs it must still return
//! every reading, and so it fetches them as a relay does. It opens no stream: a witness's places for
//! those are few, and nobody bounds how many such stations are left running.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use basin_api::client::rosters_path;
use basin_api::wire::{Encoded, ProofJson};
use basin_archive::Archive;
use basin_protocol::roster::Rosters;
use basin_reading::{GroupKey, ReachPhase};
use futures_util::future::join_all;
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use crate::follow::rest_after;
use crate::pins::Pins;
use crate::reach::{Fault, Reach, Services};
use crate::{RelayError, mend, present, seek, voucher};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// Goes on in a thread of its own, until the process ends. A write that fails is tried again later.
pub fn keep_whole(
    archive: Archive,
    rosters: Rosters,
    key: Option<GroupKey>,
    relays: Vec<String>,
    pin_dir: &Path,
    on_failure: fn(RelayError),
) -> Result<(), RelayError> {
    let pins = Pins::open(pin_dir, archive.reach())?;
    key.iter().try_for_each(|key| pins.save_key(key))?;
    let services = Services::new(REQUEST_TIMEOUT, on_failure);
    let services = Services { history_checks: Semaphore::new(1).into(), ..services };
    let reach = Arc::new(Reach::over(archive, rosters, pins, services)?);
    let runtime = basin_server::local_runtime()?;
    let run = async move {
        tokio::select! {
            () = supervise(reach.clone()) => {}
            () = present::run(reach.clone()) => {}
            () = seek_while_behind(&reach, &relays) => {}
        }
    };
    thread::Builder::new().name("leaver".into()).spawn(move || runtime.block_on(run))?;
    Ok(())
}

fn period(reach: &Reach) -> Duration {
    Duration::from_millis(reach.archive.schedule().period_ms)
}

async fn supervise(reach: Arc<Reach>) {
    let (mut tasks, mut attended) = (JoinSet::new(), BTreeMap::<String, AbortHandle>::new());
    loop {
        while tasks.try_join_next().is_some() {}
        reach.review_its_disk();
        let sources = reach.sources();
        attended.extract_if(.., |it, _| !sources.contains(it)).for_each(|(_, task)| task.abort());
        for source in sources {
            let start = |source: &String| tasks.spawn(attend(reach.clone(), source.clone()));
            attended.entry(source).or_insert_with_key(start);
        }
        sleep(period(&reach)).await;
    }
}

/// Every witness that it knows may have left while it was away.
async fn seek_while_behind(reach: &Arc<Reach>, relays: &[String]) {
    loop {
        sleep(period(reach)).await;
        if !reach.archive.holds_all_since_latest() {
            join_all(relays.iter().map(|relay| seek::ask_a_server(reach, relay.clone()))).await;
        }
    }
}

async fn attend(reach: Arc<Reach>, source: String) {
    let poll = async {
        // No roster follows the last page, and a question in every period would cost data for ever.
        while !(reach.archive.is_final() && reach.archive.keyed().is_some()) {
            match learn_rosters_and_proofs(&reach, &source).await {
                Ok(()) => sleep(period(&reach)).await,
                Err(fault) => rest_after(fault, &reach, &source, period(&reach)).await,
            }
        }
        // The closing's voucher may be signed after the last page, or never.
        for _ in 0..ReachPhase::LINGER_EPOCHS {
            match voucher::fetch(&reach, &source).await {
                Ok(()) => sleep(period(&reach)).await,
                Err(fault) => rest_after(fault, &reach, &source, period(&reach)).await,
            }
        }
    };
    tokio::join!(poll, mend::run(&reach, &source));
}

async fn learn_rosters_and_proofs(reach: &Arc<Reach>, source: &str) -> Result<(), Fault> {
    let client = &reach.services.client;
    loop {
        let known = reach.newest_roster();
        let path = rosters_path(&known);
        for Encoded(amendment) in client.get_json::<Vec<_>>(source, &path).await? {
            let _turn = reach.turn.lock().await;
            reach.admit_roster(&amendment).await?;
        }
        if reach.newest_roster().scope == known.scope {
            break;
        }
    }
    if reach.archive.keyed().is_none() {
        let ProofJson { proof } = client.get_json(source, &reach.path("proofs/key")).await?;
        let _turn = reach.turn.lock().await;
        reach.admit_key(proof.0).await?;
    }
    // Clients prove the datum of its readings by the voucher.
    voucher::fetch(reach, source).await
}
