//! Fetching the group key's voucher for the roster in force, which dams ask a relay for (S6).
//! Until there is one, the relay passes on that roster's endorsement (S8).

use std::sync::Arc;
use std::time::Duration;

use basin_api::wire::VoucherWithRosterJson;
use basin_reading::Endorsement;
use tokio::time::sleep;

use crate::follow::rest_after;
use crate::reach::{Fault, Reach};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Asks this source whenever the relay lacks the voucher.
pub async fn run(reach: &Arc<Reach>, source: &str) {
    loop {
        reach.lacks.subscribe().wait_for(|it| it.voucher).await.ok();
        reach.parked.wait_for(source).await;
        match fetch(reach, source).await {
            Ok(()) => sleep(LOOK_EVERY).await,
            Err(fault) => rest_after(fault, reach, source, LOOK_EVERY).await,
        }
    }
}

pub async fn fetch(reach: &Arc<Reach>, source: &str) -> Result<(), Fault> {
    if !reach.lacks_voucher() {
        return Ok(());
    }
    let VoucherWithRosterJson { voucher, endorsement, .. } =
        reach.services.client.get_json(source, &reach.path("voucher")).await?;
    let _turn = reach.turn.lock().await;
    reach.admit_voucher(voucher.into()).await?;
    endorsement.into_iter().for_each(|it| admit_endorsement(reach, it.into()));
    Ok(())
}

/// One that does not pass may rest on another voucher than the relay's, and so is no forgery.
fn admit_endorsement(reach: &Reach, offered: Endorsement) {
    let Some(base) = reach.archive.voucher() else { return };
    let in_force = reach.roster_at(reach.current_epoch());
    let is_in_force = |it: &Endorsement| {
        it.roster_text == in_force.message() && it.verify(&base.voucher).is_some()
    };
    if !reach.archive.endorsement().is_some_and(|held| *held == offered || is_in_force(&held))
        && is_in_force(&offered)
    {
        reach.archive.publish_endorsement(offered.into());
    }
}
