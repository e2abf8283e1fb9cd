//! The authority's commands. The authority signs lists of steps, and the witnesses enact each step
//! once that is safe (O1-O11). So nothing here is trusted with the uniqueness of readings.
//!
//! Every change takes the same way:
//!
//! 1. **Plan.** A [`sheet`] or a command's options give [`request`]s. [`routing`] finds their reaches,
//!    and [`draft`] makes each reach's list, from its [`register`] of rosters and its [`standing`].
//! 2. **Sign.** The lists pass the [`checks`], are shown in [`words`], and go to the [`signer`].
//! 3. **Send.** A [`delivery`] follows each list through a [`witness_client`], and then its [`effects`].
//!
//! `plan` and `order` do that on different machines, with a [`bundle`] between them. `swap`, `set`,
//! `move` and `retire` do it in one go, in the [`office`] of a basin that lies in one directory.

pub mod amend;
pub mod bundle;
pub mod calibrations;
pub mod checks;
mod delivery;
mod draft;
mod effects;
mod erasure;
#[cfg(test)]
pub mod fixture;
pub mod found;
pub mod key;
pub mod keygen;
mod newcomers;
mod office;
pub mod order;
mod patience;
pub mod pending;
pub mod planning;
mod proofs;
mod rebuilding;
pub mod recover;
pub mod register;
mod request;
pub mod retire;
mod routing;
pub mod sheet;
pub mod signer;
mod single;
pub mod stages;
mod standing;
mod succession;
pub mod swap;
mod swap_precheck;
pub mod unverified_status;
pub mod witness_client;
mod words;
