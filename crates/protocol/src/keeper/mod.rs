//! The life of a station's key shares: making, resharing and erasing them.

use basin_reading::{Member, NodeKey};
use basin_threshold::Share;
use serde::{Deserialize, Serialize};

use crate::context::Cx;
use crate::generation::{Generation, Lineage};
use crate::motion::Motion;
use crate::offence::Offence;
use crate::{Setup, Status};

/// What a generation agrees on besides its roster and its sharing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charge {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {}

/// What the rest of the station knows.
pub struct Standing<'a> {
    /// A signed successor shows up here.
    pub lineage: &'a Lineage,
    /// Peers have brought the station up to date since it started.
    pub welcomed: bool,
    /// A successor has been decided, here or elsewhere, and is neither signed nor proved missed.
    pub unsettled: bool,
    /// A successor may be decided in the open epoch.
    pub may_decide: bool,
}

pub struct Keeper {}

impl Keeper {
    pub fn new(_setup: &Setup) -> Self {
        Self {}
    }

    /// This station's share of a generation, which for the first may not be signed yet.
    pub fn share(&self, _generation: &Generation) -> Option<&Share> {
        None
    }

    /// Peers to talk to besides the roster.
    pub fn guests(&self) -> &[Member] {
        &[]
    }

    pub fn wake_at_ms(&self) -> u64 {
        u64::MAX
    }

    pub fn receive(
        &mut self,
        _cx: &mut Cx,
        _standing: &Standing,
        _from: NodeKey,
        message: Message,
    ) -> Result<(), Offence> {
        match message {}
    }

    pub fn take_order(
        &mut self,
        _cx: &mut Cx,
        _standing: &Standing,
        _order: &[u8],
    ) -> Result<(), String> {
        Err("this version takes no orders".into())
    }

    /// Called after every event. Returns a successor to decide in the open epoch, which is ignored
    /// unless `standing.may_decide`.
    pub fn advance(&mut self, _cx: &mut Cx, _standing: &Standing) -> Option<Motion> {
        None
    }

    pub fn report(&self, _lineage: &Lineage, _status: &mut Status) {}
}
