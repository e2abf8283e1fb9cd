//! Who is out, and why. No rule of the protocol depends on anything here.
//!
//! Once an epoch the driver hands a node its [`Vitals`]. A station then tells the witnesses its
//! [`Word`] if that has changed ([`Teller`]). A witness judges each station by the reports that the
//! station itself has sent ([`Watch`]), and signs the result as a [`HealthReport`].
//!
//! A station's word can explain a fault or admit one. It never makes a station `ok`: only signed
//! reports do.

mod cause;
mod spot_checks;
mod summary;
mod teller;
#[cfg(test)]
mod tests;
mod watch;

pub use self::cause::{Cause, State};
pub use self::summary::{HealthReport, Spread, StationHealth};
pub use self::teller::Teller;
pub use self::watch::Watch;
pub use crate::vitals::{Text, Vitals, Word};

/// A reach is at risk with a smaller margin than this: 3 stations, or all that a small reach can have.
pub fn safe_margin(quorum: basin_reading::Quorum) -> usize {
    quorum.max_faulty().min(3)
}
