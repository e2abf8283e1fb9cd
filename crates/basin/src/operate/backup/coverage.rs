//! Whether a backup holds the whole of a reach's history, by the rules of `basin audit`.
//!
//! The first page says that it is the first, each page names the one before, and each signs a hash of its
//! readings. A backup gives all its pages first, and then its readings in order.

use std::collections::VecDeque;

use basin_reading::{Epoch, Page, Reading, Scorecard};

/// A running witness may be backed up while its next page is being signed, so one page may be late.
const MOST_UNPAGED_EPOCHS: u64 = 2 * Page::EPOCHS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lack {
    #[error("it has no signed page, so nothing shows where the history begins")]
    AnyPage,
    #[error("it lacks the history before epoch {0}")]
    Start(Epoch),
    #[error("it lacks the page that begins at epoch {0}")]
    Page(Epoch),
    #[error("it lacks readings among epochs {0} to {1}")]
    Readings(Epoch, Epoch),
    #[error("it ends long before epoch {0}, which another witness has")]
    End(Epoch),
}

#[derive(Default)]
pub struct Coverage {
    /// The pages whose readings are still to come.
    unclosed: VecDeque<Page>,
    /// Those of the first of them, so far.
    readings: Vec<Reading>,
    /// The epoch after the newest page, and that page's digest.
    paged: Option<(Epoch, [u8; 32])>,
    /// The newest epoch that has a reading, or is known to have come.
    newest_epoch: Epoch,
    is_from_the_start: bool,
    first_lack: Option<Lack>,
}

impl Coverage {
    pub fn add_page(&mut self, page: &Page) {
        let lack = match self.paged {
            None if page.previous != [0; 32] => Some(Lack::Start(page.first_epoch)),
            Some(before) if before != (page.first_epoch, page.previous) => {
                Some(Lack::Page(before.0))
            }
            _ => None,
        };
        self.first_lack = self.first_lack.or(lack);
        self.paged = Some((page.last_epoch.saturating_add(1), page.digest()));
        self.unclosed.push_back(Page { scorecard: Scorecard::default(), ..page.clone() });
    }

    pub fn add_reading(&mut self, reading: Reading) {
        self.close_pages_before(reading.epoch);
        self.newest_epoch = self.newest_epoch.max(reading.epoch);
        if self.unclosed.front().is_some_and(|it| it.epochs().contains(&reading.epoch)) {
            self.readings.push(reading);
        }
    }

    /// The log's newest record lies beside the identity, and so shows a data directory that is old.
    pub fn expect_pages_before(&mut self, first_unpaged: Option<Epoch>) {
        self.newest_epoch = self.newest_epoch.max(first_unpaged.unwrap_or(0));
    }

    /// Whether a working reach would have had further pages by this epoch.
    pub fn ends_long_before(&self, epoch: Epoch) -> bool {
        let end = self.paged.map_or(self.newest_epoch, |it| it.0);
        epoch.saturating_sub(end) >= MOST_UNPAGED_EPOCHS
    }

    /// Another witness has a page with this epoch.
    pub fn compare_with(&mut self, paged_elsewhere: Epoch) {
        if self.ends_long_before(paged_elsewhere.saturating_add(1)) {
            self.first_lack.get_or_insert(Lack::End(paged_elsewhere));
        }
    }

    /// The witness has seen that it holds every outcome of a reach that has no page yet.
    pub fn trust_its_start(&mut self) {
        self.is_from_the_start = true;
    }

    fn close_pages_before(&mut self, epoch: Epoch) {
        let ended = self.unclosed.iter().take_while(|it| it.last_epoch < epoch).count();
        for page in self.unclosed.drain(..ended) {
            if !page.closes(self.readings.drain(..)) {
                self.first_lack.get_or_insert(Lack::Readings(page.first_epoch, page.last_epoch));
            }
        }
    }

    /// What the backup lacks, once all its records have been added.
    pub fn lack(mut self) -> Option<Lack> {
        self.close_pages_before(Epoch::MAX);
        self.first_lack.or(match self.paged {
            None => (!self.is_from_the_start).then_some(Lack::AnyPage),
            Some((end, _)) => self.ends_long_before(self.newest_epoch).then_some(Lack::Page(end)),
        })
    }
}
