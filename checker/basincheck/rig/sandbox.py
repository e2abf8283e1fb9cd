"""Private network, mount and process namespaces for one run.

Inside them a run owns every port, its firewall rules and mounts touch nobody else, and the kernel
ends all its processes when it ends. Where they cannot be had, it borrows a block of free ports.
"""

import contextlib
import functools
import os
import shutil
import socket
import subprocess
import sys
from collections.abc import Iterator

MARKER = "BASINCHECK_SANDBOX"
BORROWED_PORTS = range(13_000, 32_000)
BLOCK_PORTS = 1_100


def wrap(argv: list[str]) -> list[str]:
    """The command, sandboxed. The shell stays as process 1, to reap whatever is orphaned."""
    return [
        *("setpriv", "--pdeathsig", "KILL", "unshare"),
        *(() if os.geteuid() == 0 else ("--user", "--map-root-user")),
        *("--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"),
        *("env", f"{MARKER}=1", f"PATH={_search_path()}"),
        *("sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh", *argv),
    ]


def enter(module: str) -> None:
    """Begins this program again in a sandbox, with the same arguments, unless it is in one."""
    if not is_inside():
        argv = wrap([sys.executable, "-m", module, *sys.argv[1:]])
        os.execvp(argv[0], argv)


def is_inside() -> bool:
    return MARKER in os.environ


@functools.cache
def is_available() -> bool:
    try:
        return subprocess.run(wrap(["true"]), capture_output=True).returncode == 0
    except FileNotFoundError:
        return False


def has_program(name: str) -> bool:
    return shutil.which(name, path=_search_path()) is not None


def _search_path() -> str:
    return f"{os.environ['PATH']}:/usr/sbin:/sbin"


@contextlib.contextmanager
def port_block() -> Iterator[int]:
    """The first of enough free ports for a full basin.

    An abstract socket claims them, because its name belongs to the same network as the ports.
    """
    if is_inside():
        yield BORROWED_PORTS.start
        return
    for base in BORROWED_PORTS[:-BLOCK_PORTS:BLOCK_PORTS]:
        with socket.socket(socket.AF_UNIX) as claim:
            try:
                claim.bind(f"\0basincheck-ports-{base}")
                _probe(range(base, base + BLOCK_PORTS))
            except OSError:
                continue
            yield base
            return
    raise OSError(f"no {BLOCK_PORTS} free ports in a row within {BORROWED_PORTS}")


def _probe(ports: range) -> None:
    for port in ports:
        for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
            with socket.socket(type=kind) as probe:
                # As the servers do. Otherwise a block is lost for a minute after each use.
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, kind == socket.SOCK_STREAM)
                probe.bind(("127.0.0.1", port))
