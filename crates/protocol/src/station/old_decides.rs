//! The levels that a station decided up to data format 6, for epochs that may still be open.
//!
//! If the witnesses have lost such a level's decides, only the stations that made them can sign it.

use std::collections::BTreeMap;

use basin_reading::Epoch;

use crate::consensus::{Settled, Span};
use crate::machine::{Action, Label, Saved};
use crate::offence::Offence;
use crate::statement::load;
use crate::verdict::{Decide, Permit, Verdict};
use crate::view::View;

const LABEL: &str = "decides";

pub struct OldDecides(BTreeMap<Epoch, i32>);

impl OldDecides {
    pub fn load(saved: &Saved) -> Self {
        Self(load(saved, LABEL).next().unwrap_or_default())
    }

    /// The permit that these precommits make with its own decide, unless it holds that already.
    pub fn permit(&self, view: View, bare: Settled<Verdict>) -> Result<Option<Permit>, Offence> {
        let epoch = bare.span.first;
        let is_held = view.known.history.is_precommitted(Span::one(epoch));
        let Some(&level_mm) = self.0.get(&epoch).filter(|_| !is_held) else { return Ok(None) };
        Permit::of_own(Decide { epoch, level_mm }, bare, &view.known.rosters)
    }

    /// Erases them once each has an outcome or a page.
    pub fn forget(&mut self, View { ledger, .. }: View) -> Option<Action> {
        let had_any = !self.0.is_empty();
        self.0.retain(|epoch, _| ledger.outcome(*epoch).is_none() && ledger.page(*epoch).is_none());
        (had_any && self.0.is_empty()).then(|| Action::Erase(Label(LABEL.into())))
    }
}
