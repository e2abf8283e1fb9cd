//! Commands that fetch readings and reports, and check them.

pub mod feed;
pub mod history;
pub mod reports;
pub mod verify;
pub mod watch;
