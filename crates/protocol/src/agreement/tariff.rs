//! What it costs a station to keep a witness waiting (A2).
//!
//! Two liars that hold their reports back look just like two honest radios that stall, in any one epoch.
//! But honest radios are seldom late. So each station has a balance, which a wait drains and which time
//! fills. A short wait does little harm and costs next to nothing: the price rises with the fourth power of
//! the wait, as the risk of a late epoch does. `journal/agreement/the-price-of-a-wait.md` has the
//! figures.

/// A whole wait, from Δ to the last call, and its price, in fixed point.
const WHOLE: u64 = 1 << 24;
/// The most that a station can save.
const SAVED: u64 = 6 * WHOLE;
/// What it earns in an epoch. Radios that stall seven times as often as `field` ones can nearly always pay.
const EARNED: u64 = WHOLE / 64;
/// The further cost of running out. Otherwise a station that is nearly always late could spend each
/// epoch's earnings in the next.
const FINE: u64 = 4 * EARNED;

/// How far a station's balance is below the most that it may save.
pub type Spent = u32;

/// For how long the station can pay. `None` if that is the whole wait.
pub fn limit_ms(spent: Spent, whole_ms: u64) -> Option<u64> {
    let (balance, root) = (SAVED.saturating_sub(spent.into()), |it: u64| (it * WHOLE).isqrt());
    (balance < WHOLE).then(|| root(root(balance)) * whole_ms / WHOLE)
}

/// Whether the station has no more than one epoch's earnings.
pub fn is_empty(spent: Spent) -> bool {
    u64::from(spent) + EARNED >= SAVED
}

/// After an epoch in which the witness waited so long for the station.
pub fn charge(spent: Spent, waited_ms: u64, whole_ms: u64) -> Spent {
    let has_run_out = limit_ms(spent, whole_ms).is_some_and(|it| waited_ms >= it);
    let square = |it: u64| it * it / WHOLE;
    let price = square(square(waited_ms.min(whole_ms) * WHOLE / whole_ms.max(1)));
    let spent = u64::from(spent) + price + if has_run_out { FINE } else { 0 };
    spent.min(SAVED + FINE) as Spent
}

/// After an epoch in which the station was heard.
pub fn earn(spent: Spent) -> Spent {
    spent.saturating_sub(EARNED as Spent)
}
