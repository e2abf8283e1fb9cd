//! The authority's commands, which sign rosters (R1) and orders to erase (K6).
//!
//! The authority owes the protocol two things, on which the uniqueness of readings rests:
//!
//! 1. It never signs two rosters of one generation. The [`register`] saves each before anybody
//!    else sees it, and a command that was interrupted carries on from there.
//! 2. It signs no roster until the one before has taken hold (R2, R4), and dates it later still.
//!    The [`courier`] collects the [`proofs`] of that, without which the register does not sign.
//!
//! Of what cannot be proved, [`hearsay`] says how much to believe.
//!
//! `swap`, `set`, `move` and `retire` do everything for a basin that lies in one directory. Real
//! sites use `keygen` and `order`, by which no secret ever leaves the machine that made it.

pub mod amend;
mod courier;
#[cfg(test)]
mod fixture;
pub mod found;
mod hearsay;
mod key;
pub mod keygen;
mod mark;
mod office;
pub mod order;
mod proofs;
mod register;
pub mod retire;
pub mod swap;
