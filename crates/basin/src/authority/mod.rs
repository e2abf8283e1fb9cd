//! The authority's commands, which change who is in a roster.
//!
//! `swap` and `retire` do everything for a basin that lies in one directory. Real sites use
//! `keygen` and `order`, by which no secret ever leaves the machine that made it.

mod courier;
pub mod keygen;
pub mod order;
pub mod swap;
