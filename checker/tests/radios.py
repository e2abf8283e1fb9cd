"""Sockets behind the link proxy. `test_links.py` runs each function in a sandbox, by its name."""

import contextlib
import json
import os
import socket
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from basincheck.bench.ping import bound_socket, describe
from basincheck.rig.links import Radios

PAYLOAD = bytes(72)
PACKET_BYTES = 100
"""With its headers."""
COPIES = 10
"""So that loss cannot take them all."""
QUIET_S = 2


@contextlib.contextmanager
def radios(directory: Path, processes: list[dict], nat: bool) -> Iterator[Radios]:
    cluster_json = directory / "cluster.json"
    cluster_json.write_text(json.dumps({"processes": processes}))
    with Radios("cellular", cluster_json, directory / "links.jsonl", seed=1, nat=nat) as running:
        yield running


def send(sender: socket.socket, address: tuple, receiver: socket.socket) -> list[tuple]:
    """From where each copy that arrives seems to come."""
    began_s, sources = time.monotonic(), []
    for _ in range(COPIES):
        sender.sendto(PAYLOAD, address)
    receiver.settimeout(QUIET_S)
    with contextlib.suppress(TimeoutError):
        while True:
            payload, source = receiver.recvfrom(PACKET_BYTES)
            assert payload == PAYLOAD and time.monotonic() - began_s >= 0.04
            sources.append(source)
    return sources


def stations_reach_each_other_and_their_bytes_are_counted(directory: Path) -> None:
    one, other, stranger = bound_socket(), bound_socket(), bound_socket()
    processes = [describe("s1", "station", one), describe("s2", "station", other)]
    with radios(directory, processes, nat=False) as links:
        sources = send(one, other.getsockname(), other)
        assert set(sources) == {one.getsockname()}
        assert not send(stranger, other.getsockname(), other)
        report = links.reports()[-1]
    assert report["strays"] == COPIES
    assert report["nodes"] == {
        "s1": {"sent": COPIES * PACKET_BYTES, "received": 0},
        "s2": {"sent": 0, "received": len(sources) * PACKET_BYTES},
    }


def a_station_behind_nat_dials_out_from_any_port_and_hears_only_answers(directory: Path) -> None:
    dialler, neighbour, witness, other_witness = (bound_socket() for _ in range(4))
    (directory / "pid").write_text(f"{os.getpid()}\n")
    processes = [
        {"name": "s1", "role": "station", "peer": None, "pid_file": str(directory / "pid")},
        describe("s2", "station", neighbour),
        describe("w1", "witness", witness),
        describe("w2", "witness", other_witness),
    ]
    with radios(directory, processes, nat=True) as links:
        (outer,) = set(send(dialler, witness.getsockname(), witness))
        assert outer != dialler.getsockname()
        answers = send(witness, outer, dialler)
        assert set(answers) == {witness.getsockname()}
        assert not send(other_witness, outer, dialler)
        assert not send(witness, dialler.getsockname(), dialler)
        assert not send(neighbour, dialler.getsockname(), dialler)
        counted = links.reports()[-1]["nodes"]["s1"]
    assert counted == {"sent": COPIES * PACKET_BYTES, "received": len(answers) * PACKET_BYTES}


if __name__ == "__main__":
    globals()[sys.argv[1]](Path(sys.argv[2]))
