//! The pages that say whose reports may prove a bound.
//!
//! A voucher has no end date, so an old one still names stations that have left. Whoever has 15 of their
//! keys could make up reports that give any bound. An epoch's page lists the stations of its own time.

use std::collections::BTreeMap;
use std::sync::Arc;

use basin_api::wire::PageJson;
use basin_reading::Epoch;

/// Not yet verified, since few are needed.
#[derive(Default)]
pub struct Pages {
    by_last_epoch: BTreeMap<Epoch, Arc<PageJson>>,
}

impl Pages {
    pub fn add(&mut self, json: &PageJson) {
        self.by_last_epoch.insert(json.page.last_epoch, json.clone().into());
    }

    /// An export may have years of pages, and no reports.
    pub fn add_among_the_newest(&mut self, json: &PageJson) {
        const MOST: usize = 2000;
        self.add(json);
        if self.by_last_epoch.len() > MOST {
            self.by_last_epoch.pop_first();
        }
    }

    pub fn of(&self, epoch: Epoch) -> Option<Arc<PageJson>> {
        let (_, json) = self.by_last_epoch.range(epoch..).next()?;
        (json.page.first_epoch <= epoch).then(|| json.clone())
    }
}
