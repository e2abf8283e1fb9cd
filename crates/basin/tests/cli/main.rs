//! The `basin` program, run as an operator runs it, on small basins of real processes.
#![cfg(test)]

mod authority;
mod backups;
mod bad_input;
mod beside_closed;
mod calibration;
mod checking;
mod commissioning;
mod crowded;
mod days;
mod demo;
mod fleet;
mod founding;
mod hosts;
mod interrupted;
mod joining;
mod lifecycle;
mod limits;
mod misleading;
mod moves;
mod operators;
mod own_files;
mod parking;
mod readings;
mod rebuilding;
mod recovering;
mod reputation;
mod resizing;
mod rig;
mod sites;
mod slips;
mod sloping_reach;
mod swaps;
mod unreachable;
mod witnesses;
