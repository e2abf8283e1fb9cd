//! Binding a node's own addresses.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with, sockopt};

/// Binds a node's own `host:port`.
///
/// A host name is what others call this machine, and here it may mean loopback or a NAT's outer
/// side. So a name, or an address that no interface has, is bound on every interface.
/// A loopback address never is.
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
        let found = address.to_socket_addrs().map(Vec::from_iter).unwrap_or_default();
        let [v4, both] = [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()]
            .map(|any| SocketAddr::from((any, port)));
        // A name that does not resolve just now may be of either version.
        let is_v6 =
            if found.is_empty() { has_both() } else { found.iter().all(SocketAddr::is_ipv6) };
        anyhow::Ok(bind(if is_v6 { both } else { v4 })?)
    };
    attempt().with_context(|| format!("cannot listen on {address}"))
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
