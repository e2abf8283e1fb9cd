//! Liars and the deterministic simulator. Nothing that ships imports this crate.

pub mod liar;
pub mod sim;
