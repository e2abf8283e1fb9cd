//! Who a client is, for the sharing out of places and bytes.

use std::net::{IpAddr, Ipv6Addr};

/// An IPv4 address, or an IPv6 /64: a host may use any address of its network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin(IpAddr);

impl Origin {
    pub fn of(address: IpAddr) -> Self {
        const NETWORK: u128 = u128::MAX << 64;
        Self(match address.to_canonical() {
            IpAddr::V6(v6) if !v6.is_loopback() => {
                Ipv6Addr::from_bits(v6.to_bits() & NETWORK).into()
            }
            whole => whole,
        })
    }

    pub fn is_local(self) -> bool {
        self.0.is_loopback()
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn origin(address: &str) -> Origin {
        Origin::of(address.parse().unwrap())
    }

    #[test]
    fn an_origin_is_one_ipv4_address_or_one_ipv6_network() {
        assert_eq!(origin("2001:db8:0:1::1"), origin("2001:db8:0:1:ffff::2"));
        assert_ne!(origin("2001:db8:0:1::1"), origin("2001:db8::1"));
        assert_eq!(origin("::ffff:192.0.2.1"), origin("192.0.2.1"));
        assert_ne!(origin("::ffff:192.0.2.1"), origin("::ffff:192.0.2.2"));
        assert!(origin("::1").is_local() && origin("::ffff:127.0.0.1").is_local());
        assert!(!origin("::2").is_local());
    }
}
