//! Ending the warnings that other relays have written of their own.
//!
//! No relay can derive those names. So in a flood each asks its peers which warning stands there, and
//! names that in an all clear, in case the peer is gone by then. A peer is not trusted: all that its
//! word can cause is one more all clear, after this relay has itself seen the flood end.
//!
//! A relay that lacks an epoch repeats its warning, since a peer may have ended that in a lull. It need not
//! while every peer says that the same warning stands there.

use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use super::given::{Given, Moment};
use super::message::{Heading, Settings};

/// A relay's standing warning, as it tells its peers.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    heading: Heading,
    settings: String,
}

/// What a peer has said.
#[derive(Clone, Default)]
pub struct Heard {
    /// The last warning that it has named.
    pub warning: Option<Standing>,
    /// It did so when it was last asked.
    pub still_stands: bool,
}

impl Standing {
    /// Of the reading behind it. `None` if no relay would give such a name.
    fn epoch(&self) -> Option<Epoch> {
        let (epoch, hash) = self.heading.name.split_once('-')?;
        hex::decode_to_slice(hash, &mut [0; 8]).ok()?;
        epoch.parse().ok().filter(|it: &Epoch| it.to_string() == epoch)
    }
}

impl Given {
    pub fn standing_warning(&self) -> Option<Standing> {
        let warning = self.alerts.back().filter(|it| it.is_warning())?;
        Some(Standing { heading: warning.heading().clone(), settings: warning.settings.clone() })
    }

    pub fn is_upheld_by(&self, peers: &[Heard]) -> bool {
        let own = self.standing_warning();
        !peers.is_empty() && peers.iter().all(|it| it.still_stands && it.warning == own)
    }

    pub fn end_peers_warnings(&mut self, settings: &Settings, peers: &[Heard], at: Moment) {
        let Some(all_clear) = self.alerts.back().filter(|it| !it.is_warning()) else { return };
        let is_owed = |it: &&Standing| {
            it.settings == settings.digest()
                && (&it.heading.sender, it.heading.status)
                    == (&settings.issuer.sender, settings.issuer.status)
                && it.epoch().is_some_and(|epoch| epoch < all_clear.reading.epoch)
                && it.heading.expires_ms > Some(at.now_ms)
                && !self.alerts.iter().any(|by| by.references.contains(&it.heading))
        };
        let theirs = peers.iter().flat_map(|it| &it.warning);
        let owed = Vec::from_iter(theirs.filter(is_owed).map(|it| it.heading.clone()));
        if !owed.is_empty() {
            self.give(settings.write(at.now_ms, all_clear.reading, [None; 2], owed), at);
        }
    }
}
