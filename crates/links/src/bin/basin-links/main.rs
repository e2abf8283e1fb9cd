//! Puts each process of a basin behind a radio of its own. `checker/basincheck/rig/links.py` runs it.
//!
//! Its standard input is a TUN device to which a network namespace routes all its UDP. It hands each
//! packet back when that has crossed its sender's and its receiver's radio. All it knows of the
//! basin is `cluster.json`, so the processes need no other configuration, and may use any port.
//!
//! Twice a second it prints a line of JSON, a [`Report`].

mod datagram;
mod directory;
mod proxy;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use basin_links::{Nat, Profile, Setting};
use clap::{Parser, value_parser};
use rustix::event::{PollFd, PollFlags, poll};
use serde::Serialize;

use crate::datagram::Datagram;
use crate::directory::{Bytes, Directory};
use crate::proxy::Proxy;

const REPORT_INTERVAL_US: u64 = 500_000;
/// So many packets are read at most before those that are due are handed back.
const BATCH_PACKETS: usize = 256;
/// Waking for every packet would cost more than carrying it.
const BEAT: Duration = Duration::from_micros(200);

/// Delays, loses and counts the packets of the TUN device on its standard input.
#[derive(Parser)]
struct Options {
    profile: Profile,
    /// It need not exist yet.
    cluster_json: PathBuf,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    // Gains a carrier's NAT. Off, since the first design cannot run behind one, and is compared.
    // Turn it on to test dialling out. It leaves the median round trip as it is: 66.4 ms, for 66.3
    // (journal/first-design/first-design-on-field.md).
    /// Put the stations behind a carrier's NAT.
    #[arg(long)]
    nat: bool,
    /// The NAT gives each station new ports this often.
    #[arg(long, requires = "nat", value_parser = value_parser!(u32).range(1..))]
    remap_ms: Option<u32>,
    /// The percentage that a station's radio loses in bursts, which take a twelfth of its time.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=100))]
    burst_loss: u32,
    /// Stations' radios stall so many times as often as the profile says.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(..=20))]
    stalls: u32,
}

#[derive(Serialize)]
struct Report<'a> {
    /// Unix time.
    at_ms: u128,
    /// The most by which the proxy itself was late with a packet, since the last report.
    lag_ms: u64,
    /// Packets so far that came from no process of the basin, and were dropped.
    strays: u64,
    nodes: BTreeMap<&'a str, Bytes>,
}

fn main() -> Result<()> {
    let Options { profile, cluster_json, seed, nat, remap_ms, burst_loss, stalls } =
        Options::parse();
    let mut device = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    rustix::io::ioctl_fionbio(&device, true)?;
    let station =
        Setting { burst_loss_percent: burst_loss, ..profile.station().with_stalls_times(stalls) };
    let nat = nat.then(|| Nat::remapping(remap_ms.map(|ms| u64::from(ms) * 1000)));
    let mut proxy = Proxy::new(Directory::new(cluster_json, station, profile.server(), seed), nat);
    let began = Instant::now();
    let now_us = || began.elapsed().as_micros() as u64;
    let mut buffer = vec![0; u16::MAX.into()];
    let (mut report_us, mut lag_us) = (0, 0);
    loop {
        let wake_us = proxy.next_due_us().map_or(report_us, |due_us| due_us.min(report_us));
        let timeout = Duration::from_micros(wake_us.saturating_sub(now_us())).try_into()?;
        poll(&mut [PollFd::new(&device, PollFlags::IN)], Some(&timeout))?;
        lag_us = now_us().saturating_sub(wake_us).max(lag_us);
        let mut is_drained = false;
        for _ in 0..BATCH_PACKETS {
            let read = device.read(&mut buffer);
            is_drained = read.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
            if is_drained {
                break;
            }
            if let Some(datagram) = Datagram::parse(&buffer[..read?]) {
                proxy.send(datagram, now_us());
            }
        }
        while let Some((due_us, datagram)) = proxy.deliver(now_us()) {
            device.write_all(datagram.bytes()).context("cannot write to the device")?;
            lag_us = (now_us() - due_us).max(lag_us);
        }
        if report_us <= now_us() {
            report(&proxy, std::mem::take(&mut lag_us))?;
            report_us = now_us() + REPORT_INTERVAL_US;
        }
        if is_drained {
            std::thread::sleep(BEAT);
        }
    }
}

fn report(proxy: &Proxy, lag_us: u64) -> Result<()> {
    let report = Report {
        at_ms: UNIX_EPOCH.elapsed()?.as_millis(),
        lag_ms: lag_us / 1000,
        strays: proxy.strays,
        nodes: proxy.directory.nodes.iter().map(|node| (&*node.name, node.bytes)).collect(),
    };
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(&report)?)?)
}
