"""What is left of a closed reach, once witnesses have been replaced."""

import json
import urllib.error
import urllib.request
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path

import pytest

from support.basin import SmallBasin, small_basin
from support.system import get_json, status_of, wait_for


class Lost(Exception):
    """A client was given a reading and its reports, and no server has them."""


@pytest.fixture
def basin(tmp_path: Path) -> Iterator[SmallBasin]:
    with small_basin(tmp_path, reaches=2, witnesses=5, period_ms=500, delta_ms=35) as basin:
        basin.up()
        yield basin


def give_orders(basin: SmallBasin, sheet: str) -> None:
    orders = basin.directory.with_name("orders.csv")
    orders.write_text(sheet)
    basin.command("swap", f"--list={orders}")
    basin.reread_cluster()


def refusal_at(url: str) -> tuple[int, str]:
    with pytest.raises(urllib.error.HTTPError) as refused:
        urllib.request.urlopen(url, timeout=10)
    return refused.value.code, json.load(refused.value)["code"]


@pytest.mark.xfail(strict=True, raises=Lost, reason="no new witness takes over a closed reach")
def test_known_issue_a_closed_reach_outlasts_its_witnesses_while_no_relay_runs(basin) -> None:
    basin.kill("relay1")
    latest = basin.url("/v1/reaches/r02/latest", "w1")
    epoch = get_json(latest)["epoch"] + 3
    wait_for("a reading that no relay has", lambda: get_json(latest)["epoch"] > epoch)
    reports = f"/v1/reaches/r02/reports?from={epoch}&to={epoch}&raw=yes"
    assert get_json(basin.url(reports, "w1"))
    give_orders(basin, "action,reach,value\nclose,r02,for-good\n")
    give_orders(basin, "out,in\n" + "".join(f"w{it},w{it + 5}\n" for it in range(1, 6)))
    newcomers = [f"w{it}" for it in range(6, 11)]
    # Their 404 must not pass for the word that the reach never had this epoch.
    outcome = basin.url(f"/v1/reaches/r02/epochs/{epoch}", "w6")
    assert refusal_at(outcome) == (HTTPStatus.NOT_FOUND, "no_reach")
    too_early = basin.url("/v1/reaches/r01/epochs/0", "w6")
    assert refusal_at(too_early) == (HTTPStatus.NOT_FOUND, "other")
    if all(status_of(basin.url(reports, it)) == HTTPStatus.NOT_FOUND for it in newcomers):
        raise Lost
