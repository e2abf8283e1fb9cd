"""A carrier's NAT, in namespaces of its own. Only ever inside the run's own namespace.

    the run's namespace           the router                 the field
    witnesses, relays, clients -- masquerade, random ports -- stations

The router lets in only answers, and in the field nothing can reach a station's port either.
"""

import json
import subprocess
import sys

from . import sandbox
from .basin import RigError

PUBLIC_NET, PRIVATE_NET = "198.51.100", "100.64.0"
FIRST_PUBLIC_HOST = 10
ROUTER_RULES = """
table ip carrier {
    chain translate { type nat hook postrouting priority 100
        oifname "outer" masquerade fully-random
    }
    chain forward { type filter hook forward priority 0; policy drop
        iifname "inner" accept
        ct state established accept
        counter
    }
    chain input { type filter hook input priority 0; policy drop; }
}
"""
FIELD_RULES = """
table ip field {
    chain input { type filter hook input priority 0
        iifname "lo" drop
    }
}
"""


class _Namespace:
    """It lasts until the input of the process that holds it is closed."""

    def __init__(self):
        argv = ["unshare", "--net", sys.executable, "-uc", "print(); open(0).read()"]
        self._holder = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._holder.stdout.readline()
        self.pid = self._holder.pid

    def wrap(self, argv: list[str]) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.pid}/ns/net", *argv]

    def run(self, script: str, stdin: str = "") -> str:
        return _run(self.wrap(["sh", "-ec", script]), stdin)

    def close(self) -> None:
        self._holder.communicate()


class Carrier:
    servers_host = f"{PUBLIC_NET}.1"
    stations_host = f"{PRIVATE_NET}.2"

    def __enter__(self) -> "Carrier":
        if not sandbox.is_inside():
            raise RigError("refusing to add links outside a network namespace of our own")
        self._router, self._field = _Namespace(), _Namespace()
        self._public_host = FIRST_PUBLIC_HOST
        # The route inwards lets a probe get as far as the router's filter.
        inwards = f"""
            ip link add name internet type veth peer name outer netns {self._router.pid}
            ip address add {self.servers_host}/24 dev internet
            ip link set internet up
            ip route add {PRIVATE_NET}.0/24 via {self.public_address}
        """
        _run(["sh", "-ec", inwards])
        routing = f"""
            ip link add name inner type veth peer name radio netns {self._field.pid}
            ip address add {self.public_address}/24 dev outer
            ip address add {PRIVATE_NET}.1/24 dev inner
            ip link set outer up
            ip link set inner up
            echo 1 >/proc/sys/net/ipv4/ip_forward
            echo 1 >/proc/sys/net/ipv4/conf/outer/promote_secondaries
            nft -f -
        """
        self._router.run(routing, ROUTER_RULES)
        outwards = f"""
            ip address add {self.stations_host}/24 dev radio
            ip link set lo up
            ip link set radio up
            ip route add default via {PRIVATE_NET}.1
            nft -f -
        """
        self._field.run(outwards, FIELD_RULES)
        return self

    def __exit__(self, *_) -> None:
        self._field.close()
        self._router.close()

    @property
    def public_address(self) -> str:
        return f"{PUBLIC_NET}.{self._public_host}"

    def beside_stations(self, argv: list[str]) -> list[str]:
        return self._field.wrap(argv)

    def change_address(self) -> None:
        """Tells nobody. The kernel forgets every mapping of the address that it loses."""
        old = self.public_address
        self._public_host += 1
        self._router.run(
            f"ip address add {self.public_address}/24 dev outer; ip address del {old}/24 dev outer"
        )

    def refused_packets(self) -> int:
        """How many tried to get in unasked."""
        listing = json.loads(self._router.run("nft --json list chain ip carrier forward"))
        steps = (s for each in listing["nftables"] if "rule" in each for s in each["rule"]["expr"])
        return sum(step["counter"]["packets"] for step in steps if "counter" in step)


def _run(argv: list[str], stdin: str = "") -> str:
    done = subprocess.run(argv, input=stdin, capture_output=True, text=True)
    if done.returncode != 0:
        raise RigError(f"{argv}: {done.stderr}")
    return done.stdout
