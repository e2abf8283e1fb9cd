"""Runs a basin of small reaches, holds its relay to two cores, and sends it a crowd."""

import argparse
import contextlib
import os
import random
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from ..client.http import get
from ..client.survey import await_keys
from ..history import HistoryWriter, now_ms
from ..judge.outages import Limits
from ..reading import Reach
from ..rig.basin import Basin, Plan, RigError, exit_on_signals, kill_and_wait
from ..rig.rivers import Gauges, synthetic_river
from ..rig.usage import cpu_ms, memory_bytes
from . import subscribers, wrk
from .nginx import nginx

RELAY = "relay1"
RELAY_CORES = 2
TRACE_SECONDS = 3600
CONNECT_MS = 5000
STALLED_SUBSCRIBERS = 100


def popular(reaches: list[Reach]) -> list[Reach]:
    """Each reach as often as Zipf's law with exponent 2 has it: two get three quarters."""
    ranked = enumerate(reaches, 1)
    drawn = [reach for rank, reach in ranked for _ in range(max(1, 1000 // rank**2))]
    random.Random(0).shuffle(drawn)
    return drawn


def start(basin: Basin, directory: Path) -> list[Reach]:
    draw, plan = random.Random(0), basin.plan
    (traces := directory / "traces").mkdir()
    for reach in plan.reach_names():
        Gauges(TRACE_SECONDS).write(traces, plan.station_names(reach), synthetic_river(draw), draw)
    with HistoryWriter(directory / "history.jsonl") as history:
        start_by_ms = basin.launch(traces, history).began_ms + Limits(plan.period_ms).start_ms
    reaches = list(await_keys(basin.cluster, start_by_ms).values())
    restart_on_own_cores(basin)
    relay = basin.cluster.processes[RELAY]
    while any(get(relay, f"/v1/reaches/{each.reach}/latest").status != 200 for each in reaches):
        if now_ms() > start_by_ms:
            raise RigError("the relay does not have a reading of every reach")
        time.sleep(0.5)
    return reaches


def restart_on_own_cores(basin: Basin) -> None:
    """The clients, which inherit this process's cores, get all the others."""
    cores = sorted(os.sched_getaffinity(0))
    kill_and_wait(basin.pids([RELAY]))
    os.sched_setaffinity(0, cores[-RELAY_CORES:])
    basin.start(RELAY)
    os.sched_setaffinity(0, cores[:-RELAY_CORES] or cores)


def poll(basin: Basin, directory: Path, crowd: list[Reach], seconds: int) -> int:
    """Returns the number of failed requests."""
    relay, errors = basin.cluster.processes[RELAY].http, 0
    paths = [f"/v1/reaches/{reach.reach}/latest" for reach in crowd]
    for clients in (64, 512):
        load = wrk.load(relay, paths, clients, seconds, threads=2)
        print(f"relay, {clients:4} clients: {load}")
        errors += load.errors + load.over_2_s
    cache = f"127.0.0.1:{basin.plan.base_port - 1}"
    with nginx(directory / "nginx", cache, relay) as log:
        for clients in (20, 200, 2000):
            log.write_text("")
            began_cpu_ms = cpu_ms(basin.pid(RELAY))
            load = wrk.load(cache, paths, clients, seconds, threads=2)
            passed_on = len(log.read_text().splitlines()) / seconds
            used_ms = (cpu_ms(basin.pid(RELAY)) - began_cpu_ms) / seconds
            print(f"nginx, {clients:4} clients: {load}")
            print(f"    the relay: {passed_on:.1f} requests/s, {used_ms:.1f} ms of CPU a second")
            errors += load.errors + load.over_2_s
    return errors


def stream(basin: Basin, crowd: list[Reach], count: int, seconds: int) -> int:
    """Returns the number of readings that a subscriber should have had, and did not."""
    relay, following = basin.cluster.processes[RELAY].http, random.Random(0).choices(crowd, k=count)
    from_ms = now_ms() + CONNECT_MS
    until_ms = from_ms + seconds * 1000 + basin.plan.period_ms
    with contextlib.ExitStack() as stack:
        for reach in crowd[:STALLED_SUBSCRIBERS]:
            stack.enter_context(subscribers.subscribe(relay, reach.reach, last_event_id=0))
        arrivals = subscribers.listen(relay, following, until_ms)
    lags_ms, expected = [], 0
    for reach, followers in Counter(following).items():
        for epoch in range(reach.epoch_at(from_ms) + 1, reach.epoch_at(until_ms)):
            times_ms = sorted(arrivals[reach.reach, epoch])
            lags_ms += [time_ms - times_ms[0] for time_ms in times_ms]
            expected += followers
    lags_ms.sort()
    p50, p99, most = (lags_ms[(len(lags_ms) - 1) * percent // 100] for percent in (50, 99, 100))
    peak_mib = memory_bytes(basin.pid(RELAY), "VmHWM") / 2**20
    print(f"{count} subscribers and {STALLED_SUBSCRIBERS} that never read: ", end="")
    print(f"{len(lags_ms)} of {expected} readings, relay's peak memory {peak_mib:.0f} MiB")
    print(f"    after the first to get it: p50 {p50:.0f} ms, p99 {p99:.0f} ms, max {most:.0f} ms")
    return abs(expected - len(lags_ms))


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-crowd", description=__doc__)
    parser.add_argument("--reaches", type=int, default=32)
    parser.add_argument("--seconds", type=int, default=15, help="of each measurement")
    parser.add_argument("--subscribers", type=int, default=10_000)
    parser.add_argument("--base-port", type=int, default=7001, help="nginx takes the one before")
    options = parser.parse_args()
    plan = Plan(options.reaches, stations=4, witnesses=1, relays=1, base_port=options.base_port)
    exit_on_signals()
    with tempfile.TemporaryDirectory() as name, Basin(Path(name, "basin"), plan) as basin:
        # nginx's workers drop their privileges, and must still reach its cache.
        os.chmod(name, 0o755)
        crowd = popular(start(basin, Path(name)))
        errors = poll(basin, Path(name), crowd, options.seconds)
        errors += stream(basin, crowd, options.subscribers, options.seconds)
    return int(errors > 0)


if __name__ == "__main__":
    sys.exit(main())
