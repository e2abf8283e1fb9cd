"""Delay and loss for the peers' packets. Only ever inside the run's own namespace.

Not every kernel has `netem`. So all UDP is routed to a TUN device, and a process hands each packet
back when it is due. HTTP is not slowed. `Links` treats all packets alike, and a fault test can
change it as it goes. `Radios` gives each node a radio of its own, from a profile of `basin-links`.
"""

import contextlib
import fcntl
import heapq
import json
import os
import random
import select
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import astuple, dataclass
from pathlib import Path
from typing import BinaryIO

from . import sandbox
from .basin import RELEASE_BINARIES, RigError

PROFILES = "wired", "cellular", "field", "lte-m", "satellite"
UPLINKS_KBIT_S = {"lte-m": 90, "satellite": 900}
"""What an operator tells the stations, where a link is slower than they assume."""
DEVICE = "links"
MTU_BYTES = 60_000
CARRIERS = 3
TUNSETIFF = 0x400454CA
TUN_FLAGS = 0x1101
"""`IFF_TUN`, `IFF_NO_PI` and `IFF_MULTI_QUEUE`, which deals the flows among the carriers."""
BEAT_S = 0.001
NOTABLE_LAG_S = 0.05
ROUTING = f"""
ip link set {DEVICE} mtu {MTU_BYTES} txqueuelen 30000 up
for setting in route_localnet accept_local; do
    echo 1 >/proc/sys/net/ipv4/conf/{DEVICE}/$setting
done
for device in all {DEVICE}; do echo 0 >/proc/sys/net/ipv4/conf/$device/rp_filter; done
ip route add default dev {DEVICE} src 127.0.0.1 table 1
ip rule add priority 2 lookup local
ip rule add priority 1 iif lo ipproto udp lookup 1
ip rule delete priority 0
"""


@dataclass(frozen=True)
class Link:
    """Each packet takes half of a round trip that is drawn from this range, unless it is lost."""

    shortest_ms: float
    longest_ms: float
    loss: float = 0


class Links:
    """The routes stay until the namespace ends, so this is entered once."""

    def __init__(self, usual: Link):
        self.usual = usual

    def __enter__(self) -> "Links":
        self._carriers = [_start_carrier() for _ in range(CARRIERS)]
        self.set(self.usual)
        subprocess.run(["sh", "-ec", ROUTING], check=True)
        return self

    def __exit__(self, *_) -> None:
        for carrier in self._carriers:
            carrier.communicate()

    def set(self, link: Link) -> None:
        for carrier in self._carriers:
            carrier.stdin.write(f"{' '.join(map(str, astuple(link)))}\n".encode())


class Radios:
    """Entered once, like `Links`, and before the basin is started."""

    def __init__(
        self,
        profile: str,
        cluster_json: Path,
        log: Path,
        seed: int,
        nat: bool = False,
        *,
        remap_ms: int | None = None,
        burst_loss: int = 0,
        stalls: int = 1,
    ):
        options = [f"--seed={seed}", f"--burst-loss={burst_loss}", *(["--nat"] if nat else [])]
        options += [f"--remap-ms={remap_ms}"] if remap_ms else []
        options += [f"--stalls={stalls}"] if stalls != 1 else []
        self._argv = [RELEASE_BINARIES / "basin-links", profile, cluster_json, *options]
        self._log = log

    def __enter__(self) -> "Radios":
        with _open_device() as device, open(self._log, "w") as log:
            self._proxy = subprocess.Popen(self._argv, stdin=device, stdout=log)
        _hurry(self._proxy.pid)
        subprocess.run(["sh", "-ec", ROUTING], check=True)
        return self

    def __exit__(self, *_) -> None:
        if self._proxy.poll() is not None:
            raise RigError(f"the link proxy stopped by itself, with {self._proxy.returncode}")
        self._proxy.kill()
        self._proxy.wait()

    def reports(self) -> list[dict]:
        """The proxy's counts, twice a second: `at_ms`, `lag_ms`, `strays` and `nodes`."""
        whole_lines = self._log.read_text().split("\n")[:-1]
        return [json.loads(line) for line in whole_lines]


@contextlib.contextmanager
def _open_device() -> Iterator[BinaryIO]:
    if not sandbox.is_inside():
        raise RigError("refusing to change the routes outside a network namespace of our own")
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), TUN_FLAGS))
        yield device


def _hurry(pid: int) -> None:
    """A network does not wait for the nodes' processors. `nice` counts only within one session."""
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(pid, os.SCHED_FIFO, os.sched_param(1))


def _start_carrier() -> subprocess.Popen:
    with _open_device() as device:
        argv = [sys.executable, "-u", "-m", __name__, str(device.fileno())]
        return subprocess.Popen(argv, stdin=subprocess.PIPE, pass_fds=[device.fileno()], bufsize=0)


def carry(device: int) -> None:
    """Takes a `Link` from each line of the input, until that ends. Says when it was slow itself."""
    _hurry(os.getpid())
    os.set_blocking(device, False)
    draw, link, carried, lagged_s = random.Random(), Link(0, 0), 0, 0.0
    waiting: list[tuple[float, bytes]] = []
    while True:
        watched, timeout_s = ([sys.stdin], BEAT_S) if waiting else ([sys.stdin, device], None)
        if sys.stdin in select.select(watched, [], [], timeout_s)[0]:
            lines = os.read(sys.stdin.fileno(), 4096).splitlines()
            if not lines:
                return print(f"a carrier took {time.process_time():.0f} s for {carried} packets")
            link = Link(*map(float, lines[-1].split()))
        now_s = time.time()
        with contextlib.suppress(BlockingIOError):
            while True:
                packet = os.read(device, MTU_BYTES)
                if draw.random() >= link.loss:
                    delay_s = draw.uniform(link.shortest_ms, link.longest_ms) / 2000
                    heapq.heappush(waiting, (now_s + delay_s, packet))
        if waiting and now_s - waiting[0][0] > NOTABLE_LAG_S and now_s > lagged_s + 1:
            lagged_s = now_s
            print(f"a carrier lagged {1000 * (now_s - waiting[0][0]):.0f} ms at {now_s:.1f}")
        while waiting and waiting[0][0] <= now_s:
            os.write(device, heapq.heappop(waiting)[1])
            carried += 1


if __name__ == "__main__":
    carry(int(sys.argv[1]))
