"""What is left of a closed reach, once witnesses have been replaced."""

import json
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path

import pytest
from basincheck.rig.basin import RigError

from support.basin import SmallBasin, small_basin
from support.system import BASIN, free_port, get_json, status_of, wait_for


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


def run_basin(*words: object) -> str:
    ended = subprocess.run([BASIN, *map(str, words)], capture_output=True, text=True, timeout=200)
    if ended.returncode:
        raise RigError(ended.stderr)
    return ended.stderr


def replace_dead_witnesses(basin: SmallBasin, *leavers: int) -> None:
    for leaver in leavers:
        basin.kill(f"w{leaver}")
        give_orders(basin, swaps(leaver))


def start_the_relay(basin: SmallBasin) -> None:
    basin.start("relay1")
    wait_for("the relay", lambda: status_of(basin.url("/v1/reaches", "relay1")) == HTTPStatus.OK)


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
    start_the_relay(basin)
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
    replace_dead_witnesses(basin, 1, 2, 3, 4)
    basin.kill("w5")
    with pytest.raises(RigError, match="all that w5 holds"):
        give_orders(basin, swaps(5))
    with pytest.raises(RigError, match="all that w5 holds"):
        basin.command("recover", "--out=w5", "--yes")
    evidence, order = (basin.directory.with_name(it) for it in ("evidence", "recovery"))
    run_basin("recover", "collect", basin.directory / "charters/r01.toml", "-o", evidence)
    key = f"--authority={basin.directory / 'authority.key'}"
    run_basin("recover", "sign", evidence, "-o", order, key, "--out=w5", "--yes")
    with pytest.raises(RigError, match="all that w5 holds"):
        run_basin("recover", "send", order, f"--dir={basin.directory}", "--timeout-s=5")
    basin.command("recover", "--out=w5", "--yes", "--despite-lacking-history")


def test_an_offline_order_removes_no_witness_whose_closed_reach_no_relay_has(basin) -> None:
    close_while_no_relay_runs(basin)
    give_orders(basin, "action,in\nadd-witness,w6\n")
    order, charter = basin.directory.with_name("w1.order"), basin.directory / "charters/r01.toml"
    signing = f"--charter={charter}", f"--authority={basin.directory / 'authority.key'}"
    run_basin("order", "remove-witness", order, "--out=w1", *signing)
    with pytest.raises(RigError, match="w1 serves a closed reach"):
        run_basin("order", "send", order, f"--charter={charter}")
    with pytest.raises(RigError, match="r02 has closed.*all that w1 holds"):
        run_basin("order", "send", order, f"--dir={basin.directory}")
    start_the_relay(basin)
    assert "carried out" in run_basin("order", "send", order, f"--dir={basin.directory}")


def test_a_witness_that_has_moved_since_the_closing_is_not_taken_for_dead(basin) -> None:
    close_while_no_relay_runs(basin)
    basin.command("move", "--name=w1", f"--to=127.0.0.1:{free_port()}")
    with pytest.raises(RigError, match="all that w1 holds"):
        give_orders(basin, swaps(1))
    start_the_relay(basin)
    wait_for("the relay's copy", lambda: basin.latest("r02"))
    give_orders(basin, swaps(1))


def test_a_closed_reach_that_never_signed_holds_up_no_swap_of_a_dead_witness(tmp_path) -> None:
    with small_basin(tmp_path, reaches=2, witnesses=5, period_ms=500, delta_ms=35) as basin:
        sensor = 'kind = "command"\ncommand = ["false"]\nscale_mm = 1.0\nvalid = [0.0, 20.0]\n'
        basin.use_sensor(f"[sensor]\n{sensor}offset_mm = 0\n", "r02")
        basin.command("up", "--detach")
        basin.reread_cluster()
        key = basin.url("/v1/reaches/r02/key.pem", "w1")
        wait_for("its key", lambda: status_of(key) == HTTPStatus.OK)
        give_orders(basin, "action,reach,value\nclose,r02,for-good\n")
        latest = basin.url("/v1/reaches/r02/latest", "w2")
        assert refusal_at(latest) == (HTTPStatus.SERVICE_UNAVAILABLE, "no_reading")
        replace_dead_witnesses(basin, 1)
