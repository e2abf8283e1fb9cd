//! Which reaches a recovery is for, where the operator has named none.

use std::time::Duration;

use anyhow::{Result, ensure};
use basin_reading::ReachPhase;

use super::collect::collect;
use crate::authority::register::Register;
use crate::authority::witness_client::{Courier, in_each};
use crate::shared::source::{phase_of, proven_key};
use crate::shared::system::note;

/// For the stations of a reach that may well have none to give evidence.
const PATIENCE: Duration = Duration::from_secs(10);

/// The open reaches, and each closed one whose last page a recovery can still bring. No other closed
/// reach may hold them up, and nor may one that has yet to make its key.
pub async fn worth_recovering(all: Vec<Register>, servers: &[String]) -> Result<Vec<Register>> {
    let asked = in_each(all, async |register| {
        let courier = Courier::new(register, servers, PATIENCE).await?;
        let is_founded = is_known_to_be_founded(&courier).await;
        Ok((courier, is_founded))
    });
    let asked = asked.await?;
    // Witnesses that have lost their disks show no key of any reach.
    let show_keys = asked.iter().any(|(_, is_founded)| *is_founded);
    let judged = in_each(asked, async |(courier, is_founded)| {
        let has_evidence = async || {
            let warn = |why: &_| note(format_args!("warning: {why:#}"));
            collect(&courier, servers, Default::default()).await.inspect_err(warn).is_ok()
        };
        let objection = match phase_of(courier.register.rosters(), servers).await {
            ReachPhase::Open if is_founded || !show_keys || has_evidence().await => None,
            ReachPhase::Open => Some(
                "no witness shows its key. If it never had one, it needs a new charter once the \
                 witnesses are replaced. Otherwise recover it by itself",
            ),
            ReachPhase::Closing | ReachPhase::AwaitingLastPage if has_evidence().await => None,
            ReachPhase::Closing | ReachPhase::AwaitingLastPage | ReachPhase::Closed => {
                Some("it is closed")
            }
        };
        objection.inspect(|why| note(format_args!("{} is left out: {why}", courier.reach)));
        Ok(objection.is_none().then_some(courier.register))
    });
    let chosen = Vec::from_iter(judged.await?.into_iter().flatten());
    ensure!(!chosen.is_empty(), "no open reach is left to recover");
    Ok(chosen)
}

async fn is_known_to_be_founded(courier: &Courier) -> bool {
    let (rosters, roster) = (courier.register.rosters(), courier.register.newest());
    let witnesses = Vec::from_iter(roster.witnesses.iter().map(|it| it.http.as_str()));
    roster.generation > 0 || proven_key(&courier.client, rosters, &witnesses).await.is_some()
}
