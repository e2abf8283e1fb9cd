//! What this program must know to be so, before it tells a node of an earlier wire format that it is ready.
//!
//! The earlier program asks by running `basin check`, and the order waits for its answer (O11).

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::parent_id;
use std::path::Path;

use anyhow::{Result, ensure};
use basin_api::client::Client;
use basin_cluster::Role;
use basin_node::keys::{add_kept_rosters, pin_path};
use basin_node::{Charters, WitnessConfig};
use basin_reading::ReachId;

use super::{Programs, REQUEST_TIMEOUT};
use crate::daemons::refuse_root;
use crate::shared::source::Listed;
use crate::shared::system::block_on;

/// Its witnesses wait for the order in a closed reach too, which can be given none.
const AWAITS_CLOSED_REACHES: u8 = 12;

pub fn check(role: Role, config: &Path) -> Result<()> {
    let role_name = role.to_string();
    if is_asked_by_the_node(&role_name, config) {
        refuse_root(&role_name, config)?;
    }
    if role == Role::Witness
        && Programs::of(config).earlier_version() == Some(AWAITS_CLOSED_REACHES)
    {
        let closed = closed_reaches(&WitnessConfig::load(config)?)?;
        ensure!(
            closed.is_empty(),
            "{} is closed, and would keep this witness on wire format {AWAITS_CLOSED_REACHES}. Move \
             its charter aside and restart the witness: see docs/runbooks/change-the-wire-format.md",
            Vec::from_iter(closed.iter().map(ReachId::to_string)).join(", ")
        );
    }
    Ok(())
}

/// This program will then run as the user who asks. An operator may check another user's files.
fn is_asked_by_the_node(role: &str, config: &Path) -> bool {
    let end = [b"\0", role.as_bytes(), b"\0", config.as_os_str().as_bytes(), b"\0"].concat();
    fs::read(format!("/proc/{}/cmdline", parent_id())).is_ok_and(|it| it.ends_with(&end))
}

/// By its files, and by what it serves: a witness keeps a reach whose charter has gone until it restarts.
fn closed_reaches(config: &WitnessConfig) -> Result<Vec<ReachId>> {
    let mut closed = Vec::new();
    for mut rosters in Charters::default().open_new(&config.charters, |_, rosters| Ok(rosters)) {
        let reach = rosters.charter().reach;
        add_kept_rosters(&mut rosters, &pin_path(&config.identity, reach))?;
        let last = rosters.newest();
        if !last.is_open() && last.witnesses.iter().any(|it| it.name == config.name) {
            closed.push(reach);
        }
    }
    let served: Vec<Listed> = block_on(async {
        // A witness that does not run will go by its files.
        let client = Client::new(REQUEST_TIMEOUT);
        Ok(client.get_json(&config.http, "/v1/reaches").await.unwrap_or_default())
    })?;
    closed.extend(served.iter().filter(|it| it.closed_from.is_some()).map(|it| it.reach.reach));
    closed.sort_unstable();
    closed.dedup();
    Ok(closed)
}
