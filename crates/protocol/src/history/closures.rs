//! The proofs that epochs are closed as undecided (C3).
//!
//! Such an epoch has no outcome, so the archive shows a gap, and the node goes on asking for it. The proof
//! tells a witness that later levels need not wait (C6), and a client that
//! it need not wait either. It is kept until the epoch has an outcome or a signed page.

use std::collections::BTreeMap;
use std::iter::successors;
use std::ops::RangeInclusive;

use basin_reading::Epoch;

use crate::consensus::{Settled, Span};
use crate::machine::{Action, Label, Ledger, Publication, Saved};
use crate::statement::{encode, load, put};
use crate::verdict::Verdict;

pub const UNDECIDED_PREFIX: &str = "undecided-";

pub struct Closures(BTreeMap<Span, Settled<Verdict>>);

impl Closures {
    pub(super) fn load(saved: &Saved) -> Self {
        Self(load(saved, UNDECIDED_PREFIX).map(|it: Settled<_>| (it.span, it)).collect())
    }

    pub fn overlapping(&self, epochs: Span) -> impl Iterator<Item = &Settled<Verdict>> {
        let earliest = Span::one(epochs.first.saturating_sub(Span::MAX_SLOTS));
        let from_then = self.0.range(earliest..).map(|(_, proof)| proof);
        let begun = from_then.take_while(move |it| it.span.first <= epochs.last);
        begun.filter(move |it| it.span.overlaps(epochs))
    }

    pub fn has(&self, epoch: Epoch) -> bool {
        self.overlapping(Span::one(epoch)).next().is_some()
    }

    /// Those of these epochs that have no outcome, no page and no such proof, newest first.
    pub fn gaps(
        &self,
        epochs: RangeInclusive<Epoch>,
        ledger: &dyn Ledger,
    ) -> impl Iterator<Item = Epoch> {
        let (first, last) = epochs.into_inner();
        let newest_up_to = move |mut last: Epoch| loop {
            let gap = (first <= last).then(|| ledger.newest_gap(first..=last))??;
            last = match self.overlapping(Span::one(gap)).next() {
                Some(proof) => proof.span.first.checked_sub(1)?,
                None if ledger.newest_unpaged(gap..=gap).is_some() => return Some(gap),
                None => ledger.newest_unpaged(first..=gap)?,
            };
        };
        successors(newest_up_to(last), move |gap| newest_up_to(gap.checked_sub(1)?))
    }

    /// The proof must have been checked.
    pub(super) fn add(&mut self, proof: Settled<Verdict>) -> [Action; 2] {
        let actions = [put(label(proof.span), &proof), publication(&proof)];
        self.0.insert(proof.span, proof);
        actions
    }

    /// For a start.
    pub fn publish(&self) -> impl Iterator<Item = Action> {
        self.0.values().map(publication)
    }

    pub(super) fn forget(&mut self, ledger: &dyn Ledger) -> Vec<Action> {
        self.retain(|Settled { span, .. }| {
            ledger.newest_gap(span.slots()).is_some()
                && ledger.newest_unpaged(span.slots()).is_some()
        })
    }

    pub(super) fn retain(&mut self, is_needed: impl Fn(&Settled<Verdict>) -> bool) -> Vec<Action> {
        let needless = self.0.extract_if(.., |_, proof| !is_needed(proof));
        needless.map(|(span, _)| Action::Erase(label(span))).collect()
    }
}

fn publication(proof: &Settled<Verdict>) -> Action {
    let (epochs, proof) = (proof.span.slots(), encode(proof).into());
    Action::Publish(Publication::Undecided { epochs, proof })
}

fn label(Span { first, last }: Span) -> Label {
    Label(format!("{UNDECIDED_PREFIX}{first}-{last}"))
}
