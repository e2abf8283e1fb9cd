"""The reports behind signed readings, when the witnesses and the relay lose power together."""

from http import HTTPStatus
from pathlib import Path

from support.basin import small_basin
from support.power import powered
from support.system import get_json, status_of, wait_for

# A witness keeps reports only while a twentieth of a small disk is free.
CARD_SIZE = "200M"


def test_a_power_cut_leaves_the_reports_of_signed_readings(tmp_path: Path) -> None:
    with (
        small_basin(tmp_path, witnesses=5, period_ms=1000, delta_ms=60) as basin,
        powered(basin, tmp_path, CARD_SIZE) as power,
    ):
        basin.up()
        bounded: set[int] = set()

        def has_given_eight_bounds() -> bool:
            latest = basin.latest()
            bounded.update([latest["epoch"]] if "bound_mm" in latest else [])
            return len(bounded) >= 8

        wait_for("eight readings with bounds", has_given_eight_bounds)
        with power.cut([*basin.plan.witness_names(), "relay1"]):
            pass

        # A relay asks the witnesses for what it lacks every six epochs.
        resumed = wait_for("a new reading", basin.next_outcome)["epoch"]
        wait_for("more readings", lambda: basin.latest()["epoch"] >= resumed + 12)
        urls = [basin.url(f"/v1/reaches/r01/epochs/{it}") for it in bounded]
        assert all(get_json(url)["status"] == "signed" for url in urls)
        lost = [url for url in urls if status_of(f"{url}/reports") == HTTPStatus.NOT_FOUND]
        assert not lost
