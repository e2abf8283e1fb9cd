//! Commands that watch a running basin, and keep it well.

pub mod backup;
pub mod calibrate;
pub mod check;
pub mod confirm_clock;
pub mod fleet;
pub mod gauge;
pub mod status;
pub mod vouch;
