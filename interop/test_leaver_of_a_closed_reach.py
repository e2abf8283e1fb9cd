"""A station that has left, and whose reach closes later."""

from pathlib import Path

from support.system import get_json, wait_for
from test_lists_with_datums import order, steady, tables, to_datum
from test_python_client import basin_client


def test_a_leaver_proves_a_closed_reachs_last_reading(tmp_path: Path) -> None:
    with steady(tmp_path, stations=4) as basin:
        (key := tmp_path / "r01.pem").write_bytes(basin.key_pem())
        urls = [basin.url("", it) for it in ("r01-s02", "r01-s01")]
        member, leaver = (basin_client.Reach("r01", key, it) for it in urls)
        order(basin, to_datum("OLD", 1, 2, 3, 4))
        order(basin, ["swap,r01-s01,r01-s05,,", *tables("OLD", 5)])
        basin.next_outcome()
        order(basin, ["set,,,tolerance_mm,400"])
        for reach in (member, leaver):
            next(reach.stream(after=basin.latest()["epoch"] - 1))
        (sheet := tmp_path / "close.csv").write_text("action,reach,value\nclose,r01,for-good\n")
        basin.command("swap", f"--list={sheet}", "--timeout-s=120")
        for url in urls:
            wait_for(
                "the last page", lambda url=url: get_json(f"{url}/v1/reaches/r01/pages/latest")
            )
        last = wait_for("the last reading at a member", member.latest)
        assert leaver.latest() == last
