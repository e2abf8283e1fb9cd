"""The benchmark's interface. Versions are compared through it: add to it, but change nothing."""

import argparse
import random
from pathlib import Path

from ..rig.basin import RELEASE_BINARIES, Plan
from ..rig.links import PROFILES, UPLINKS_KBIT_S

DESCRIPTION = """Runs a basin, checks every answer, and prints its latency at a relay's client,
its missed epochs and what each station-epoch cost. Exits with 1 if any answer was wrong; an epoch
that is missed or late is a result, not a failure, unless --strict is given."""


def parse_options(arguments: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="scripts/bench",
        description=DESCRIPTION,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    _add_basin(parser.add_argument_group("the basin").add_argument)
    _add_run(parser.add_argument_group("the run").add_argument)
    _add_links(parser.add_argument_group("the links (default: loopback)").add_argument)
    _add_faults(parser.add_argument_group("faults").add_argument)
    _add_river(parser.add_argument_group("the river (default: fresh synthetic)").add_argument)
    options = parser.parse_args(arguments)
    if options.epochs < 1 or options.warm_up < 0 or options.relays < 1:
        parser.error("a run needs at least one epoch and one relay")
    if options.dead + options.liars >= options.stations:
        parser.error("--dead and --liars leave no station")
    has_liars = options.liars or options.lying_witness
    if options.attach and (options.dead or has_liars or options.kill or options.swap):
        parser.error("with --attach, inject faults yourself and log them in --faults")
    if options.attach and options.links:
        parser.error("with --attach, the basin keeps the links that it has")
    if options.nat and not options.links:
        parser.error("--nat needs --links")
    if not 0 <= options.burst_loss <= 100 or (options.burst_loss and not options.links):
        parser.error("--burst-loss is a percentage, and needs --links")
    if not 0 <= options.stalls <= 20 or (options.stalls != 1 and not options.links):
        parser.error("--stalls is at most 20, and needs --links")
    if options.rebooting and (options.attach or options.kill or options.swap):
        parser.error("--rebooting does not go with --attach, --kill or --swap")
    if options.flood_spread_mm and (options.flood or options.traces or options.pick != "first"):
        parser.error("--flood-spread-mm does not go with --flood, --traces or --pick random")
    if options.remap_ms is not None and (options.remap_ms < 1 or not options.nat):
        parser.error("--remap-ms is at least 1, and needs --nat")
    if options.restart_epochs is not None and (options.restart_epochs < 1 or options.attach):
        parser.error("--restart-epochs is at least 1, and does not go with --attach")
    options.uplink_kbit_s = UPLINKS_KBIT_S.get(options.links)
    if options.seed is None:
        options.seed = random.randrange(2**32)
    return options


def _add_basin(add) -> None:
    default = Plan()
    add("--reaches", type=int, default=default.reaches, help="reaches")
    add("--stations", type=int, default=default.stations, help="stations in each reach")
    add("--witnesses", type=int, default=default.witnesses, help="witnesses")
    add("--relays", type=int, default=default.relays, help="relays; the client uses the first")
    add("--period-ms", type=int, default=default.period_ms, help="the length of an epoch")
    add("--delta-ms", type=int, default=default.delta_ms, help="the delay bound")
    add("--tolerance-mm", type=int, default=default.tolerance_mm, help="the tolerance")
    add("--base-port", type=int, default=default.base_port, help="the first port")
    add("--bin", type=Path, default=RELEASE_BINARIES, help="where basin and basin-liar are")
    add("--attach", type=Path, metavar="CLUSTER_JSON", help="measure a basin that already runs")


def _add_run(add) -> None:
    add("--epochs", type=int, default=120, help="measured epochs of each reach")
    add("--warm-up", type=int, default=20, help="epochs before those; their misses are counted")
    add("--seed", type=int, help="for the traces, radios and --pick random; None draws one")
    add("--json", type=Path, metavar="FILE", help="also write the results here")
    add("--keep", type=Path, metavar="DIR", help="keep the history and the logs in this new place")
    # Makes a run a test of the deadline. Off, since a crowded machine makes answers late. Turn it
    # on where the cores are idle. No gain was measured (journal/speed/scale.md).
    add("--strict", action="store_true", help="fail on a late answer as on a wrong one")


def _add_links(add) -> None:
    add("--links", choices=PROFILES, help="give each node a radio; needs namespaces and TUN")
    # Gains a carrier's NAT. Off, since the first design cannot run behind one, and is compared.
    # Turn it on to test dialling out. It leaves the median round trip as it is: 66.4 ms, for 66.3
    # (journal/first-design/first-design-on-field.md).
    add("--nat", action="store_true", help="also put the stations behind a carrier's NAT")
    add("--remap-ms", type=int, help="the NAT gives each station new ports this often")
    add("--burst-loss", type=int, default=0, help="percent lost for a twelfth of a radio's time")
    add("--stalls", type=int, default=1, help="radios stall so many times as often as usual")


def _add_faults(add) -> None:
    add("--dead", type=int, default=0, help="stations of each reach, killed once it has its key")
    add("--liars", type=int, default=0, help="lying stations in each reach")
    # Gains the worst case that is promised. Off, since the baseline has no fault. Turn it on to
    # check the deadline. No gain was measured
    # (journal/bugs/agreement/bug-52-worst-liars-on-stalling-radios.md).
    add("--lying-witness", action="store_true", help="w1 lies too; it leads one epoch in four")
    add("--strategy", default="mixed", help="how they lie")
    add("--habits", default="", help="for `patient` liars: options as for `basin-sim measure`")
    add("--liar-error-mm", type=int, default=1000, help="how much too high their gauges read")
    add(
        "--pick",
        choices=("first", "random"),
        default="first",
        help="who lies and who is dead: by number, or at random",
    )
    add(
        "--kill",
        choices=("leader", "any"),
        help="mid-run: an epoch's first coordinator, or a station",
    )
    add("--rebooting", type=int, default=0, help="stations that are up for one epoch in three")
    add("--restart-epochs", type=int, help="restart the next witness once in so many epochs")
    # Gains the price of a swap, and tells the judge of it, which otherwise counted 303 wrong
    # answers (journal/first-design/first-design-performance.md). Off, since its bytes would hide an
    # epoch's.
    # Turn it on after a change to the ceremony.
    add("--swap", action="store_true", help="replace the last station of each reach mid-run")
    add("--faults", type=Path, metavar="FILE", help="with --attach: a log of faults, read last")


def _add_river(add) -> None:
    add("--traces", type=Path, metavar="DIR", help="a STATION.csv for each station")
    add("--flood", type=Path, metavar="CSV", help="one real gauge's record, for every reach")
    add("--flood-at", choices=("steepest", "peak"), default="steepest", help="mid-run moment")
    add(
        "--flood-spread-mm",
        type=int,
        help="after the warm-up it rises 600 mm a minute, with honest gauges so far apart",
    )
    add("--wave-seconds", type=float, default=60, help="how long its wave takes to cross a reach")
