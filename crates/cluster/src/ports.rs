//! Finding room on loopback for a short-lived basin.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};
use rand::Rng;

/// Below the ports that Linux gives to outgoing connections.
const CANDIDATES: Range<u16> = 25_000..32_768;
const ATTEMPTS: usize = 200;

/// The first of `count` consecutive ports that are free now for both UDP and TCP. The choice is
/// random, so that two callers at once are unlikely to make the same one.
pub fn free_ports(count: u64) -> Result<u16> {
    let is_free = |port| {
        let address = (Ipv4Addr::LOCALHOST, port);
        TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
    };
    let fits = |&base: &u16| {
        let mut free = (base..CANDIDATES.end).take_while(|&port| is_free(port));
        count == 0 || free.nth(count as usize - 1).is_some()
    };
    (0..ATTEMPTS)
        .map(|_| rand::thread_rng().gen_range(CANDIDATES))
        .find(fits)
        .with_context(|| format!("cannot find {count} free ports in a row: give --base-port"))
}
