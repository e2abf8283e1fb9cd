//! Real transports on a simulated network, in virtual time.
#![cfg(test)]

mod callers;
mod datagrams;
mod dialling;
mod floods;
mod links;
mod net;
mod queues;
