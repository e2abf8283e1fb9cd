"""Datums of readings from long ago: in a history, and in an archive of several exports."""

import subprocess
import time
from pathlib import Path

import pandas as pd
import pytest

from support.clock import Clock
from support.system import BASIN, get_json, wait_for
from test_lists_with_datums import order, steady, to_datum
from test_python_client import basin_client

LATER_S = 8 * 3600


class RefusedError(Exception):
    """True readings from honest sources are refused."""


def test_a_restarted_relay_proves_an_old_span_without_witnesses(tmp_path: Path) -> None:
    clock = Clock(tmp_path)
    with steady(tmp_path) as basin:

        def restart(*names: str) -> None:
            for name in names:
                basin.kill(name)
            with clock.for_new_processes():
                for name in names:
                    basin.start(name)

        def has_pruned() -> bool:
            restart("relay1")
            wait_for("the relay", basin.latest)
            span = f"from={old['epoch']}&to={old['epoch']}"
            return not get_json(basin.url(f"/v1/reaches/r01/reports?{span}"))

        def datums() -> list[str]:
            at = pd.Timestamp(old["time_ms"], unit="ms")
            return list(basin_client.Reach("r01", key, basin.url("")).history(at, at).datum)

        (key := tmp_path / "r01.pem").write_bytes(basin.key_pem())
        config = basin.config_file("relay1")
        config.write_text("report_days = 0\nflood_report_days = 0\n" + config.read_text())
        order(basin, to_datum("OLD", 1, 2, 3))
        old = wait_for("a reading on OLD", lambda: (it := basin.latest()).get("datum") and it)
        names = [it for it in basin.cluster.processes if basin.pid(it)]
        for name in names:
            basin.kill(name)
        clock.set(LATER_S)
        restart(*names)
        wait_for("a later reading", lambda: basin.latest()["epoch"] > old["epoch"] + 3600)
        wait_for("the end of the old reports", has_pruned)
        for name in ("w3", "w4", "w5"):
            basin.kill(name)
        last_s = basin.latest()["time_ms"] / 1000 - LATER_S
        wait_for("overdue epochs", lambda: time.time() > last_s + 14)
        assert datums() == ["OLD"]
        restart("relay1")
        wait_for("the relay", lambda: get_json(basin.url("/v1/reaches/r01/status")))
        assert datums() == ["OLD"]


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="the first export has no proof")
def test_known_issue_exports_are_joined_across_the_first_datum(tmp_path: Path) -> None:
    with steady(tmp_path) as basin:

        def page_after(epoch: int) -> dict:
            url = basin.url("/v1/reaches/r01/pages/latest")
            # A page takes longer than one wait may.
            wait_for("half a page", lambda: basin.latest()["epoch"] > epoch + 40)
            return wait_for(
                "a page", lambda: (it := get_json(url)["page"])["first_epoch"] > epoch and it
            )

        def export(page: dict) -> bytes:
            at = pd.Timestamp(page["first_epoch"] + 36, unit="s").isoformat()
            argv = [BASIN, "export", basin.url(""), f"--from={at}Z", f"--to={at}Z"]
            return subprocess.run(argv, capture_output=True, check=True).stdout

        (key := tmp_path / "r01.pem").write_bytes(basin.key_pem())
        order(basin, ["set,,,tolerance_mm,400"])
        before = export(first := page_after(basin.reach().first_epoch - 1))
        order(basin, to_datum("OLD", 1, 2, 3))
        after = export(page_after(first["last_epoch"]))
    audit = [BASIN, "audit", f"--key={key}", "--part", "-"]
    for piece in before, after:
        subprocess.run(audit, input=piece, check=True)
    if (joined := subprocess.run(audit, input=before + after, capture_output=True)).returncode:
        raise RefusedError(joined.stderr)
