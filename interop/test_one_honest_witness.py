"""One honest witness is enough for a relay, though that witness has been away too."""

import time

from support.system import get_json, status_of, wait_for
from test_lists_with_datums import steady


def test_a_witness_that_has_fetched_a_dark_reachs_readings_proves_them_to_a_relay(tmp_path):
    with steady(tmp_path) as basin:

        def ask(server: str, leaf: str):
            return get_json(basin.url(f"/v1/reaches/r01/{leaf}", server))

        def has_reports(server: str, epoch: int) -> bool:
            return any(it["reports"] for it in ask(server, f"reports?from={epoch}&to={epoch}"))

        basin.next_outcome()
        first = basin.next_outcome()["epoch"]
        wait_for("the relay's reports", lambda: has_reports("relay1", first))
        list(map(basin.kill, ["relay1", "w1"]))
        wait_for("more readings", lambda: ask("w2", "latest")["epoch"] > first + 5)
        list(map(basin.kill, ["r01-s01", "r01-s02", "r01-s03"]))
        time.sleep(2)
        last = ask("w2", "latest")["epoch"]
        basin.start("w1")
        wait_for("w1's reading", lambda: ask("w1", f"epochs/{last}")["status"] == "signed")
        # Three periods for the reports. The copying of all spare ones waits for twelve.
        time.sleep(3)
        list(map(basin.kill, ["w2", "w3", "w4", "w5"]))
        basin.start("relay1")
        wait_for("the relay's", lambda: ask("relay1", f"epochs/{last}")["status"] == "signed")


def test_a_witness_without_a_quorum_gives_a_reading_that_its_reports_prove(tmp_path):
    with steady(tmp_path) as basin:

        def url(server: str, leaf: str) -> str:
            return basin.url(f"/v1/reaches/r01/{leaf}", server)

        first = basin.next_outcome()["epoch"]
        basin.kill("w1")
        wait_for("more readings", lambda: get_json(url("w5", "latest"))["epoch"] > first + 5)
        list(map(basin.kill, ["r01-s01", "r01-s02", "r01-s03"]))
        time.sleep(2)
        last = get_json(url("w5", "latest"))["epoch"]
        list(map(basin.kill, ["w2", "w3"]))
        basin.start("w1")
        reports = url("w1", f"reports?from={last}&to={last}")
        wait_for("its bracket", lambda: any("bound_mm" in it for it in get_json(reports)))
        time.sleep(2)
        assert status_of(url("w1", f"epochs/{last}")) == 200
