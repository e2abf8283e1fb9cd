//! The pages that say whose reports may prove a bound.
//!
//! A voucher has no end date, so an old one still names stations that have left. Whoever has 15 of their
//! keys could make up reports that give any bound. An epoch's page lists the stations of its own time.

use std::collections::BTreeMap;
use std::sync::Arc;

use basin_api::wire::PageJson;
use basin_reading::{Epoch, GroupKey, NodeKey, ReachId};
use basin_relay::audit::genuine_page;

/// The stations that a genuine page lists.
#[derive(PartialEq)]
pub struct Seats {
    pub reach: ReachId,
    pub stations: Vec<NodeKey>,
}

#[derive(Clone)]
pub enum Listing {
    Checked(Arc<Seats>),
    Unchecked(Arc<PageJson>),
}

impl Listing {
    /// `None` if the page is forged.
    pub fn seats(&self, key: &GroupKey) -> Option<Arc<Seats>> {
        match self {
            Self::Checked(seats) => Some(Arc::clone(seats)),
            Self::Unchecked(json) => genuine_page(json, key).map(|page| {
                let stations = page.scorecard.stations.iter().map(|it| it.key).collect();
                Seats { reach: page.reach, stations }.into()
            }),
        }
    }
}

#[derive(Default)]
pub struct Pages {
    /// Each with its first epoch.
    by_last_epoch: BTreeMap<Epoch, (Epoch, Listing)>,
}

impl Pages {
    /// Keeps only the stations, and those once for a run of pages that list the same. So years take no room.
    pub fn add_if_genuine(&mut self, json: Box<PageJson>, key: &GroupKey) {
        let (mut first, last) = (json.page.first_epoch, json.page.last_epoch);
        // A page that comes twice must not hide the run that it is in.
        if self.of(last).is_some() {
            return;
        }
        let Some(seats) = Listing::Unchecked(json.into()).seats(key) else { return };
        if let Some(before) = first.checked_sub(1)
            && let Some((earlier, Listing::Checked(same))) = self.by_last_epoch.get(&before)
            && *same == seats
        {
            first = *earlier;
            self.by_last_epoch.remove(&before);
        }
        self.by_last_epoch.insert(last, (first, Listing::Checked(seats)));
    }

    /// An export may have years of pages, and no reports. They are not yet verified, since few are needed.
    pub fn add_among_the_newest(&mut self, json: &PageJson) {
        const MOST: usize = 2000;
        let listing = Listing::Unchecked(json.clone().into());
        self.by_last_epoch.insert(json.page.last_epoch, (json.page.first_epoch, listing));
        if self.by_last_epoch.len() > MOST {
            self.by_last_epoch.pop_first();
        }
    }

    pub fn of(&self, epoch: Epoch) -> Option<Listing> {
        let (_, (first, listing)) = self.by_last_epoch.range(epoch..).next()?;
        (*first <= epoch).then(|| listing.clone())
    }
}
