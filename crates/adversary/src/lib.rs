//! Liars and the deterministic simulator. Nothing that ships imports this crate.

pub mod fuzz;
pub mod liar;
pub mod sim;
