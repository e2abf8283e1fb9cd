//! Liars and the deterministic simulator. Nothing that ships imports this crate.

pub mod fellows;
pub mod fuzz;
pub mod liar;
pub mod sim;
