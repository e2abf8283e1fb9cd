"""What is left of a closed reach, once witnesses have been replaced."""

import json
import urllib.error
import urllib.request
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path

import pytest
from basincheck.rig.basin import RigError

from support.basin import SmallBasin, small_basin
from support.system import get_json, status_of, wait_for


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


def swaps(*leavers: int) -> str:
    return "out,in\n" + "".join(f"w{it},w{it + 5}\n" for it in leavers)


def close_while_no_relay_runs(basin: SmallBasin) -> int:
    """Returns an epoch that no relay has."""
    basin.kill("relay1")
    latest = basin.url("/v1/reaches/r02/latest", "w1")
    epoch = get_json(latest)["epoch"] + 3
    wait_for("a reading that no relay has", lambda: get_json(latest)["epoch"] > epoch)
    give_orders(basin, "action,reach,value\nclose,r02,for-good\n")
    return epoch


def test_a_closed_reach_outlasts_its_witnesses_though_no_relay_ran(basin) -> None:
    epoch = close_while_no_relay_runs(basin)
    last = get_json(basin.url("/v1/reaches/r02/latest", "w1"))["epoch"]

    def history_at(server: str) -> set:
        paths = (f"/v1/reaches/r02/reports?from={it}&to={it}" for it in range(epoch, last + 1))
        return {
            (it["epoch"], it.get("level_mm"), report["signature"])
            for path in paths
            for it in get_json(basin.url(f"{path}&raw=yes", server))
            for report in it["reports"]
        }

    given = history_at("w1")
    assert {epoch, last} <= {it[0] for it in given}
    with pytest.raises(RigError, match="r02 has closed.*no relay has yet copied"):
        give_orders(basin, swaps(1, 2, 3, 4, 5))
    basin.start("relay1")
    wait_for("the relay", lambda: status_of(basin.url("/v1/reaches", "relay1")) == HTTPStatus.OK)
    give_orders(basin, swaps(1, 2, 3, 4, 5))
    for leaver in range(1, 6):
        basin.kill(f"w{leaver}")
    assert history_at("relay1") >= given
    # A newcomer's 404 must not pass for the word that the reach never had this epoch.
    outcome = basin.url(f"/v1/reaches/r02/epochs/{epoch}", "w6")
    assert refusal_at(outcome) == (HTTPStatus.NOT_FOUND, "no_reach")
    too_early = basin.url("/v1/reaches/r01/epochs/0", "w6")
    assert refusal_at(too_early) == (HTTPStatus.NOT_FOUND, "other")


def test_a_basin_without_a_relay_can_still_replace_its_witnesses(basin) -> None:
    close_while_no_relay_runs(basin)
    with pytest.raises(RigError, match="all that w1 holds"):
        give_orders(basin, swaps(1))
    rows = "add-witness,,w6,\nremove-witness,w1,,despite-lacking-history\n"
    give_orders(basin, "action,out,in,value\n" + rows)
    basin.kill("w2")
    give_orders(basin, swaps(2))


def test_the_last_witness_of_a_closed_reach_stays_though_it_is_down(basin) -> None:
    close_while_no_relay_runs(basin)
    for leaver in range(1, 5):
        basin.kill(f"w{leaver}")
        give_orders(basin, swaps(leaver))
    basin.kill("w5")
    with pytest.raises(RigError, match="all that w5 holds"):
        give_orders(basin, swaps(5))
