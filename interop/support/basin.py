"""A basin of real processes, small enough for any machine."""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path
from urllib.error import HTTPError

from basincheck.reading import Reach
from basincheck.rig import sandbox
from basincheck.rig.basin import Basin, Plan, RigError, kill_and_wait

from .system import BASIN, get, get_json, wait_for


class SmallBasin(Basin):
    def __exit__(self, *failure: object) -> None:
        """A panic fails the test, also one that is expected to fail in another way."""
        super().__exit__(*failure)
        if panics := list(self.panics()):
            raise RigError("\n".join(panics))

    def use_sensor(self, sensor: str, reach: str = "r??") -> None:
        """Replaces every station's trace with this `[sensor]` table."""
        for path in self.directory.glob(f"nodes/{reach}-s??/config.toml"):
            path.write_text(path.read_text().partition("[sensor]")[0] + sensor)

    def check_byte_orders(self, staff_mm: int) -> None:
        """What each station's keeper does at a Modbus gauge."""
        for path in self.directory.glob("nodes/r??-s??/config.toml"):
            subprocess.run([BASIN, "gauge", path, f"--staff-mm={staff_mm}"], check=True)

    def up(self) -> None:
        """Returns once the first relay has a reading of every reach."""
        liars = self.directory.with_name("liars.json")
        liars.write_text(json.dumps(self.plan.liars))
        self.command("up", "--detach", f"--liars={liars}")
        self.reread_cluster()
        for reach in self.plan.reach_names():
            wait_for(f"a reading of {reach}", lambda reach=reach: self.latest(reach))

    def kill(self, name: str) -> None:
        kill_and_wait(self.pids([name]))

    def config_file(self, name: str) -> Path:
        return self.directory / "nodes" / name / "config.toml"

    def url(self, path: str, server: str = "relay1") -> str:
        return f"http://{self.cluster.processes[server].http}{path}"

    def reach(self, name: str = "r01") -> Reach:
        listed = map(Reach.parse, get_json(self.url("/v1/reaches")))
        return next(reach for reach in listed if reach.reach == name)

    def key_pem(self, reach: str = "r01") -> bytes:
        return get(self.url(f"/v1/reaches/{reach}/key.pem"))

    def latest(self, reach: str = "r01") -> dict:
        return get_json(self.url(f"/v1/reaches/{reach}/latest"))

    def roster(self, server: str) -> dict:
        """The first that this server gives. Until it is sure of the present, it may give none."""
        # Two epochs, and the 1.5 s for which a server asks the witnesses.
        deadline = time.monotonic() + 2 * self.plan.period_ms / 1000 + 1.5
        roster = None
        while roster is None:
            try:
                roster = get_json(self.url("/v1/reaches/r01/roster", server))
            except HTTPError as refusal:
                if refusal.code != HTTPStatus.SERVICE_UNAVAILABLE:
                    raise
                time.sleep(0.05)
            assert time.monotonic() < deadline
        return roster

    def first_reading(self, reach: str) -> dict:
        span = f"from={self.reach(reach).first_epoch}&to={self.latest(reach)['epoch']}"
        outcomes = get_json(self.url(f"/v1/reaches/{reach}/epochs?{span}"))
        return next(outcome for outcome in outcomes if outcome["status"] == "signed")

    def next_outcome(self, reach: str = "r01") -> dict:
        """Of an epoch that begins at least a period from now."""
        epoch = self.reach(reach).epoch_at(time.time() * 1000) + 2
        url = self.url(f"/v1/reaches/{reach}/epochs/{epoch}")
        return wait_for(f"epoch {epoch}", lambda: get_json(url))


@contextlib.contextmanager
def small_basin(directory: Path, **changes) -> Iterator[SmallBasin]:
    """Provisioned, but not yet up."""
    with sandbox.port_block() as base_port:
        small = {"reaches": 1, "stations": 3, "witnesses": 1, "relays": 1, "period_ms": 1500}
        plan = Plan(**small | changes, base_port=base_port)
        with SmallBasin(directory / "basin", plan) as basin:
            basin.command("init", *plan.init_options())
            yield basin
