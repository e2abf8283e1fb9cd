"""A reach whose river, flood stages and datum a test changes."""

import contextlib
import os
import signal
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .basin import SmallBasin, small_basin
from .gauge import Gauge, tcp_gauge
from .system import get_json, wait_for

SEVERITIES = {"Watch": "Minor", "Flood": "Moderate", "Severe": "Severe"}
ZERO_MM = 250_000


@dataclass
class Valley:
    basin: SmallBasin
    gauge: Gauge
    notify: str = ""
    zero_mm: int = 0

    def set_stages(
        self, stages: dict[str, int], more: str = "", status: str = "Actual", on_nap: bool = True
    ) -> None:
        """A name that ends in `*` is that of a duty officer's stage."""
        rows = ", ".join(
            f'{{ name = "{name.rstrip("*")}", level_mm = {mm}, '
            f'severity = "{SEVERITIES.get(name.rstrip("*"), "Extreme")}", '
            f"notify_only = {str(name.endswith('*')).lower()} }}"
            for name, mm in stages.items()
        )
        nap = f"datums.NAP.stages_mm = {[ZERO_MM + it for it in stages.values()]}" * on_nap
        (self.basin.directory / "residents.toml").write_text(f"""
            title = "Valley"
            [alerts]
            sender = "floods@example.org"
            status = "{status}"
            {self.notify}
            [[reaches]]
            reach = "r01"
            name = "Mill Bridge"
            stages = [{rows}]
            {nap}
            {more}
        """)

    def up(self) -> None:
        self.basin.up()
        self.let_pass(3)

    def _latest(self) -> dict:
        """By the witness, since the relay may be down."""
        return get_json(self.basin.url("/v1/reaches/r01/latest", "w1"))

    def let_pass(self, epochs: int) -> None:
        last = self._latest()["epoch"] + epochs
        wait_for(f"{epochs} epochs", lambda: self._latest()["epoch"] >= last)

    def river_goes_to(self, *stages_mm: int) -> None:
        for stage_mm in stages_mm:
            self.gauge.registers = [stage_mm]
            level_mm = self.zero_mm + stage_mm
            wait_for("the level", lambda mm=level_mm: self._latest()["level_mm"] == mm)
            self.let_pass(1)

    def reload(self) -> None:
        os.kill(self.basin.pids(["relay1"])[0], signal.SIGHUP)
        self.let_pass(3)

    def change_the_datum(self, *options: str, zero_mm: int = ZERO_MM) -> None:
        table, listed = (self.basin.directory.with_name(it) for it in ("table.csv", "list.csv"))
        table.write_text(f"raw_mm,level_mm\n0,{zero_mm}\n9000,{zero_mm + 9000}\n")
        rows = [f"calibrate,r01,{it},table.csv\n" for it in self.basin.plan.station_names("r01")]
        listed.write_text("".join(["action,reach,name,value\n", *rows, "set,r01,datum,NAP\n"]))
        self.basin.command("swap", f"--list={listed}", *options)
        self.zero_mm = zero_mm
        self.river_goes_to(self.gauge.registers[0])


@contextlib.contextmanager
def valley_in(directory: Path) -> Iterator[Valley]:
    """Not yet up."""
    with tcp_gauge(1000) as gauge, small_basin(directory) as basin:
        basin.use_sensor(gauge.sensor())
        yield Valley(basin, gauge)
