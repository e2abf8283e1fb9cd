//! Keeping the newest signed scorecard.
//!
//! Nobody asks for one that it has missed: the next is due within minutes, and until then full
//! weights are as safe as any.

use basin_reading::{Scorecard, SignedScorecard};

use super::Follower;
use crate::Action;
use crate::context::Cx;
use crate::machine::{Label, Severity};
use crate::motion::{Slot, Topic};
use crate::offence::Offence;

impl Follower {
    pub(super) const SCORECARD_LABEL: &str = "scorecard";

    pub fn scorecard(&self) -> Option<&Scorecard> {
        self.scorecard.as_ref().map(|signed| &signed.scorecard)
    }

    /// The scorecard that leaves nothing to sign in this slot.
    pub(super) fn scorecard_for(&self, slot: Slot) -> Option<&SignedScorecard> {
        let answers = |it: &Scorecard| slot.epoch < it.epoch.saturating_add(Scorecard::EPOCHS);
        self.scorecard.as_ref().filter(|signed| answers(&signed.scorecard))
    }

    pub fn take_scorecard(&mut self, cx: &mut Cx, signed: SignedScorecard) -> Result<(), Offence> {
        let flagged_before = self.scorecard().map(list_faults).unwrap_or_default();
        if !self.adopt_scorecard(cx, &signed)? {
            return Ok(());
        }
        cx.put(Label(Self::SCORECARD_LABEL.into()), &signed);
        cx.count("basin_scorecards_total");
        self.settled.push(Slot { epoch: cx.epoch(), topic: Topic::Scorecard });
        let flagged = list_faults(&signed.scorecard);
        if flagged != flagged_before {
            let flagged = if flagged.is_empty() { "none" } else { &flagged };
            cx.notice(Severity::Info, format!("stations to swap: {flagged}"));
        }
        Ok(())
    }

    /// Returns whether the scorecard is newer than the one held.
    pub(super) fn adopt_scorecard(
        &mut self,
        cx: &mut Cx,
        signed: &SignedScorecard,
    ) -> Result<bool, Offence> {
        let epoch = signed.scorecard.epoch;
        let news = epoch <= cx.epoch() && self.scorecard().is_none_or(|held| held.epoch < epoch);
        let Some(key) = self.lineage.key().filter(|_| news) else { return Ok(false) };
        signed.verify(&key).map_err(|_| Offence::Forged)?;
        cx.act(Action::Scorecard(Box::new(signed.clone())));
        self.scorecard = Some(signed.clone());
        Ok(true)
    }
}

fn list_faults(scorecard: &Scorecard) -> String {
    let faults = scorecard.flagged().map(|it| format!("{} ({})", it.name, it.score.verdict()));
    faults.collect::<Vec<_>>().join(", ")
}
