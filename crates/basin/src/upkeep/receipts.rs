//! A witness deletes old reports only as far as every relay in its `relays` has signed for them.
//! A relay that signs that it is not meant to serve the reach does not count.
//!
//! It knows each relay's key from a file beside its identity, and never learns one from an answer: whoever gave
//! the first could then have the only copies deleted. A relay that is away, or whose key is not listed, makes the
//! witness keep its reports.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use basin_api::client::{Answer, Client};
use basin_api::wire::text::Text;
use basin_api::wire::{Copied, ReceiptJson};
use basin_node::config::WitnessConfig;
use basin_node::{OpenReach, Upkeep};
use basin_reading::warning::Warning;
use basin_reading::{NodeKey, Nonce};
use basin_relay::receipts::{DisclaimerJson, Question, advice, listed_keys};
use futures_util::future::join_all;
use tokio::time::sleep;
use tracing::warn;

use super::shortest_period;

/// The pause between two rounds doubles from the first to the longest, in periods.
const LONGEST_PAUSE_PERIODS: u32 = 120;
const FIRST_PAUSE: Duration = Duration::from_secs(1);

/// The configuration is read for each round, so a change of `relays` needs no restart.
pub async fn run(client: &Client, upkeep: &Upkeep, config_path: &Path) -> Infallible {
    let mut pause = FIRST_PAUSE;
    loop {
        sleep(pause).await;
        pause = (LONGEST_PAUSE_PERIODS * shortest_period(upkeep)).min(2 * pause);
        let Ok(config) = WitnessConfig::load(config_path) else { continue };
        for reach in upkeep.reaches() {
            let failure = delete_copied(client, &config, &reach).await.err();
            let is_piling_up = reach.archive.has_piled_up_reports();
            if is_piling_up {
                let why =
                    failure.map_or("a relay has yet to copy them".into(), |it| format!("{it:#}"));
                warn!(reach = %reach.archive.reach(), "old reports are kept for now: {why}");
            }
            let warnings = Vec::from_iter(is_piling_up.then_some(Warning::NoReceipts));
            reach.archive.set_process_warnings("receipts", warnings);
        }
    }
}

async fn delete_copied(client: &Client, config: &WitnessConfig, reach: &OpenReach) -> Result<()> {
    let (archive, charter) = (reach.archive.clone(), reach.rosters().charter().scope);
    let edition = archive.report_files().context("it cannot open its reports")?.edition();
    let (witness, nonce) = (config.name.clone(), Nonce(rand::random()));
    let question = Question { witness, nonce, edition: Some(edition) };
    let path = question.path(archive.reach());
    ensure!(!config.relays.is_empty(), "its configuration has no `relays`: list every relay there");
    let answers = join_all(config.relays.iter().map(|it| client.get(it, &path))).await;
    let check = |(relay, answer): (&String, Result<Answer, _>)| {
        let silent = || format!("the relay {relay} gives no receipt");
        let answer = answer.with_context(silent)?;
        let (key, is_signed, copied) = match answer.json::<DisclaimerJson>() {
            Ok(it) => (it.relay, question.is_disclaimed_by(archive.reach(), &it), None),
            Err(_) => {
                let it: ReceiptJson =
                    answer.success().and_then(|it| it.json()).with_context(silent)?;
                (it.relay, question.is_answered_by(charter, &it), Some(it.copied))
            }
        };
        ensure!(is_signed, "the receipt of {relay} is FORGED");
        require_listed_key(&config.identity, relay, key).map(|()| copied)
    };
    let checked = Vec::from_iter(config.relays.iter().zip(answers).map(check));
    // One that is away for now may still have the only copies.
    let known = archive.keepers();
    let keepers = config.relays.iter().zip(&checked).filter(|(relay, checked)| {
        checked.as_ref().map_or(known.contains(*relay), Option::is_some)
    });
    archive.set_keepers(keepers.map(|(relay, _)| relay.clone()).collect());
    let checked = checked.into_iter().collect::<Result<Vec<_>>>()?;
    let copied = checked.into_iter().flatten().reduce(Copied::in_common);
    let copied = copied.context("none of its `relays` serves the reach")?;
    Ok(tokio::task::spawn_blocking(move || archive.delete_copied_reports(edition, copied))
        .await??)
}

fn require_listed_key(identity: &Path, relay: &str, key: NodeKey) -> Result<()> {
    let (keys, advice) = (listed_keys(identity)?, advice(identity, relay));
    let listed =
        keys.get(relay).with_context(|| format!("the relay {relay} has no key here: {advice}"))?;
    ensure!(
        *listed == key.to_text(),
        "the relay {relay} signs with another key than before. If it has been installed anew, {advice}"
    );
    Ok(())
}
