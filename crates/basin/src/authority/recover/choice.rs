//! Which reaches a recovery is for, where the operator has named none.

use std::time::Duration;

use anyhow::{Result, ensure};
use basin_reading::ReachPhase;

use super::collect::collect;
use crate::authority::register::Register;
use crate::authority::witness_client::{Courier, in_each};
use crate::shared::source::phase_of;
use crate::shared::system::note;

/// For the stations of a closed reach, which may well have been switched off.
const PATIENCE: Duration = Duration::from_secs(10);

/// The open reaches, and each closed one whose last page a recovery can still bring. No other closed
/// reach may hold up the open ones.
pub async fn worth_recovering(all: Vec<Register>, servers: &[String]) -> Result<Vec<Register>> {
    let judged = in_each(all, async |register| {
        let courier = Courier::new(register, servers, PATIENCE).await?;
        let is_worth_it = match phase_of(courier.register.rosters(), servers).await {
            ReachPhase::Open => true,
            ReachPhase::Closing | ReachPhase::AwaitingLastPage => {
                let warn = |why: &_| note(format_args!("warning: {why:#}"));
                collect(&courier, servers, Default::default()).await.inspect_err(warn).is_ok()
            }
            ReachPhase::Closed => false,
        };
        if !is_worth_it {
            note(format_args!("{} is closed, and is left out", courier.reach));
        }
        Ok(is_worth_it.then_some(courier.register))
    });
    let chosen = Vec::from_iter(judged.await?.into_iter().flatten());
    ensure!(!chosen.is_empty(), "no open reach is left to recover");
    Ok(chosen)
}
