"""The shipped cache, in front of a relay that lacks old reports and one that has them."""

import re
import shutil
from pathlib import Path

from support.basin import small_basin
from support.cache import nginx
from support.system import get_json, status_of, wait_for


def test_the_cache_gives_the_reports_that_only_its_second_relay_has(tmp_path: Path) -> None:
    """An emptied relay lacks them until it has copied them. Here it has nobody to copy from."""
    with small_basin(tmp_path, relays=2) as basin:
        config = basin.config_file("relay1")
        config.write_text(re.sub(r"(?m)^peers = .*", "", config.read_text()))
        basin.up()
        epoch = basin.latest()["epoch"]
        path = f"/v1/reaches/r01/epochs/{epoch}/reports"
        wait_for("the reports", lambda: status_of(basin.url(path, "relay2")) == 200)
        basin.next_outcome()
        basin.kill("relay1")
        shutil.rmtree(config.with_name("data"))
        # As after a day, when the witness has every relay's receipt.
        basin.kill("w1")
        for file in basin.directory.glob("nodes/w1/data/r01/archive/reports/*.reports"):
            file.unlink()
        basin.start("w1")
        basin.start("relay1")
        wait_for("a healthy relay", lambda: status_of(basin.url("/healthz")) == 200)
        assert [status_of(basin.url(path, it)) for it in ("relay1", "relay2")] == [404, 200]
        relays = [basin.cluster.processes[it].http for it in ("relay1", "relay2")]
        with nginx(tmp_path / "nginx", *relays) as cache:
            assert status_of(cache + path) == 200
            assert get_json(f"{cache}/v1/reaches/r01/reports?from={epoch}&to={epoch}")
