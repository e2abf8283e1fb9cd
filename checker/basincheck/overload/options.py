"""The options of `scripts/bench-overload`."""

import argparse
from pathlib import Path

from ..rig.basin import RELEASE_BINARIES, Plan

DESCRIPTION = """Founds a basin whose stations share a few processes, and measures it in calm. Then
it may kill a witness, give each witness only a part of what it has needed, and take all stations
away and bring them back. The checker judges every answer, and the exit status is 1 if one was
wrong."""
ON_SEVERAL_MACHINES = """Lay the basin out once with --lay-out --keep DIR and the three lists of
hosts. Copy DIR to every machine, and run the same command on each, with --host in place of --lay-
out. Their clocks keep them in step. Each prints its own costs, and a relay's machine judges that
relay's reaches."""
LIMITS = ("cpu", "quota", "link", "disk")
ON_LIMITS = """A witness that is short of `cpu` shares a CPU with a busy loop, as on a crowded host,
and has the threads of a machine of one core unless --witness-cpus gives it more. A `quota` is
harsher: it freezes the witness for a part of every 20 ms, and leaves it a thread for each CPU."""


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "scripts/bench-overload", description=DESCRIPTION, epilog=ON_LIMITS
    )
    add = parser.add_argument_group("the basin").add_argument
    add("--bin", type=Path, default=RELEASE_BINARIES, help="the directory of the programs")
    add("--reaches", type=int, default=32)
    add("--stations", type=int, default=Plan.stations)
    add("--witnesses", type=int, default=Plan.witnesses, help="of each group")
    add("--group-size", type=int, help="so many reaches share witnesses and a relay [all]")
    add("--period-ms", type=int, default=Plan.period_ms)
    add("--processes", type=int, help="that the stations share [one for each of their CPUs]")
    add("--witness-cpus", type=int, help="each witness has so many to itself [all are shared]")
    add("--witness-threads", type=int, help="each witness counts so many cores [see below]")
    add("--keep", type=Path, metavar="DIR", help="keep the basin here, or use the one that is here")

    add = parser.add_argument_group("the traffic").add_argument
    add("--seed", type=int, default=1, help="picks the reaches below, and draws the rivers")
    add("--lying-reaches", type=int, default=0, help="so many have as many liars as may be")
    add("--strategy", default="patient", help="of those liars [patient]")
    add("--noisy-reaches", type=int, default=0, help="so many others have far costlier liars")
    add("--noisy-strategy", default="flood", help="of those liars [flood]")
    add("--flooded-reaches", type=int, default=0, help="so many rivers rise, and the rest are calm")
    add("--rise-mm-per-min", type=float, default=100, help="of those rivers [100]")
    add("--minutes", type=int, default=20, help="how long the traces last [20]")

    add = parser.add_argument_group("the run, in this order").add_argument
    add("--warm-up", type=int, default=4, help="epochs after the last key [4]")
    add("--calm-epochs", type=int, default=4, help="in which the witnesses' need is measured [4]")
    add("--power-cut", action="store_true", help="kill w1 and some stations, at --busy")
    add("--dead-witness", action="store_true", help="kill w1, and measure the need again")
    add("--times", type=float, nargs="*", default=[2], help="overloads: need over supply [2]")
    add("--short-of", choices=LIMITS, default="cpu", help="see below; each takes root [cpu]")
    add("--epochs", type=int, default=12, help="of each overload [12]")
    add("--away-s", type=float, default=0, help="freeze every station for so long")
    add("--recovery-epochs", type=int, default=6, help="after each overload, and the return [6]")
    add("--busy", type=float, help="need over supply in those epochs, like 0.75 [no limit]")
    add("--ask", metavar="COMMAND", help="run late in each span, with $BASIN as the directory")
    add("--faults", type=Path, metavar="FILE", help="a log of faults from outside, read last")
    add("--json", type=Path, metavar="FILE", help="write each reach's epochs and costs here")

    add = parser.add_argument_group("several machines", ON_SEVERAL_MACHINES).add_argument
    add("--station-hosts", nargs="+", default=[], help="they take turns")
    add("--witness-hosts", nargs="+", default=[], help="one for each witness")
    add("--relay-hosts", nargs="+", default=[], help="one for each group")
    add("--lay-out", action="store_true", help="start nothing")
    add("--host", help="which of the hosts this machine is")

    options = parser.parse_args()
    options.group_size = min(options.group_size or options.reaches, options.reaches)
    if min(options.group_size, options.calm_epochs, options.epochs, options.recovery_epochs) < 1:
        parser.error("there must be a reach, and an epoch in each span")
    if any(times <= 0 for times in options.times):
        parser.error("--times must be over 0")
    if (
        max(options.lying_reaches + options.noisy_reaches, options.flooded_reaches)
        > options.reaches
    ):
        parser.error("there are not so many reaches")
    if (options.lay_out or options.host) and not options.keep:
        parser.error("--lay-out and --host need --keep")
    if options.host and options.short_of == "link":
        parser.error("--short-of link changes the firewall, so it runs on one machine's loopback")
    if options.power_cut and options.dead_witness:
        parser.error("--power-cut kills a witness already, so leave out --dead-witness")
    if options.short_of == "cpu" and (options.times or options.busy) and not options.witness_cpus:
        options.witness_threads = options.witness_threads or 1
    groups = -(-options.reaches // options.group_size)
    given = bool(options.station_hosts), len(options.witness_hosts), len(options.relay_hosts)
    if any(given) and given != (True, groups * options.witnesses, groups):
        parser.error(
            f"name hosts for stations, {groups * options.witnesses} witnesses and {groups} relays"
        )
    return options
