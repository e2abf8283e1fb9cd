//! Binding a node's own addresses.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with, sockopt};

/// Binds a node's own `host:port`.
///
/// A host name is what others call this machine, and here it may mean loopback or a NAT's outer
/// side. So a name, or an address that no interface has, is bound on every interface.
/// A loopback address never is. Others may find either version of IP under a name, so it is bound for both.
pub fn bind<T>(address: &str, bind: impl Fn(SocketAddr) -> io::Result<T>) -> Result<T> {
    let attempt = || {
        let (host, port) = address.rsplit_once(':').context("it has no port")?;
        let port = port.parse()?;
        let exact = match host {
            "localhost" => Some(SocketAddr::from((Ipv4Addr::LOCALHOST, port))),
            _ => address.parse().ok(),
        };
        let is_loopback = exact.is_some_and(|it| it.ip().is_loopback());
        match exact.map(&bind) {
            Some(Err(error)) if error.kind() == ErrorKind::AddrNotAvailable && !is_loopback => {}
            Some(bound) => return Ok(bound?),
            None => {}
        }
        let is_only_v6 = || {
            let found = address.to_socket_addrs().map(Vec::from_iter).unwrap_or_default();
            !found.is_empty() && found.iter().all(SocketAddr::is_ipv6)
        };
        let is_v6 = exact.map_or_else(|| has_both() || is_only_v6(), |it| it.is_ipv6());
        anyhow::Ok(bind(every_interface(is_v6, port))?)
    };
    attempt().with_context(|| format!("cannot listen on {address}"))
}

/// The address that stands for all of this machine's.
fn every_interface(is_v6: bool, port: u16) -> SocketAddr {
    if is_v6 { (Ipv6Addr::UNSPECIFIED, port).into() } else { (Ipv4Addr::UNSPECIFIED, port).into() }
}

/// Every interface, with both versions of IP if one socket can have both.
pub fn everywhere(port: u16) -> SocketAddr {
    every_interface(has_both(), port)
}

/// Why the system can send to none of these addresses. Asking it sends no packet.
pub fn lack_of_route(addresses: &[SocketAddr]) -> Option<String> {
    let route = |to: &SocketAddr| UdpSocket::bind(every_interface(to.is_ipv6(), 0))?.connect(to);
    let errors = Option::<Vec<_>>::from_iter(addresses.iter().map(|it| route(it).err()))?;
    let version = match addresses.iter().filter(|it| it.is_ipv6()).count() {
        0 => "IPv4 ",
        count if count == addresses.len() => "IPv6 ",
        _ => "",
    };
    errors.first().map(|error| format!("this machine has no {version}route to it: {error}"))
}

/// Whether a socket for IPv6 takes IPv4 too.
fn has_both() -> bool {
    let probe = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0));
    probe.is_ok_and(|it| sockopt::ipv6_v6only(it) == Ok(false))
}

/// Binds any port, for both versions of IP if the system has both.
pub fn bind_anywhere() -> Result<UdpSocket> {
    let both = || {
        let socket =
            socket_with(AddressFamily::INET6, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
        sockopt::set_ipv6_v6only(&socket, false)?;
        rustix::net::bind(&socket, &SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)))?;
        io::Result::Ok(socket.into())
    };
    both()
        .or_else(|_| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)))
        .context("cannot open a UDP socket")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loopback_address_that_is_absent_is_not_bound_on_every_interface() {
        let only_any = |it: SocketAddr| match it.ip().is_unspecified() {
            true => Ok(()),
            false => Err(ErrorKind::AddrNotAvailable.into()),
        };
        assert!(bind("203.0.113.9:7000", only_any).is_ok());
        assert!(bind("[::1]:7000", only_any).is_err());
    }

    #[test]
    fn a_name_that_does_not_resolve_is_bound_for_both_versions_if_there_are_both() {
        // No name server is asked for a name with a zero in it.
        assert_eq!(bind("w\0:7000", Ok).unwrap().is_ipv6(), has_both());
    }

    #[test]
    fn a_name_that_means_ipv4_here_is_bound_for_both_versions_too() {
        // The resolver takes this for 127.0.0.1, and asks no name server.
        assert_eq!(bind("127.1:7000", Ok).unwrap(), everywhere(7000));
    }

    #[test]
    fn a_route_is_lacking_only_if_every_address_lacks_one() {
        // A link-local address that names no interface has no route on any machine.
        let [nowhere, here] = ["[fe80::1]:7000", "127.0.0.1:7000"].map(|it| it.parse().unwrap());
        assert!(lack_of_route(&[nowhere]).unwrap().contains("no IPv6 route"));
        assert_eq!(lack_of_route(&[nowhere, here]), None);
    }

    /// It runs itself again, in a network namespace that has the setting.
    #[cfg(target_os = "linux")]
    #[test]
    fn such_a_name_is_bound_for_ipv4_where_a_socket_takes_only_one_version() {
        const SETTING: &str = "/proc/sys/net/ipv6/bindv6only";
        if std::fs::read_to_string(SETTING).ok().is_none_or(|it| it.trim() == "1") {
            return assert!(bind("w\0:7000", Ok).unwrap().is_ipv4());
        }
        let passes_inside = |command: &[&str]| {
            let script = format!("echo 1 >{SETTING}; exec \"$@\"");
            let mut unshare = std::process::Command::new("unshare");
            unshare.args(["--map-root-user", "--net", "sh", "-ec", &script, "-"]).args(command);
            unshare.output().is_ok_and(|it| it.status.success())
        };
        if !passes_inside(&["true"]) {
            return eprintln!("skipped: it cannot make a network namespace");
        }
        let program = std::env::current_exe().unwrap();
        assert!(passes_inside(&[program.to_str().unwrap(), "only_one_version"]));
    }
}
