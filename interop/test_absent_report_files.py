"""Files of reports that are away for a while, as on an unmounted disk, or that cannot be read."""

from http import HTTPStatus
from pathlib import Path

from support.basin import small_basin
from support.clock import Clock
from support.system import get_json, status_of, wait_for

# Over 17,280 epochs, after which a witness deletes reports on a receipt.
OUTAGE_S = 3 * 3600


def test_reports_that_are_away_for_a_while_earn_no_receipt(tmp_path: Path) -> None:
    with small_basin(tmp_path, period_ms=500, delta_ms=35) as basin:
        with Clock(tmp_path, -OUTAGE_S).for_new_processes():
            basin.up()
        basin.kill("relay1")
        epoch = get_json(basin.url("/v1/reaches/r01/latest", "w1"))["epoch"] + 4
        path = f"/v1/reaches/r01/reports?from={epoch}&to={epoch}&raw=yes"
        # By then the witness has saved that epoch.
        latest = basin.url("/v1/reaches/r01/latest", "w1")
        wait_for("later readings", lambda: get_json(latest)["epoch"] > epoch + 6)
        nodes = ["w1", *basin.plan.station_names("r01")]
        for name in nodes:
            basin.kill(name)
        for name in nodes:
            basin.start(name)
        wait_for("a new reading", lambda: get_json(latest)["epoch"] > epoch + 2 * OUTAGE_S)
        assert get_json(basin.url(path, "w1"))

        reports = basin.config_file("w1").parent / "data/r01/archive/reports"
        reports.rename(tmp_path / "away")
        for url in [basin.url(path, "w1"), basin.url("/v1/reaches/r01/reports/held", "w1")] * 2:
            assert status_of(url) == HTTPStatus.SERVICE_UNAVAILABLE
        basin.start("relay1")
        wait_for("the relay", lambda: get_json(basin.url("/v1/reaches/r01/latest")))
        (tmp_path / "away").rename(reports)
        receipt = basin.url(f"/v1/reaches/r01/reports/receipt?witness=w1&nonce={'07' * 32}")
        wait_for("a receipt", lambda: get_json(receipt)["before_epoch"] > epoch)
        assert get_json(basin.url(path))


def test_a_relays_unreadable_file_holds_up_no_later_reports(tmp_path: Path) -> None:
    with small_basin(tmp_path, period_ms=500, delta_ms=35) as basin:
        with Clock(tmp_path, -1800).for_new_processes():
            basin.up()
        relay = basin.config_file("relay1").parent
        old = wait_for("its file", lambda: sorted(relay.glob("data/r01/reports/*.reports")))[0]
        latest = basin.url("/v1/reaches/r01/latest", "w1")
        witness = basin.config_file("w1").parent
        spare = witness / "data/r01/archive/reports" / old.name
        wait_for("the witness's copy", lambda: spare.stat().st_size)
        stopped = get_json(latest)["epoch"]
        for name in basin.cluster.processes:
            basin.kill(name)
        for name in ["w1", *basin.plan.station_names("r01")]:
            basin.start(name)

        def newest_after(epoch: int, url: str = latest) -> int:
            return wait_for("a reading", lambda: (it := get_json(url)["epoch"]) > epoch and it)

        epoch = newest_after(stopped + 3600)
        # The reports of the last 24 epochs are fetched apart from the others.
        started = newest_after(epoch + 30)
        # Root may read a file of any mode, but not a link to itself.
        aside = old.rename(tmp_path / "aside")
        old.symlink_to(old)
        basin.start("relay1")
        newest_after(started + 30, basin.url("/v1/reaches/r01/latest"))
        reports = basin.url(f"/v1/reaches/r01/reports?from={epoch}&to={epoch}&raw=yes")
        had_them = get_json(reports)
        aside.replace(old)
        wait_for("the reports, once the file is mended", lambda: get_json(reports))
        assert had_them
