"""Prints, every two seconds, what this machine and the basin's programs on it have used so far."""

import json
import sys
import time
from pathlib import Path


def programs(basin: str) -> list[Path]:
    found = []
    for path in Path("/proc").glob("[0-9]*"):
        try:
            if (path / "comm").read_text().startswith("basin") and basin in (path / "cmdline").read_text():
                found.append(path)
        except OSError:
            pass
    return found


def sample(basin: str) -> dict:
    user = system = queued_ns = 0
    for path in programs(basin):
        try:
            words = (path / "stat").read_text().rpartition(")")[2].split()
            user, system = user + int(words[11]), system + int(words[12])
            queued_ns += sum(int(it.read_text().split()[1]) for it in path.glob("task/*/schedstat"))
        except OSError:
            pass
    disks = [it.split() for it in Path("/proc/diskstats").read_text().splitlines()]
    udp = [it.split()[1:] for it in Path("/proc/net/snmp").read_text().splitlines() if it.startswith("Udp:")]
    return {
        "ms": round(time.time() * 1000),
        "cpu": [int(it) for it in Path("/proc/stat").read_text().split()[1:9]],
        "user": user,
        "system": system,
        "queued_ms": queued_ns // 10**6,
        "disk_ms": {it[2]: int(it[12]) for it in disks if int(it[12])},
        "udp": [int(it) for it in udp[1][:6]],
    }


while True:
    print(json.dumps(sample(sys.argv[1])), flush=True)
    time.sleep(2)
