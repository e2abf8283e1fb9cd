//! A settled page that denies a reading is never signed, and stops all later pages (K7). A recovery
//! takes such a page back (O12).
//!
//! Any other settled page stands, though no survivor has its signature: a lost witness may have had it
//! signed, and a second page in its place would break the chain for whoever holds the first.

use basin_reading::{Epoch, Outcome, Reading, Signature, SignedPage, SignedReading};
use serde::{Deserialize, Serialize};

use crate::log::{Deed, Entry, Log, State};
use crate::machine::Ledger;
use crate::pages;
use crate::roster::Rosters;

/// A reading that an unsigned page leaves out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refutation {
    reading: (Epoch, i32, Signature),
    /// The last signed page. `None` if there is none.
    last_signed: Option<SignedPage>,
}

impl Refutation {
    pub(super) fn find(log: &Log, ledger: &dyn Ledger) -> Option<Self> {
        let (page, unsigned) = (log.page()?, pages::unsigned(log, ledger)?);
        let last_signed = ledger.page(unsigned.start().checked_sub(1)?);
        let mut left_out = unsigned.filter(|epoch| !page.has_reading(*epoch));
        let reading = left_out.find_map(|epoch| match ledger.outcome(epoch)? {
            Outcome::Signed { level_mm, signature } => Some((epoch, level_mm, signature)),
            Outcome::Missed => None,
        })?;
        Some(Self { reading, last_signed })
    }

    /// Puts the state's pages back to the last signed one, if this is genuine. `entry` is the one that the
    /// state names for them, and is changed to match. Returns whether it has.
    pub(super) fn apply(&self, state: &mut State, entry: &mut Entry, rosters: &Rosters) -> bool {
        let (Deed::Page(page, _) | Deed::Pages(page, ..)) = &entry.deed else { return false };
        let Some((founding, key)) = state.founding.and_then(|it| Some((it, it.group_key()?)))
        else {
            return false;
        };
        let (epoch, level_mm, signature) = self.reading;
        let reading = Reading::new(page.reach, rosters.schedule(), epoch, level_mm);
        let is_genuine = SignedReading { reading, signature }.verify(&key).is_ok()
            && self.last_signed.iter().all(|it| it.verify(&key).is_ok());
        let last = self.last_signed.as_ref().map(|it| &it.page);
        let first = last.map_or(founding.first_epoch, |it| it.last_epoch.saturating_add(1));
        let is_left_out = state.is_paged(epoch) && !page.has_reading(epoch);
        if !(is_genuine && is_left_out && (page.first_epoch..=epoch).contains(&first)) {
            return false;
        }
        state.page = last.map(|page| {
            entry.deed = Deed::Page(Box::new(page.clone()), Vec::new());
            (entry.id(), page.last_epoch)
        });
        true
    }
}
