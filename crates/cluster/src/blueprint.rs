//! What the operator asks of `init`, and the plan that follows from it.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::num::NonZeroU32;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use basin_node::config::is_host;
pub use basin_protocol::roster::Timing;
use basin_protocol::roster::{BadRoster, MAX_PERIOD_MS, MAX_STATIONS, MAX_WITNESSES, MIN_STATIONS};
use basin_reading::{ReachId, Schedule, WitnessQuorum};

use crate::layout::read_text;
use crate::{Address, Plan, Role, Site, Traces, station_name};

#[derive(Clone, Debug)]
pub struct Blueprint {
    pub reaches: u16,
    /// In each reach.
    pub stations: u16,
    /// In each group of reaches, as are the relays.
    pub witnesses: u16,
    pub relays: u16,
    /// How many reaches share one set of witnesses and relays. `None` makes as few even groups as
    /// [`Self::MAX_DEFAULT_GROUP`] allows.
    pub group_size: Option<u16>,
    pub period_ms: u64,
    pub delta_ms: u64,
    pub tolerance_mm: Option<u32>,
    pub traces: Traces,
    pub trace_start_ms: u64,
    pub hosts: Vec<String>,
    pub base_port: u16,
    pub uplink_kbit_s: Option<NonZeroU32>,
}

impl Blueprint {
    pub const LOOPBACK: &str = "127.0.0.1";
    pub const DEFAULT_REACHES: u16 = 32;
    pub const DEFAULT_STATIONS: u16 = 30;
    pub const DEFAULT_WITNESSES: u16 = 5;
    pub const DEFAULT_PERIOD_MS: u64 = 5000;
    pub const DEFAULT_DELTA_MS: u64 = 150;
    pub const DEFAULT_TOLERANCE_MM: u32 = 500;
    /// Two witnesses can stop their group, so by default that is 6,000 stations at most.
    pub const MAX_DEFAULT_GROUP: u16 = 200;
    /// Each takes about 25 KB and five inodes.
    const MAX_PROCESSES: u64 = 250_000;
    /// So many ports lie between the default first one and those that Linux gives to outgoing connections.
    const PORTS_IN_A_ROW: usize = 25_000;

    /// Refuses what could never sign.
    pub(crate) fn check(&self) -> Result<()> {
        let Self { stations, witnesses, period_ms, delta_ms, .. } = *self;
        ensure!(self.reaches > 0, "--reaches must be at least 1");
        ensure!(
            (MIN_STATIONS..=MAX_STATIONS).contains(&stations.into()),
            "--stations is {stations}, but a reach has {MIN_STATIONS} to {MAX_STATIONS}"
        );
        ensure!(witnesses > 0, "--witnesses is 0, but {}", BadRoster::NoWitnesses);
        ensure!(
            usize::from(witnesses) <= MAX_WITNESSES,
            "--witnesses is {witnesses}, of {MAX_WITNESSES} at most"
        );
        ensure!(!self.hosts.is_empty(), "no host is named");
        ensure!(
            self.processes() <= Self::MAX_PROCESSES,
            "--reaches is {}, which makes {} processes, but a directory holds {} at most",
            self.reaches,
            self.processes(),
            Self::MAX_PROCESSES
        );
        ensure!(self.group_size != Some(0), "--group-size must be at least 1");
        ensure!(
            (1..=MAX_PERIOD_MS).contains(&period_ms),
            "--period-ms is {period_ms}, but must be from 1 to {MAX_PERIOD_MS}"
        );
        ensure!(
            (1..period_ms).contains(&delta_ms),
            "--delta-ms is {delta_ms}, but must be above 0 and below --period-ms ({period_ms}): \
             reports take that long to arrive"
        );
        Ok(())
    }

    /// Each needs one port number.
    pub fn processes(&self) -> u64 {
        let shared = u64::from(self.witnesses) + u64::from(self.relays);
        let groups = u64::from(self.reaches.div_ceil(self.reaches_per_group()));
        u64::from(self.reaches) * u64::from(self.stations) + groups * shared
    }

    /// Each process's host and port. As a rule no port number is given twice, so that any of the hosts
    /// may be one machine. In a basin too large for that, each host numbers its own.
    fn addresses(&self) -> Result<Vec<Address>> {
        let (processes, mut hosts) = (usize::try_from(self.processes())?, self.hosts.clone());
        let is_large = processes > Self::PORTS_IN_A_ROW;
        if hosts == [Self::LOOPBACK] {
            let addresses =
                (u32::from(Ipv4Addr::LOCALHOST)..).map(|it| Ipv4Addr::from(it).to_string());
            hosts = addresses.take(processes.div_ceil(Self::PORTS_IN_A_ROW)).collect();
        }
        let mut unused = BTreeMap::new();
        let addresses = hosts.iter().cycle().take(processes).map(|host| {
            let ports = unused.entry(is_large.then_some(host)).or_insert(self.base_port..=u16::MAX);
            Some(Address { host: host.clone(), port: ports.next().filter(|it| *it > 0)? })
        });
        addresses.collect::<Option<_>>().with_context(|| {
            format!(
                "--base-port is {}, but {processes} processes need a port each, from 1 to {}",
                self.base_port,
                u16::MAX
            )
        })
    }

    pub fn timing(&self) -> Timing {
        Timing { witnesses: WitnessQuorum::of(self.witnesses.into()), delta_ms: self.delta_ms }
    }

    /// The reaches' ticks are spread evenly over the period, and so is the work of a shared host.
    pub(crate) fn schedule(&self, reach: ReachId) -> Schedule {
        // The groups take turns, so that each group's witnesses have their ticks spread out too.
        let (index, size) =
            (u64::from(reach.0 - 1), u64::from(self.reaches_per_group().min(self.reaches)));
        let groups = u64::from(self.reaches).div_ceil(size);
        let phase_ms = (index % size * groups + index / size) * self.period_ms / (size * groups);
        Schedule { period_ms: self.period_ms, phase_ms }
    }

    fn reaches_per_group(&self) -> u16 {
        let groups = self.reaches.div_ceil(Self::MAX_DEFAULT_GROUP).max(1);
        self.group_size.unwrap_or(self.reaches.div_ceil(groups)).max(1)
    }

    /// Stations, then witnesses, then relays, each on the next host and the next port.
    pub(crate) fn plan(&self) -> Result<Plan> {
        self.check()?;
        let reaches: Vec<_> = (1..=self.reaches).map(ReachId).collect();
        let stations = reaches.iter().flat_map(|&reach| {
            let station = move |n: u16| (station_name(reach, n.into()), Role::Station, vec![reach]);
            (1..=self.stations).map(station)
        });
        let shared = |role, prefix: &'static str, in_each_group: u16| {
            let groups = reaches.chunks(self.reaches_per_group().into());
            let served = groups.flat_map(move |group| vec![group.to_vec(); in_each_group.into()]);
            served.zip(1..).map(move |(group, number)| (format!("{prefix}{number}"), role, group))
        };
        let processes = stations.chain(shared(Role::Witness, "w", self.witnesses)).chain(shared(
            Role::Relay,
            "relay",
            self.relays,
        ));

        let sites = processes.zip(self.addresses()?).map(
            |((name, role, reaches), Address { host, port })| Site {
                name,
                role,
                reaches,
                host,
                port,
                replaces: None,
            },
        );
        Ok(Plan {
            trace_start_ms: self.trace_start_ms,
            traces: self.traces.clone(),
            hosts: self.hosts.clone(),
            only_host: None,
            uplink_kbit_s: self.uplink_kbit_s,
            sites: sites.collect(),
        })
    }
}

/// Reads one host name or IP address a line. Blank lines and `#` comments are skipped.
pub fn read_hosts(path: &Path) -> Result<Vec<String>> {
    parse_hosts(&read_text(path)?).with_context(|| format!("in {}", path.display()))
}

fn parse_hosts(text: &str) -> Result<Vec<String>> {
    let mut hosts = Vec::new();
    for (line, number) in text.lines().zip(1..) {
        let host = line.split('#').next().unwrap_or_default().trim().trim_matches(['[', ']']);
        ensure!(
            host.is_empty() || is_host(host),
            "line {number}: {host:?} is not the name or IP address of a machine, without a port"
        );
        if !host.is_empty() {
            hosts.push(host.to_owned());
        }
    }
    ensure!(!hosts.is_empty(), "no host is named");
    Ok(hosts)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blueprint() -> Blueprint {
        Blueprint {
            reaches: 3,
            stations: 3,
            witnesses: 2,
            relays: 1,
            group_size: None,
            period_ms: 5000,
            delta_ms: 150,
            tolerance_mm: Some(500),
            traces: Traces::Given("traces".into()),
            trace_start_ms: 0,
            hosts: vec!["a".into(), "b".into()],
            base_port: 7000,
            uplink_kbit_s: None,
        }
    }

    #[test]
    fn every_groups_ticks_are_spread_over_the_whole_period() {
        let grouped = Blueprint { reaches: 4, group_size: Some(2), ..blueprint() };
        let phases_ms = [1, 2, 3, 4].map(|reach| grouped.schedule(ReachId(reach)).phase_ms);
        assert_eq!(phases_ms, [0, 2500, 1250, 3750]);
    }

    #[test]
    fn processes_are_dealt_over_hosts_and_ports_in_turn() {
        let plan = blueprint().plan().unwrap();
        let placed: Vec<_> =
            plan.sites.iter().map(|site| format!("{} {}", site.name, site.address())).collect();
        assert_eq!(placed[..2], ["r01-s01 a:7000", "r01-s02 b:7001"]);
        assert_eq!(placed[8..], ["r03-s03 a:7008", "w1 b:7009", "w2 a:7010", "relay1 b:7011"]);
    }

    #[test]
    fn each_group_has_its_own_witnesses_and_relays() {
        let plan = Blueprint { group_size: Some(2), ..blueprint() }.plan().unwrap();
        let names = |reach, role| -> Vec<_> {
            plan.serving(ReachId(reach), role).map(|site| site.name.as_str()).collect()
        };
        assert_eq!(names(2, Role::Witness), ["w1", "w2"]);
        assert_eq!(names(3, Role::Witness), ["w3", "w4"]);
        assert_eq!(names(3, Role::Relay), ["relay2"]);
    }

    #[test]
    fn a_national_basin_has_even_groups_and_gives_no_address_twice() {
        for hosts in [vec![Blueprint::LOOPBACK], vec!["a", "b", "a", "c", "d", "e", "f", "g", "h"]]
        {
            let hosts = hosts.into_iter().map(String::from).collect();
            let national = Blueprint { reaches: 3334, stations: 30, hosts, ..blueprint() };
            let sites = national.plan().unwrap().sites;
            let addresses = std::collections::BTreeSet::from_iter(sites.iter().map(Site::address));
            assert_eq!(addresses.len(), 3334 * 30 + 17 * 3);
            assert!(sites.iter().all(|it| it.port < 32_768));
            let mut relays = sites.iter().filter(|it| it.role == Role::Relay);
            assert!(relays.all(|it| (180..=200).contains(&it.reaches.len())));
        }
    }

    #[test]
    fn the_last_port_may_be_used_but_not_passed() {
        let plan = Blueprint { base_port: 65_524, ..blueprint() }.plan().unwrap();
        assert_eq!(plan.site("relay1").unwrap().port, u16::MAX);
        assert!(Blueprint { base_port: 65_525, ..blueprint() }.plan().is_err());
    }

    #[test]
    fn ticks_are_spread_over_the_period() {
        assert_eq!([1, 2, 3].map(|n| blueprint().schedule(ReachId(n)).phase_ms), [0, 1666, 3333]);
    }

    #[test]
    fn a_hosts_file_may_have_comments_but_no_ports() {
        let hosts = parse_hosts("a.example # north\r\n\n10.0.0.2\n[::1]").unwrap();
        assert_eq!(hosts, ["a.example", "10.0.0.2", "::1"]);
        assert!(parse_hosts("a\nb:7000").unwrap_err().to_string().starts_with("line 2"));
        assert!(parse_hosts("# nobody\n").is_err());
    }
}
