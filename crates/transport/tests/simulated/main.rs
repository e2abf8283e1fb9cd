//! Real transports on a simulated network, in virtual time.
#![cfg(test)]

mod callers;
mod cuts;
mod datagrams;
mod dialling;
mod floods;
mod full_link;
mod links;
mod net;
mod queues;
