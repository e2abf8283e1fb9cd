//! The `basin` program, run as an operator runs it, on small basins of real processes.
#![cfg(test)]

mod bad_input;
mod demo;
mod lifecycle;
mod readings;
mod rig;
mod swaps;
