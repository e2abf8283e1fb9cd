//! A station's work that can wait a moment: its keys, its wipes and its scores (K).

use super::Station;
use crate::keys::{Holder, Step};
use crate::machine::{Action, Severity};
use crate::pages::Scorer;
use crate::view::{Effect, View};
use crate::wire::{Message, ToWitness};

impl Station {
    /// Whether it has scores to work out or to post, once the open epoch has its outcome (K7).
    pub fn has_scores_due(&self, view: View) -> bool {
        self.scorer.has_work(view.epoch(), &view.known.log)
    }

    pub fn holder_mut(&mut self) -> &mut Holder {
        &mut self.holder
    }

    pub fn scorer(&mut self) -> &mut Scorer {
        &mut self.scorer
    }

    /// K6: when to go on wiping, while there is more.
    pub fn wipe_at_ms(&self, delta_ms: u64) -> Option<u64> {
        self.wipes.wake_at_ms(delta_ms)
    }

    /// It has no epochs to give way to, and gets no readings until it is gone.
    pub fn release(&mut self) -> Vec<Action> {
        self.is_released = true;
        let notice =
            Action::Notice(Severity::Info, "has left the reach, and holds no share".into());
        self.erase_shares().into_iter().chain([notice, Action::DestroyIdentity]).collect()
    }

    pub fn erase_shares(&mut self) -> Vec<Action> {
        self.wipes.all().chain(self.holder.erase_all()).collect()
    }

    pub fn upkeep(&mut self, view: View) -> Vec<Effect> {
        let (now_ms, rosters, log) = (view.now.unix_ms, &view.known.rosters, &view.known.log);
        let others = self.holder.erase(log).into_iter().filter_map(|it| self.wipes.defer(it));
        let mut effects: Vec<_> = others.map(Effect::Act).collect();
        effects.extend(self.old_decides.forget(view).map(Effect::Act));
        let wipes = self.wipes.due(now_ms, rosters.newest().delta_ms());
        effects.extend(wipes.into_iter().map(Effect::Act));
        if !self.is_released && self.holder.is_released(now_ms, rosters, log) {
            effects.extend(self.leave(view));
        }

        if self.is_released
            || self.leaving.is_some()
            || !view.known.recovery.greeting.has_heard_witnesses(rosters.in_force(now_ms))
        {
            return effects;
        }
        // T1: keys and pleas are dated, and a confirmation waits for a date.
        if log.state().founding.is_some() && !view.has_come(view.epoch()) {
            return effects;
        }
        for step in self.holder.step(now_ms, rosters, log, &mut self.entropy) {
            effects.push(match step {
                Step::Act(action) => match self.wipes.defer(action) {
                    Some(action) => Effect::Act(action),
                    None => continue,
                },
                Step::Post(post) => Effect::Post(Box::new(post)),
                Step::Answer(witness, it) => Effect::Send(vec![witness], Message::Receipts(it)),
                Step::Acknowledge(it) => {
                    let witnesses =
                        rosters.get(log.generation()).unwrap_or(rosters.newest()).witness_keys();
                    Effect::to_witnesses(witnesses, ToWitness::Acknowledgement(it))
                }
            });
        }
        if self.wipes.is_done() {
            let wiped = self.holder.attest_wipes(rosters, log);
            effects.extend(wiped.map(|post| Effect::Post(Box::new(post))));
        }
        // Scores take the processor and the radio, so they wait until the open epoch is signed.
        if view.ledger.outcome(view.epoch()).is_some() {
            let review = self.scorer.ask(view.epoch(), rosters, log, self.identity.key());
            effects.extend(review.map(Effect::Act));
            let scores = self.scorer.post(rosters, &self.identity);
            effects.extend(scores.map(|post| Effect::Post(Box::new(post))));
        }
        effects
    }
}
