//! Time here is virtual, so a bound on it is a property of the design and not of the machine.

mod downlinks;
mod links;
mod net;
mod peers;
