//! How a [`State`] is encoded.
//!
//! Records that were settled before there were orders must keep their digests. So a state without
//! orders is encoded as it was then, and the tag of its last field says whether orders follow.

use basin_reading::Epoch;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::State;
use crate::orders::Progress;
use crate::roster::EntryId;

/// The first two variants are encoded as an `Option` of the page is.
#[derive(Serialize, Deserialize)]
enum Tail {
    Empty,
    Page((EntryId, Epoch)),
    Orders(Option<(EntryId, Epoch)>, Progress),
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let tail = match self.page {
            page if self.orders != Progress::default() => Tail::Orders(page, self.orders),
            page => page.map_or(Tail::Empty, Tail::Page),
        };
        let keys = (self.founding, &self.sharings, self.plan, self.planned_ms, self.failures);
        (keys, &self.barred, &self.plea_waits, self.erasure, tail).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let ((founding, sharings, plan, planned_ms, failures), barred, plea_waits, erasure, tail) =
            Deserialize::deserialize(deserializer)?;
        let (page, orders) = match tail {
            Tail::Empty => (None, Progress::default()),
            Tail::Page(page) => (Some(page), Progress::default()),
            Tail::Orders(page, orders) => (page, orders),
        };
        Ok(Self {
            founding,
            sharings,
            plan,
            planned_ms,
            failures,
            barred,
            plea_waits,
            erasure,
            page,
            orders,
        })
    }
}
