//! Liars and the deterministic simulator.
