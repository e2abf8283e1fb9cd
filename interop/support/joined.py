"""A basin that is set up as the runbooks say: a desk, and sites that have run `basin join`."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from basincheck.rig.basin import kill_and_wait

from .system import BASIN, free_port, get_json, status_of, wait_for

WITNESSES = ["w1", "w2", "w3", "w4", "w5"]
STATIONS = 3
PERIOD_MS = 1000


class Joined:
    def __init__(self, directory: Path):
        self.directory, self.desk = directory, directory / "desk"
        self.enrolment = self.desk / "basin.enrolment"
        self.addresses: dict[str, str] = {}

    def attempt(self, *words: object) -> subprocess.CompletedProcess:
        argv = [str(BASIN), *map(str, words)]
        return subprocess.run(argv, cwd=self.directory, capture_output=True, text=True, timeout=200)

    def run(self, *words: object) -> str:
        ended = self.attempt(*words)
        assert ended.returncode == 0, ended.stdout + ended.stderr
        return ended.stdout

    def address(self, name: str) -> str:
        return self.addresses.get(name) or self.addresses.setdefault(
            name, f"127.0.0.1:{free_port()}"
        )

    def home(self, name: str) -> Path:
        return self.directory / "sites" / name

    def config(self, name: str) -> Path:
        return self.home(name) / "config.toml"

    def url(self, path: str, server: str = "relay1") -> str:
        return f"http://{self.address(server)}{path}"

    def latest(self, reach: str = "r01", server: str = "relay1") -> dict:
        return get_json(self.url(f"/v1/reaches/{reach}/latest", server))

    def join(self, name: str, *options: object) -> str:
        """Also starts a site again. Returns the line for the desk."""
        role = "witness" if name[0] == "w" else "relay" if name.startswith("relay") else "station"
        sensor = ["--sensor=sensor.toml"] if role == "station" else []
        where = f"--dir={self.home(name)}", f"--address={self.address(name)}"
        return self.run("join", self.enrolment, role, name, *where, *sensor, *options)

    def admit(self, *names: str, options: tuple[str, ...] = ()) -> None:
        words = [word for name in names for word in self.join(name, *options).split()]
        wait_for(
            "their applications", lambda: not self.attempt("confirm", "desk", *words).returncode
        )

    def kill(self, *names: str) -> None:
        files = [self.home(name) / "pid" for name in names]
        pids = [int(it.read_text()) for it in files if it.exists()]
        kill_and_wait([pid for pid in pids if self._is_own(pid)])

    def _is_own(self, pid: int) -> bool:
        with contextlib.suppress(OSError):
            return os.fsencode(self.directory) in Path(f"/proc/{pid}/cmdline").read_bytes()
        return False

    def wait_until_healthy(self, name: str) -> None:
        wait_for(f"the health of {name}", lambda: status_of(self.url("/healthz", name)) == 200)

    def charter(self, reach: str, servers: list[str], *options: str) -> None:
        """Steps 3 to 6 of commission-a-reach.md, once the servers have joined."""
        self.admit(*(f"{reach}-s{1 + it:02}" for it in range(STATIONS)))
        sizes = f"--stations={STATIONS}", f"--period-ms={PERIOD_MS}", "--delta-ms=60"
        self.run("charter", "desk", reach, *sizes, *options, "--yes")
        self.run("enrol", "desk")
        for name in servers:
            self.join(name)

    def order(self, rows: str, *options: str) -> subprocess.CompletedProcess:
        """give-orders.md. The options are for `send`."""
        for name in "today.plan", "today.orders":
            (self.directory / name).unlink(missing_ok=True)
        (self.directory / "today.csv").write_text(rows)
        self.run("plan", "desk", "today.csv", "-o", "today.plan")
        self.run("order", "sign", "today.plan", "-o", "today.orders", "--yes")
        return self.attempt("order", "send", "today.orders", "--dir=desk", *options)

    def restore(self, witness: str, backup: Path | None = None) -> None:
        """The witness loses its disk, and comes back by restore-a-witness.md."""
        self.kill(witness)
        kept = shutil.copy(self.home(witness) / "identity.key", self.directory / "kept.key")
        shutil.rmtree(self.home(witness))
        self.run("enrol", "desk")
        self.home(witness).mkdir()
        shutil.move(kept, self.home(witness) / "identity.key")
        self.join(witness, "--no-start")
        if backup:
            self.run("backup", "restore", backup, self.config(witness))
        self.join(witness)


@contextlib.contextmanager
def commissioned(directory: Path, relays: tuple[str, ...] = ("relay1",)) -> Iterator[Joined]:
    """Its reach r01 is signing, and the desk has the key."""
    basin = Joined(directory)
    (directory / "trace.csv").write_text("seconds,level_mm\n0,1234\n")
    (directory / "sensor.toml").write_text(
        'kind = "trace"\npath = "trace.csv"\ntrace_start_ms = 0\n'
    )
    (directory / "authority.pub").write_text(basin.run("keygen", "authority.key"))
    witnesses, served = (",".join(map(basin.address, it)) for it in (WITNESSES, relays))
    servers = f"--witnesses={witnesses}", f"--relays={served}"
    basin.run("enrol", "desk", "--authority=authority.pub", *servers)
    try:
        basin.admit(*WITNESSES)
        basin.charter("r01", [*WITNESSES, *relays])
        wait_for("a reading", basin.latest)
        basin.run("enrol", "desk")
        yield basin
    finally:
        basin.kill(*basin.addresses)
