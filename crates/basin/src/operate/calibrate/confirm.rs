//! Whether the desk knows every calibration. One that has missed a table would take levels for stages.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use basin_cluster::Layout;
use basin_node::keys;
use basin_protocol::roster::Amendment;
use basin_protocol::statement::decode;
use basin_reading::Roster;

use crate::authority::witness_client::Courier;

const PATIENCE: Duration = Duration::from_secs(5);

pub async fn rosters(courier: &mut Courier, dir: &Path) -> Result<()> {
    if is_newest_by_local_witnesses(&courier.register.newest(), dir) {
        return Ok(());
    }
    courier.deadline = Instant::now() + PATIENCE;
    let reach = courier.reach;
    courier.standing().await.map(drop).with_context(|| {
        format!("the witnesses of {reach} do not confirm that every calibration is known here")
    })
}

/// A basin that runs from this directory has its witnesses' rosters in it, whether or not it is up.
fn is_newest_by_local_witnesses(roster: &Roster, dir: &Path) -> bool {
    let Some(basin) = Layout::open(dir).ok().filter(|it| !it.hosts().exists()) else {
        return false;
    };
    roster.witnesses.iter().map(|it| basin.identity(&it.name)).all(|identity| {
        let saved = keys::load_rosters(&keys::pin_path(&identity, roster.reach));
        let is_known = |it: Amendment| it.generation <= roster.generation;
        identity.exists()
            && saved.is_ok_and(|all| all.iter().all(|it| decode(it).is_ok_and(is_known)))
    })
}
