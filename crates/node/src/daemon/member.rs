//! Whether a node may take part in a reach under its identity.

use anyhow::{Result, ensure};
use basin_protocol::roster::Rosters;
use basin_reading::NodeKey;

use crate::{Home, keys};

/// Refuses another member's identity, for two processes with one identity can stop a reach. It also
/// refuses a newcomer that could not save the roster which seats it, and so would stop just then.
pub(super) fn check(home: Home, own: &NodeKey, rosters: &Rosters) -> Result<()> {
    let (Home { name, identity, .. }, mut rosters) = (home, rosters.clone());
    let pin_path = keys::pin_path(identity, rosters.charter().reach);
    keys::add_kept_rosters(&mut rosters, &pin_path)?;
    let Some((_, listed)) = rosters.last_listing(own) else {
        return home.check_is_writable();
    };
    ensure!(
        listed.name == name,
        "{} is the identity of {}, not of {name}",
        identity.display(),
        listed.name
    );
    Ok(())
}
