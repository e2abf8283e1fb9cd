//! How a [`State`] is encoded.
//!
//! Records that earlier releases settled must keep their digests. So a state without the later
//! fields is encoded as it was then, and the tag of its last field says which of those follow.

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
    Keys(Option<(EntryId, Epoch)>, Progress, Option<u64>),
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let tail = match self.page {
            page if self.rebuildable_from.is_some() => {
                Tail::Keys(page, self.orders, self.rebuildable_from)
            }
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
        let (page, orders, rebuildable_from) = match tail {
            Tail::Empty => (None, Progress::default(), None),
            Tail::Page(page) => (Some(page), Progress::default(), None),
            Tail::Orders(page, orders) => (page, orders, None),
            Tail::Keys(page, orders, rebuildable_from) => (page, orders, rebuildable_from),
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
            rebuildable_from,
        })
    }
}
