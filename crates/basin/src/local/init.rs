//! `basin init`.

use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::Result;
use basin_cluster::{Blueprint, Traces, read_hosts};

use crate::local::traces::RiverArgs;
use crate::shared::settings::{Tolerance, warn_of_weak_settings};
use crate::shared::system::{now_ms, say};

#[derive(clap::Args)]
pub struct Args {
    /// Where to put the basin. It holds every secret, so give a host only DIR/for-hosts/HOST
    dir: PathBuf,
    /// Stretches of river, each with its own key and its own reading
    #[arg(long, default_value_t = Blueprint::DEFAULT_REACHES)]
    reaches: u16,
    /// Stations in each reach
    #[arg(long, default_value_t = Blueprint::DEFAULT_STATIONS)]
    stations: u16,
    /// Witnesses, which carry the stations' messages and settle each epoch
    #[arg(long, default_value_t = Blueprint::DEFAULT_WITNESSES)]
    witnesses: u16,
    /// Relays, which serve dams and residents
    #[arg(long, default_value_t = 2)]
    relays: u16,
    /// Give each group of this many reaches its own witnesses and relays [default: even groups, of
    /// 200 at most]
    #[arg(long, value_name = "REACHES")]
    group_size: Option<u16>,
    /// The time from one reading to the next
    #[arg(long, default_value_t = Blueprint::DEFAULT_PERIOD_MS)]
    period_ms: u64,
    /// The bound on a station's way to another through a witness, with processing and clock skew
    #[arg(long, default_value_t = Blueprint::DEFAULT_DELTA_MS)]
    delta_ms: u64,
    /// With too many stations out, miss an epoch rather than sign this far from the honest range;
    /// or "off"
    #[arg(long, default_value_t = Tolerance(Some(Blueprint::DEFAULT_TOLERANCE_MM)))]
    tolerance_mm: Tolerance,
    /// A directory with <station>.csv for each station [default: synthetic traces]
    #[arg(long, conflicts_with = "RiverArgs")]
    traces: Option<PathBuf>,
    /// The time of the traces' second 0 [default: now]
    #[arg(long, value_name = "UNIX_MS")]
    trace_start_ms: Option<u64>,
    /// Host names, one a line, over which the processes are dealt in turn [default: loopback]
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// Each process takes one port number from here upwards, for both UDP and TCP. Past 25,000
    /// processes, each host numbers its own, and loopback is 127.0.0.1, 127.0.0.2 and so on
    #[arg(long, default_value_t = 7000)]
    base_port: u16,
    /// A little less than the rate of a station's link, for later newcomers too [default: 4500]
    #[arg(long)]
    uplink_kbit_s: Option<NonZeroU32>,
    #[command(flatten, next_help_heading = "Synthetic traces")]
    river: RiverArgs,
}

pub fn run(args: Args) -> Result<()> {
    let hosts = args.hosts.as_deref().map(read_hosts).transpose()?;
    let blueprint = Blueprint {
        reaches: args.reaches,
        stations: args.stations,
        witnesses: args.witnesses,
        relays: args.relays,
        group_size: args.group_size,
        period_ms: args.period_ms,
        delta_ms: args.delta_ms,
        tolerance_mm: args.tolerance_mm.0,
        traces: args.traces.map_or_else(|| Traces::Synthetic(args.river.river()), Traces::Given),
        trace_start_ms: args.trace_start_ms.unwrap_or_else(now_ms),
        hosts: hosts.unwrap_or_else(|| vec![Blueprint::LOOPBACK.to_owned()]),
        base_port: args.base_port,
        uplink_kbit_s: args.uplink_kbit_s,
    };
    let (layout, plan) = basin_cluster::init(&args.dir, &blueprint)?;
    warn_of_weak_settings(blueprint.period_ms, blueprint.stations.into(), blueprint.timing());
    let (processes, dir) = (plan.sites.len(), args.dir.display());
    if plan.has_hosts() {
        return say(format_args!(
            "Provisioned {processes} processes. Copy {}/HOST to each host, and run `basin up` on it \
             there. Never copy {dir} itself: it holds every secret.",
            layout.hosts().display()
        ));
    }
    say(format_args!("Provisioned {processes} processes. Start them with `basin up {dir}`."))
}
