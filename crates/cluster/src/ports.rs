//! Finding room on loopback for a short-lived basin.
//!
//! A port that is free now may be chosen by another caller before either has bound it. So ports are
//! claimed in blocks, each by an abstract socket, which the kernel frees when the process ends.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::{Context, Result};
use rand::seq::SliceRandom;

/// Below the ports that Linux gives to outgoing connections.
const CANDIDATES: Range<u16> = 25_000..32_768;
const BLOCK_PORTS: usize = 16;

/// The first of `count` consecutive ports that are free for both UDP and TCP. No other caller is
/// given any of them for as long as this process lives.
pub fn free_ports(count: u64) -> Result<u16> {
    let mut bases: Vec<_> = CANDIDATES.step_by(BLOCK_PORTS).collect();
    bases.shuffle(&mut rand::thread_rng());
    let claimed = bases.into_iter().find_map(|base| Some((base, claim(base, count)?)));
    let (base, claims) = claimed
        .with_context(|| format!("cannot find {count} free ports in a row: give --base-port"))?;
    std::mem::forget(claims);
    Ok(base)
}

fn claim(base: u16, count: u64) -> Option<Vec<UnixDatagram>> {
    let end = base.checked_add(count.try_into().ok()?).filter(|&end| end <= CANDIDATES.end)?;
    let claim_block = |first: u16| {
        let name = SocketAddr::from_abstract_name(format!("basin-ports-{first}")).ok()?;
        UnixDatagram::bind_addr(&name).ok()
    };
    let claims = (base..end).step_by(BLOCK_PORTS).map(claim_block).collect::<Option<_>>()?;
    let is_free = |port| {
        let address = (Ipv4Addr::LOCALHOST, port);
        TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
    };
    (base..end).all(is_free).then_some(claims)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn callers_that_have_bound_nothing_yet_get_different_ports() {
        const COUNT: u16 = 20;
        let mut bases: Vec<_> = (0..40).map(|_| free_ports(COUNT.into()).unwrap()).collect();
        bases.sort_unstable();
        assert!(bases.is_sorted_by(|a, b| a + COUNT <= *b), "{bases:?}");
        assert!(free_ports(u64::MAX).is_err());
    }
}
