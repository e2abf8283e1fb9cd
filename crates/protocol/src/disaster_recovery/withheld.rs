//! A lying survivor can show a genuine record, and withhold an entry that it names. No witness adds to
//! a log of which it lacks an entry, so a recovery names none that may be gone for good (O12).

use std::collections::BTreeMap;

use basin_reading::{Page, SignedPage};

use super::Evidence;
use super::evidence::quorum_of;
use crate::log::{Deed, Entry, Log, SharingRef, State};
use crate::machine::Ledger;
use crate::roster::{EntryId, Rosters};

/// One record's pages, and the page before those, which was signed first.
const MOST_PAGES_BACK: usize = 2 + u8::MAX as usize;

/// The newest signed page that a witness holds, of those that its log has settled.
pub(super) fn last_signed_page(log: &Log, ledger: &dyn Ledger) -> Option<SignedPage> {
    let newest = ledger.newest(0..=log.state().page?.1)?;
    let probes = (0..=newest).rev().step_by(Page::EPOCHS as usize);
    probes.take(MOST_PAGES_BACK).find_map(|epoch| ledger.page(epoch))
}

impl Evidence {
    /// A page's record has its entry, so a station that shows the record keeps a page that may be signed.
    pub(super) fn shown_entries(&self) -> impl Iterator<Item = &Entry> {
        let of_heads = self.heads.iter().map(|it| &it.value.entry);
        let pages = of_heads.filter(|it| matches!(it.deed, Deed::Page(..) | Deed::Pages(..)));
        BTreeMap::from_iter(self.entries.iter().chain(pages).map(|it| (it.id(), it))).into_values()
    }

    /// Takes out of the state whatever the evidence has no entry for. The pages then go on from the last
    /// signed one, for which it returns a new entry.
    pub(super) fn drop_withheld(&self, state: &mut State, rosters: &Rosters) -> Option<Entry> {
        let shown = Vec::from_iter(self.shown_entries().map(Entry::id));
        let is_withheld = |id: &EntryId| !shown.contains(id);
        state.erasure.take_if(|id| is_withheld(id));
        // Evidence has room for few results. An honest holder of a share has its result too.
        let has_an_honest_holder = |it: &SharingRef| {
            self.holders_of(it, rosters).len() >= quorum_of(it, rosters).one_honest()
        };
        state.sharings.retain(|it| !is_withheld(&it.id) || has_an_honest_holder(it));

        let (EntryId { slot, .. }, _) = state.page.take_if(|(id, _)| is_withheld(id))?;
        let key = state.founding?.group_key()?;
        let signed = self.pages.iter().filter(|it| it.verify(&key).is_ok());
        let page = &signed.max_by_key(|it| it.page.last_epoch)?.page;
        let entry = Entry {
            slot,
            generation: rosters.newest().generation,
            time_ms: rosters.schedule().deadline_ms(page.last_epoch),
            deed: Deed::Page(Box::new(page.clone()), Vec::new()),
        };
        state.page = Some((entry.id(), page.last_epoch));
        Some(entry)
    }
}
