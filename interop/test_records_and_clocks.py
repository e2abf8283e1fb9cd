"""A station's record of an outage, beside wrong clocks and the closing of its reach."""

import contextlib
import csv
import io
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from support.basin import SmallBasin, small_basin
from support.clock import Clock
from support.system import BASIN, get_json, running, wait_for

CALM_MM, CREST_MM = 1000, 7000
DAY_S = 86_400
STATIONS = ["r01-s01", "r01-s02", "r01-s03"]
WITNESSES = ["w1", "w2", "w3", "w4", "w5"]
# A station repeats its message after six epochs, so this gives it three tries.
SENDING_EPOCHS = 18


@dataclass
class River:
    """A reach whose stations all read the level in one file."""

    basin: SmallBasin
    clock: Clock
    gauge: Path

    def set_level(self, level_mm: int) -> None:
        draft = self.gauge.with_suffix(".draft")
        draft.write_text(str(level_mm))
        draft.rename(self.gauge)

    def epoch(self) -> int:
        return int(time.time() * 1000) // self.basin.plan.period_ms

    def let_pass(self, epochs: int) -> None:
        time.sleep(epochs * self.basin.plan.period_ms / 1000)

    def pass_a_crest(self) -> None:
        # By then no station may report, if the witnesses are away.
        self.let_pass(8)
        self.set_level(CREST_MM)
        self.let_pass(6)
        self.set_level(CALM_MM)
        self.let_pass(4)

    def crests(self) -> dict[str, int]:
        """The first epoch for which the relay has a report of the crest, by its station."""
        listed = subprocess.run([BASIN, "reports", self.basin.directory], capture_output=True)
        rows = reversed(list(csv.DictReader(io.StringIO(listed.stdout.decode()))))
        return {it["station"]: int(it["epoch"]) for it in rows if it["level_mm"] == str(CREST_MM)}

    def await_a_new_reading(self, server: str = "relay1") -> None:
        since, url = self.epoch(), self.basin.url("/v1/reaches/r01/latest", server)
        wait_for(f"a new reading at {server}", lambda: get_json(url)["epoch"] > since)

    def await_the_misses(self, last: int) -> None:
        url = self.basin.url(f"/v1/reaches/r01/epochs/{last}")
        wait_for("the outage's outcomes", lambda: get_json(url)["status"] == "missed")

    @contextlib.contextmanager
    def without_witnesses(self) -> Iterator[None]:
        pids = self.basin.pids(WITNESSES)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    def start(self, names: list[str], *, on_the_clock: bool = False) -> None:
        with self.clock.for_new_processes() if on_the_clock else contextlib.nullcontext():
            for name in names:
                self.basin.start(name)

    def kill(self, names: list[str]) -> None:
        for name in names:
            self.basin.kill(name)

    def restart_on_the_clock(self, names: list[str]) -> None:
        for name in names:
            self.kill([name])
            self.start([name], on_the_clock=True)
            self.await_a_new_reading(name)

    @contextlib.contextmanager
    def closing(self) -> Iterator[int]:
        """Orders the closing, and gives its date."""
        orders = self.gauge.with_name("orders.csv")
        orders.write_text("action,reach,value\nclose,r01,for-good\n")
        with running(BASIN, "swap", self.basin.directory, "--list", orders, "--timeout-s=300"):
            yield wait_for("the closing's date", lambda: self.closed_from("relay1"))

    def closed_from(self, server: str) -> int | None:
        return get_json(self.basin.url("/v1/reaches", server))[0].get("closed_from")

    def sleep_until(self, epoch: int) -> None:
        self.let_pass(max(0, epoch - self.epoch()))

    def has_the_page_of(self, epoch: int) -> bool:
        return bool(get_json(self.basin.url(f"/v1/reaches/r01/pages?from={epoch}&to={epoch}")))


@pytest.fixture
def river(tmp_path: Path) -> Iterator[River]:
    with small_basin(tmp_path, witnesses=5, period_ms=500, delta_ms=35) as basin:
        river = River(basin, Clock(tmp_path), tmp_path / "level")
        river.set_level(CALM_MM)
        command = json.dumps(["sh", "-c", f"echo $(cat {river.gauge}) $(date -u +%FT%T.%3NZ)"])
        settings = "scale_mm = 1.0\noffset_mm = 0\nvalid = [0.0, 9000.0]\nevery_ms = 250\n"
        basin.use_sensor(f'[sensor]\nkind = "command"\ncommand = {command}\n{settings}')
        basin.up()
        yield river


class CrestLost(Exception):
    """A station had saved the crest, and the relay never gets it."""


class Backdated(Exception):
    """The relay has reports of the crest for an epoch before the river rose."""


class ClosedEarly(Exception):
    """The reach signs nothing more, though its closing's date has not come."""


def test_a_station_that_starts_on_a_slow_clock_keeps_its_record(river: River) -> None:
    # The stations lose power, and get it back before their links.
    river.kill(STATIONS)
    began_s = time.time()
    river.let_pass(32)
    with river.without_witnesses():
        river.start(STATIONS)
        river.pass_a_crest()
        river.kill(STATIONS)
    river.await_the_misses(river.epoch())

    # It is the first to be back. Its clock shows the outage's start, and never the crest's time.
    river.clock.set(round(began_s + 2 - time.time()))
    river.start(STATIONS[:1], on_the_clock=True)
    river.let_pass(24)
    river.clock.set(0)
    river.start(STATIONS[1:])
    river.await_a_new_reading(STATIONS[0])
    wait_for("the others' crests", lambda: set(STATIONS[1:]) <= river.crests().keys())
    river.let_pass(SENDING_EPOCHS)
    if STATIONS[0] not in river.crests():
        raise CrestLost


def test_a_slow_clock_that_passes_over_a_record_leaves_it_whole(river: River) -> None:
    with river.without_witnesses():
        river.let_pass(8)
        river.pass_a_crest()
        river.kill(STATIONS[:1])
    river.await_a_new_reading()
    wait_for("the others' crests", lambda: set(STATIONS[1:]) <= river.crests().keys())
    crest_s = river.crests()[STATIONS[1]] * river.basin.plan.period_ms / 1000

    # The reach signs again. One pass is enough, but a busy machine may skip that very epoch.
    for _ in range(2):
        river.kill(STATIONS[:1])
        river.clock.set(round(crest_s - 5 - time.time()))
        river.start(STATIONS[:1], on_the_clock=True)
        river.let_pass(16)
    river.clock.set(0)
    river.await_a_new_reading(STATIONS[0])
    river.let_pass(SENDING_EPOCHS)
    if STATIONS[0] not in river.crests():
        raise CrestLost


def test_stations_on_slow_clocks_report_no_new_level_for_the_past(river: River) -> None:
    river.kill(STATIONS)
    began_s = time.time()
    river.let_pass(40)
    river.await_the_misses(river.epoch() - 2)

    rose_in = river.epoch()
    river.set_level(CREST_MM)
    # Their clocks go on from where they stopped, as without a battery.
    river.clock.set(round(began_s + 2 - time.time()))
    river.start(STATIONS, on_the_clock=True)
    river.let_pass(28)
    river.clock.set(0)
    river.await_a_new_reading()
    wait_for("every station's crest", lambda: len(river.crests()) == len(STATIONS))
    if min(river.crests().values()) < rose_in - 1:
        raise Backdated


def test_witnesses_whose_clocks_jump_ahead_drop_no_record(river: River) -> None:
    river.restart_on_the_clock(WITNESSES)
    river.await_a_new_reading()
    river.clock.set(61 * DAY_S)
    river.pass_a_crest()
    river.let_pass(SENDING_EPOCHS)
    river.clock.set(0)
    river.await_a_new_reading()
    river.let_pass(SENDING_EPOCHS)
    if len(river.crests()) < len(STATIONS):
        raise CrestLost


def test_a_station_that_is_back_after_a_closing_gives_its_record(river: River) -> None:
    with river.without_witnesses():
        river.pass_a_crest()
        river.kill(STATIONS[:1])
    wait_for("the others' crests", lambda: set(STATIONS[1:]) <= river.crests().keys())
    with river.closing() as end:
        river.sleep_until(end + 26)
        wait_for("the last page", lambda: river.has_the_page_of(end - 1))

    river.start(STATIONS[:1])
    identity = river.basin.config_file(STATIONS[0]).with_name("identity.key")
    wait_for("its identity's end", lambda: "PRIVATE KEY" not in identity.read_text())
    river.let_pass(SENDING_EPOCHS)
    if STATIONS[0] not in river.crests():
        raise CrestLost


def test_a_closing_reach_outlasts_a_jump_of_its_stations_clocks(river: River) -> None:
    river.restart_on_the_clock(STATIONS[:2])
    with river.closing() as end:
        wait_for("the stations to know", lambda: all(map(river.closed_from, STATIONS)))
        river.clock.set(2 * DAY_S)
        river.let_pass(4)
        river.clock.set(0)
        river.sleep_until(end + SENDING_EPOCHS)
        if not river.has_the_page_of(end - 1):
            raise ClosedEarly
