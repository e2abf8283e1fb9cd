"""Slow and lossy links. Not every kernel has `netem`, so all UDP goes through a TUN device, and a
process of its own hands each packet back when it is due. HTTP is not slowed."""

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

TUNSETIFF, TUN_WITHOUT_INFO = 0x400454CA, 0x1001
ROUTES = """
ip link set radio mtu 60000 txqueuelen 30000 up
echo 1 >/proc/sys/net/ipv4/conf/radio/route_localnet
echo 1 >/proc/sys/net/ipv4/conf/radio/accept_local
echo 0 >/proc/sys/net/ipv4/conf/radio/rp_filter
echo 0 >/proc/sys/net/ipv4/conf/all/rp_filter
ip route add default dev radio src 127.0.0.1 table 1
ip rule add priority 2 lookup local
ip rule add priority 1 iif lo ipproto udp lookup 1
ip rule delete priority 0
"""


class Links:
    def __init__(self, seed):
        with open("/dev/net/tun", "r+b", buffering=0) as device:
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"radio", TUN_WITHOUT_INFO))
            self.carrier = subprocess.Popen([sys.executable, __file__, str(device.fileno()), seed], bufsize=0,
                                            stdin=subprocess.PIPE, pass_fds=[device.fileno()])
        subprocess.run(["sh", "-ec", ROUTES], check=True)

    def set(self, port, delay_ms=(0, 0), loss=0, stall_ms=(0, 0)):
        """Each packet from or to this port takes a delay from the range, or is lost. Those that are
        sent between the two times of `stall_ms` wait for the second."""
        self.carrier.stdin.write(json.dumps([port, delay_ms, loss, stall_ms]).encode() + b"\n")


def carry(device, dice):
    links, waiting, orders = {}, [], b""
    while True:
        wait_s = max(0, waiting[0][0] / 1000 - time.time()) if waiting else None
        ready, now = select.select([0, device], [], [], wait_s)[0], time.time() * 1000
        if 0 in ready:
            if not (more := os.read(0, 65536)):
                return
            *lines, orders = (orders + more).split(b"\n")
            links |= {port: link for port, *link in map(json.loads, lines)}
        if device in ready:
            packet, due, is_lost = os.read(device, 65536), now, False
            for port in struct.unpack_from(">HH", packet, (packet[0] & 15) * 4):
                delay_ms, loss, (since, until) = links.get(port, ((0, 0), 0, (0, 0)))
                due = max(due, until if since <= now else 0) + dice.uniform(*delay_ms)
                is_lost |= dice.random() < loss
            if not is_lost:
                heapq.heappush(waiting, (due, now, packet))
        while waiting and waiting[0][0] <= now:
            os.write(device, heapq.heappop(waiting)[-1])


if __name__ == "__main__":
    carry(int(sys.argv[1]), random.Random(sys.argv[2]))
