"""Pings a server from many stations through the link proxy, to see what links it really gives."""

import argparse
import json
import resource
import selectors
import socket
import tempfile
import time
from pathlib import Path

from ..cluster import STATION, WITNESS
from ..rig import sandbox
from ..rig.links import PROFILES, Radios
from .results import percentile

SHARES = {"min": 1e-9, "p50": 0.5, "p90": 0.9, "p99": 0.99, "p99.9": 0.999, "max": 1}
PAYLOAD_BYTES = 56
PINGS_PER_S = 2000
LAST_ANSWER_S = 6


def bound_socket() -> socket.socket:
    bound = socket.socket(type=socket.SOCK_DGRAM)
    bound.bind(("127.0.0.1", 0))
    return bound


def describe(name: str, role: str, peer: socket.socket) -> dict:
    """An entry of `cluster.json`."""
    return {"name": name, "role": role, "peer": "{}:{}".format(*peer.getsockname())}


def ping(stations: list[socket.socket], server: socket.socket, count: int) -> list[float]:
    """The stations take turns, at a steady rate. Returns the round trips, in milliseconds."""
    ready, trips_ms = selectors.DefaultSelector(), []
    for each in (server, *stations):
        ready.register(each, selectors.EVENT_READ)

    def serve(until_s: float) -> None:
        while events := ready.select(until_s - time.monotonic()):
            for key, _ in events:
                payload, source = key.fileobj.recvfrom(PAYLOAD_BYTES)
                if key.fileobj is server:
                    server.sendto(payload, source)
                else:
                    trips_ms.append(1000 * (time.monotonic() - float(payload)))

    began_s = time.monotonic()
    for turn in range(count):
        serve(began_s + turn / PINGS_PER_S)
        payload = str(time.monotonic()).ljust(PAYLOAD_BYTES).encode()
        stations[turn % len(stations)].sendto(payload, server.getsockname())
    serve(time.monotonic() + LAST_ANSWER_S)
    return trips_ms


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/bench-links", description=__doc__)
    parser.add_argument("links", choices=PROFILES)
    parser.add_argument("--stations", type=int, default=1000, help="the tail needs many radios")
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--seed", type=int, default=0)
    # Shows what the NAT adds to a round trip: 66.4 ms, for 66.3
    # (journal/first-design/first-design-on-field.md).
    # Off, so that the link alone is measured. Turn it on after a change to the NAT.
    parser.add_argument("--nat", action="store_true")
    options = parser.parse_args()
    sandbox.enter(__spec__.name)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    server, stations = bound_socket(), [bound_socket() for _ in range(options.stations)]
    processes = [describe(f"s{index}", STATION, each) for index, each in enumerate(stations)]
    processes.append(describe("w1", WITNESS, server))
    count = options.seconds * PINGS_PER_S
    with tempfile.TemporaryDirectory() as directory:
        cluster_json, log = Path(directory, "cluster.json"), Path(directory, "links.jsonl")
        cluster_json.write_text(json.dumps({"processes": processes}))
        with Radios(options.links, cluster_json, log, options.seed, options.nat) as radios:
            trips_ms = ping(stations, server, count)
            lag_ms = max(report["lag_ms"] for report in radios.reports())
    print(f"{count} pings, {1 - len(trips_ms) / count:.2%} lost, proxy lag {lag_ms} ms at most")
    print(", ".join(f"{name} {percentile(trips_ms, it):.1f} ms" for name, it in SHARES.items()))


if __name__ == "__main__":
    main()
