//! Asks one station for a share that no signature needs, to see whether it can sign (S7).
//!
//! Strikes cannot show that: a station that has one is seldom called again, whether it is broken or its
//! radio once stalled.

use basin_reading::{Epoch, NodeKey};

use super::running::Running;
use super::{Coordinated, Coordinator, Reply, Topic};
use crate::seats::Seat;

/// A witness's one spot check.
#[derive(Default)]
pub enum SpotChecking {
    #[default]
    Idle,
    /// Since this epoch, for the next reading that the witness coordinates.
    Planned(NodeKey, Epoch),
    Begun(Box<SpotCheck>),
    /// With whether the station gave a good share.
    Ended(NodeKey, bool),
}

pub struct SpotCheck {
    pub(super) station: NodeKey,
    pub(super) topic: Topic,
    /// The sharing's slot, the station's seat and its attempt. `None` if it has offered no sound nonce.
    pub(super) called: Option<(u64, Seat, Running)>,
}

impl SpotChecking {
    /// Every witness is on duty within so many epochs. An older plan may be for a station that has died.
    const PLAN_EPOCHS: u64 = 7;

    pub fn plan(&mut self, epoch: Epoch, next: impl FnOnce() -> Option<NodeKey>) {
        match self {
            Self::Planned(_, since) if since.abs_diff(epoch) < Self::PLAN_EPOCHS => {}
            Self::Idle | Self::Planned(..) => {
                *self = next().map_or(Self::Idle, |it| Self::Planned(it, epoch));
            }
            Self::Begun(_) | Self::Ended(..) => {}
        }
    }

    /// Returns the call, if the check begins now and needs one.
    pub fn begin(&mut self, coordinator: &mut Coordinator) -> Option<Coordinated> {
        let (Self::Planned(station, _), Topic::Reading(_)) = (&*self, coordinator.subject().topic)
        else {
            return None;
        };
        let (check, call) = coordinator.spot_check(*station)?;
        *self = Self::Begun(check.into());
        call
    }

    pub fn on_reply(&mut self, from: NodeKey, reply: &Reply) {
        let Self::Begun(check) = self else { return };
        match (&mut check.called, reply.share) {
            _ if (from, reply.topic) != (check.station, check.topic) => {}
            // Its offer was only late.
            (None, _) => *self = Self::Idle,
            (Some((sharing, seat, attempt)), Some((number, share)))
                if (reply.sharing, number) == (*sharing, attempt.number) =>
            {
                attempt.add(*seat, share);
                *self = Self::Ended(from, attempt.examine().is_empty());
            }
            (Some(_), _) => {}
        }
    }

    /// A station that holds the signature gives no share, so the check shows nothing.
    pub fn on_signature_from(&mut self, station: NodeKey, epoch: Epoch) {
        if matches!(self, Self::Begun(it) if (it.station, it.topic) == (station, Topic::Reading(epoch)))
        {
            *self = Self::Idle;
        }
    }

    /// The station, and whether it gave a good share while that reading's epoch was open.
    pub fn take_result(&mut self, open: Epoch) -> Option<(NodeKey, bool)> {
        let result = match self {
            Self::Ended(station, has_signed) => (*station, *has_signed),
            Self::Begun(check) if check.topic != Topic::Reading(open) => (check.station, false),
            Self::Idle | Self::Planned(..) | Self::Begun(_) => return None,
        };
        *self = Self::Idle;
        Some(result)
    }
}
