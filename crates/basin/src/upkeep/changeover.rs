//! When a node changes to the next wire format (O11).
//!
//! Each reach enacts its own date, but a witness is one process for all its reaches. So it waits for
//! the last of their dates, and its stations wait for it: a reach that is slow to get ready stops no
//! other. What the witnesses say that they speak is not signed, and only chooses the moment. No node
//! changes without a roster in force that orders it, but for a station that has never had a key: a
//! reach that is chartered after the change has no such roster.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use basin_api::client::Client;
use basin_archive::Archive;
use basin_cluster::Role;
use basin_node::keys::{add_kept_rosters, pin_path};
use basin_node::{CharterFile, OpenReach, StationConfig, Upkeep};
use basin_reading::warning::Warning;
use basin_reading::{ReachPhase, Roster, WitnessQuorum};
use tokio::time::sleep;

use super::programs::{NEXT, OWN};
use super::{REQUEST_TIMEOUT, shortest_period};
use crate::shared::source::follow_rosters;
use crate::shared::system::now_ms;
use crate::shared::versions::Spoken;

/// The witnesses change within this of each other, if their clocks agree.
const DATE_PAUSE: Duration = Duration::from_millis(50);
/// Stations that are up sign the last page within so many of the closing.
const LAST_PAGE_EPOCHS: u64 = 6;
/// Each costs a station about 350 bytes.
const QUESTIONS_PER_EPOCH: u32 = 5;

/// Returns when the next program works and its time has come.
pub async fn wait(role: Role, client: &Client, upkeep: &Upkeep) {
    tokio::select! {
        () = last_date(upkeep), if role != Role::Station => {}
        () = witnesses_change(role, client, upkeep) => {}
    }
}

/// Whether this station's reach has changed to this program's version, by the same two signs.
pub async fn has_been_missed(config: &Path) -> Result<bool> {
    let config = StationConfig::load(config)?;
    let mut known = CharterFile::load_rosters(&config.charter)?;
    let pin = pin_path(&config.identity, known.charter().reach);
    add_kept_rosters(&mut known, &pin)?;
    let rosters = follow_rosters(&Client::new(REQUEST_TIMEOUT), known, &config.relays).await;
    let roster = rosters.in_force(now_ms());
    let speakers = async { Spoken::ask(roster.reach, &roster.witnesses).await.alike() };
    Ok(speaks_own(roster.annex.wire_version, roster.witness_quorum(), speakers).await)
}

async fn speaks_own(
    ordered: Option<u32>,
    witnesses: WitnessQuorum,
    speakers: impl Future<Output = usize>,
) -> bool {
    ordered == Some(OWN.into()) && speakers.await >= witnesses.one_honest()
}

fn orders_next(roster: &Roster) -> bool {
    roster.annex.wire_version >= Some(NEXT.into())
}

fn is_due(archive: &Archive) -> bool {
    archive.roster_in_force().is_some_and(|it| orders_next(&it))
}

/// Of a reach whose date has not come. One that is closing can be given no date, and its stations
/// never change, so it is waited for until they have had their time to sign the last page.
fn needs_this_format(archive: &Archive) -> bool {
    let is_running = match archive.phase() {
        ReachPhase::Open | ReachPhase::Closing => true,
        ReachPhase::AwaitingLastPage => {
            let now = archive.schedule().epoch_at(archive.present_ms());
            archive.closed_from().is_some_and(|end| now < end.saturating_add(LAST_PAGE_EPOCHS))
        }
        ReachPhase::Closed => false,
    };
    // A reach that has removed this witness, or has yet to add it, does not need it.
    is_running && !archive.status().is_outside
}

async fn last_date(upkeep: &Upkeep) {
    loop {
        upkeep.next_program().await;
        let archives = upkeep.reaches().into_iter().map(|it| it.archive);
        let (due, others): (Vec<_>, Vec<_>) = archives.partition(is_due);
        let awaited = others.iter().find(|it| needs_this_format(it)).map(Archive::reach);
        match (due.first(), awaited) {
            (None, _) => {}
            (Some(_), None) => return,
            (Some(archive), Some(reach)) => {
                let warning = Warning::VersionAwaitsOrder { version: NEXT, reach };
                archive.set_process_warnings("awaited reach", vec![warning]);
            }
        }
        let is_dated = |it: &Archive| it.roster_at(u64::MAX).is_some_and(|it| orders_next(&it));
        // A roster comes a period before its date (O4), so none is overslept.
        let is_near = others.iter().any(is_dated);
        sleep(if is_near { DATE_PAUSE } else { shortest_period(upkeep) / 2 }).await;
    }
}

async fn witnesses_change(role: Role, client: &Client, upkeep: &Upkeep) {
    loop {
        upkeep.next_program().await;
        let (reaches, mut changed) = (upkeep.reaches(), BTreeMap::new());
        // A node that was off at the date has not heard of the order, and gets no outcomes.
        let may_be_due = |it: &Archive| is_due(it) || !it.holds_all_since_latest();
        for reach in reaches.iter().filter(|it| may_be_due(&it.archive)) {
            let Some(roster) = reach.archive.roster_in_force() else { continue };
            let witnesses = Vec::from_iter(roster.witnesses.iter().map(|it| it.key));
            let has_changed = match changed.get(&witnesses) {
                Some(known) => *known,
                None => has_an_honest_witness_changed(&roster).await,
            };
            changed.insert(witnesses, has_changed);
            let is_a_founder = role == Role::Station && reach.archive.earliest_epoch().is_none();
            if has_changed
                && (is_a_founder || is_ordered(client, reach).await)
                && upkeep.next_version().is_some()
            {
                return;
            }
        }
        sleep(shortest_period(upkeep) / QUESTIONS_PER_EPOCH).await;
    }
}

async fn has_an_honest_witness_changed(roster: &Roster) -> bool {
    let spoken = Spoken::ask(roster.reach, &roster.witnesses).await;
    spoken.newer() >= roster.witness_quorum().one_honest()
}

/// Rosters prove themselves, and HTTP gives them alike under every wire format.
async fn is_ordered(client: &Client, reach: &OpenReach) -> bool {
    is_due(&reach.archive)
        || orders_next(follow_rosters(client, reach.rosters(), &[]).await.in_force(now_ms()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_missed_change_takes_an_order_for_this_version_and_three_witnesses_that_speak_it() {
        for (ordered, speakers, has_changed) in [
            (Some(OWN), 3, true),
            (Some(OWN), 2, false),
            (None, 5, false),
            (Some(OWN - 1), 5, false),
            (Some(NEXT), 5, false),
        ] {
            let said =
                speaks_own(ordered.map(Into::into), WitnessQuorum::of(5), async { speakers });
            assert_eq!(said.await, has_changed, "{ordered:?} is ordered, and {speakers} speak it");
        }
    }
}
