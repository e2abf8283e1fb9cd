//! Fetching the group key's voucher for the roster in force, which dams ask a relay for (S6).

use std::sync::Arc;
use std::time::Duration;

use basin_api::wire::VoucherJson;
use tokio::time::sleep;

use crate::follow::rest_after;
use crate::reach::{Fault, Reach};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Asks this source whenever the relay lacks the voucher.
pub async fn run(reach: &Arc<Reach>, source: &str) {
    loop {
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
    let json: VoucherJson = reach.services.client.get_json(source, &reach.path("voucher")).await?;
    let _turn = reach.turn.lock().await;
    reach.admit_voucher(json.into()).await
}
