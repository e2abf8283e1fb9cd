//! Which stations are sent the whole permit of an epoch that is past its deadline (S1).
//!
//! A whole permit is ten times as long as its precommits. If every witness sent it with every call, one
//! late epoch would fill a link that the reach's healthy epochs leave nearly empty, and so stay unsigned.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Reading};

use crate::view::View;

#[derive(Default)]
struct Told {
    /// The level whose proposal the station has shown that it holds, since it was last invited.
    holds_mm: Option<i32>,
    /// The epoch that was open when it was last sent the whole permit.
    whole_in: Option<Epoch>,
}

#[derive(Default)]
pub struct PastPermits(BTreeMap<(Epoch, NodeKey), Told>);

impl PastPermits {
    /// The station has echoed this level, or has answered a call for it.
    pub fn on_held(&mut self, view: View, station: NodeKey, (epoch, level_mm): (Epoch, i32)) {
        if may_be_called_for(view, epoch) {
            self.0.entry((epoch, station)).or_default().holds_mm = Some(level_mm);
        }
    }

    /// Whether this call must carry the whole permit. Only the witnesses that are on duty now send it, once
    /// a period each, and one of them is honest and up (A8). The station also asks for it by itself (H1).
    pub fn needs_whole(
        &mut self,
        view: View,
        station: NodeKey,
        Reading { epoch, level_mm, .. }: Reading,
        is_an_invitation: bool,
    ) -> bool {
        let told = self.0.entry((epoch, station)).or_default();
        let holds_it = told.holds_mm == Some(level_mm);
        // One that leaves an invitation unanswered may have restarted.
        told.holds_mm.take_if(|_| is_an_invitation);
        !holds_it
            && view.is_on_duty(view.epoch())
            && told.whole_in.replace(view.epoch()) != Some(view.epoch())
    }

    pub fn forget(&mut self, view: View) {
        self.0.retain(|(epoch, _), _| may_be_called_for(view, *epoch));
    }
}

fn may_be_called_for(view: View, epoch: Epoch) -> bool {
    epoch == view.epoch() || view.known.history.permit(epoch).is_some()
}
