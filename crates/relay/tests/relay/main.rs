//! The HTTP API and the relay, over real sockets, against stand-ins for stations and witnesses.
#![allow(clippy::unwrap_used)]

mod api;
mod behind;
mod by_date;
mod calibration;
mod catching_up;
mod closing;
mod crowds;
mod datum_proofs;
mod doctored;
mod exports;
mod floods;
mod following;
mod handover;
mod history;
mod kept_reports;
mod known_issues;
mod nginx;
mod panel;
mod peers;
mod present;
mod proofs;
mod questions;
mod reports;
mod rig;
mod stalls_and_clocks;
mod unreadable;
