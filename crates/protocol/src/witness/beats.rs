//! When a witness wakes unasked: at each tick, and as a round with a leader begins (C3).
//!
//! A wake costs more than most messages do. So while there is nothing to settle, a witness sleeps
//! through the rounds that others lead. Their proposals wake it.

use crate::consensus::{Span, leader, round_at, round_ms};
use crate::view::{Knowledge, View};

pub fn next_ms(view: View) -> u64 {
    let round_ms = if is_quiet(view) { own_round_ms(view) } else { next_round_ms(view) };
    round_ms.min(view.known.rosters.schedule().deadline_ms(view.epoch()))
}

/// Rosters that differ in Δ differ in their rounds.
pub fn next_round_ms(View { known: Knowledge { rosters, log, .. }, now, .. }: View) -> u64 {
    let unpaged = log.state().first_unpaged().map_or(u64::MAX, |it| rosters.at(it).generation);
    let in_use = rosters.since(unpaged.min(log.generation())).iter();
    in_use.map(|roster| round_at(roster, now.unix_ms) + round_ms(roster)).fold(u64::MAX, u64::min)
}

/// Whether every past epoch has its outcome or its permit, and no ceremony is under way.
fn is_quiet(view: View) -> bool {
    let (state, last) = (view.known.log.state(), view.epoch().saturating_sub(1));
    let Knowledge { history, log, .. } = view.known;
    let has_no_gap = |first| {
        first <= last && history.newest_open(Span { first, last }, log, view.ledger).is_none()
    };
    state.plan.is_none() && state.first_votable().is_some_and(has_no_gap)
}

/// The next round of the log that this witness leads, if any.
fn own_round_ms(View { known: Knowledge { rosters, log, me, .. }, now, .. }: View) -> u64 {
    let own = rosters.get(log.generation()).and_then(|roster| {
        let later = (1..=roster.witnesses.len() as u64).map(|it| it * round_ms(roster));
        later.map(|ms| round_at(roster, now.unix_ms) + ms).find(|it| leader(roster, *it) == *me)
    });
    own.unwrap_or(u64::MAX)
}
