"""Partitions, as nftables rules on the peer ports. Only ever inside the run's own namespace."""

import contextlib
import json
import subprocess
from collections.abc import Iterator

from ..cluster import Process
from . import sandbox
from .basin import RigError

TABLE = "inet basincheck"
LEAST_BURST_PACKETS = 200


def cut(near: list[Process], far: list[Process], one_way: bool) -> None:
    """Drops what `near` sends to `far` and, unless one way, what comes back."""
    directions = [(near, far)] if one_way else [(near, far), (far, near)]
    rules = "\n".join(
        f"udp sport {_ports(source)} udp dport {_ports(target)} counter drop"
        for source, target in directions
    )
    _filter(TABLE, rules)


def heal() -> int:
    """Removes the cut, and returns how many packets it dropped."""
    entries = json.loads(_nft("--json", "list", "table", *TABLE.split()))["nftables"]
    steps = (step for entry in entries if "rule" in entry for step in entry["rule"]["expr"])
    dropped = sum(step["counter"]["packets"] for step in steps if "counter" in step)
    _nft("delete", "table", *TABLE.split())
    return dropped


@contextlib.contextmanager
def narrowed(process: Process, sent_per_s: int, received_per_s: int) -> Iterator[None]:
    """Drops its packets beyond these rates, with a queue's worth of slack for bursts."""
    rules = "\n".join(
        f"udp {side} {_ports([process])} limit rate over {rate}/second "
        f"burst {max(LEAST_BURST_PACKETS, rate // 10)} packets drop"
        for side, rate in (("sport", sent_per_s), ("dport", received_per_s))
    )
    table = f"{TABLE}_{process.name}"
    _filter(table, rules)
    try:
        yield
    finally:
        _nft("delete", "table", *table.split())


def _filter(table: str, rules: str) -> None:
    if not sandbox.is_inside():
        raise RigError("refusing to change the firewall outside a network namespace of our own")
    chain = f"chain input {{\ntype filter hook input priority 0\n{rules}\n}}"
    _nft("-f", "-", script=f"table {table} {{\n{chain}\n}}\n")


def _ports(processes: list[Process]) -> str:
    return "{" + ", ".join(process.peer.rpartition(":")[2] for process in processes) + "}"


def _nft(*arguments: str, script: str = "") -> str:
    done = subprocess.run(["nft", *arguments], input=script, capture_output=True, text=True)
    if done.returncode != 0:
        raise RigError(f"nft: {done.stderr}")
    return done.stdout
