//! What it costs a station to keep a witness waiting (A2).
//!
//! Two liars that hold their reports back look just like two honest radios that stall, in any one epoch.
//! But honest radios are seldom late. So each station has a balance, which a wait drains and which time
//! fills. A short wait does little harm and costs next to nothing: the price rises with the square of the
//! wait, as the risk of a late epoch does. `journal/allowance-for-lateness.md` has the figures.

/// A whole wait, and its price, in fixed point.
const WHOLE: u64 = 1 << 24;

/// Running out of balance also costs the earnings of so many epochs. Otherwise a station that is nearly always
/// late could spend each epoch's earnings in the next.
const FINE_EPOCHS: u64 = 4;

/// How far a station's balance is below the most that it may save.
pub type Spent = u32;

/// The terms of the wait.
#[derive(Clone, Copy, Debug)]
pub struct Tariff {
    /// A station can save the price of so many whole waits.
    pub saved: u64,
    /// It earns the price of one in so many epochs.
    pub epochs_to_earn: u64,
}

impl Tariff {
    /// From Δ to the last call. Radios that stall three times as often as `field` ones can afford it.
    pub const WAIT: Self = Self { saved: 6, epochs_to_earn: 38 };

    /// For how long the station can pay. `None` if that is the whole wait.
    pub fn limit_ms(&self, spent: Spent, whole_ms: u64) -> Option<u64> {
        let balance = (self.saved * WHOLE).saturating_sub(spent.into());
        (balance < WHOLE).then(|| (balance * WHOLE).isqrt() * whole_ms / WHOLE)
    }

    /// Whether the station has no more than one epoch's earnings.
    pub fn is_empty(&self, spent: Spent) -> bool {
        u64::from(spent) + self.earned() >= self.saved * WHOLE
    }

    /// After an epoch in which the witness waited so long for the station.
    pub fn charge(&self, spent: Spent, waited_ms: u64, whole_ms: u64) -> Spent {
        let has_run_out = self.limit_ms(spent, whole_ms).is_some_and(|it| waited_ms >= it);
        let share = waited_ms.min(whole_ms) * WHOLE / whole_ms.max(1);
        let price = share * share / WHOLE;
        let fine = FINE_EPOCHS * self.earned();
        let spent = u64::from(spent) + price + if has_run_out { fine } else { 0 };
        spent.min(self.saved * WHOLE + fine).try_into().unwrap_or(Spent::MAX)
    }

    /// After an epoch in which the station was heard.
    pub fn earn(&self, spent: Spent) -> Spent {
        spent.saturating_sub(self.earned() as Spent)
    }

    fn earned(&self) -> u64 {
        WHOLE / self.epochs_to_earn
    }
}
