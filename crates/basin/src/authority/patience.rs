//! How long the commands wait for the stations, after a roster has changed.

use std::time::Duration;

/// A station that is up confirms a sharing within so long, or has another made (K2). An erasure that
/// nothing holds up is then settled and signed for, even if some rounds are lost.
pub const ERASURE_PATIENCE: Duration = Duration::from_secs(15);
/// Once the first stations have confirmed a share, or signed for an erasure, the last that are up do so
/// within so long.
pub const STRAGGLER_PATIENCE: Duration = Duration::from_secs(3);

/// A log that works adopts a list well within so long.
pub const WITHDRAWAL_PATIENCE: Duration = Duration::from_secs(10);
