"""What only a relay, or only some witnesses, still hold comes back to the others."""

import select
import shutil
import socket
import time
from pathlib import Path

from support.basin import SmallBasin, small_basin
from support.system import get_json, wait_for


def ask(basin: SmallBasin, server: str, leaf: str):
    return get_json(basin.url(f"/v1/reaches/r01/{leaf}", server))


def test_readings_and_pages_come_back_from_a_relay_to_nodes_that_were_all_emptied(
    tmp_path: Path,
) -> None:
    with small_basin(tmp_path, witnesses=5, period_ms=500, delta_ms=35) as basin:
        basin.up()
        page = wait_for("a page", lambda: ask(basin, "relay1", "pages/latest"))["page"]
        span = f"from={page['first_epoch']}&to={page['last_epoch']}"

        def levels(server: str) -> list:
            return [
                (it["status"], it.get("level_mm")) for it in ask(basin, server, f"epochs?{span}")
            ]

        before = levels("relay1")
        nodes = [it for it in basin.cluster.processes if it != "relay1"]
        for name in nodes:
            basin.kill(name)
            shutil.rmtree(basin.config_file(name).with_name("data"))
        for name in nodes:
            basin.start(name)
        for name in nodes:
            wait_for(f"the history at {name}", lambda name=name: levels(name) == before)
        wait_for("the next page", lambda: ask(basin, "relay1", "pages/latest")["page"] != page)


def test_a_witness_that_stalls_holds_up_no_copying_from_the_others(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=5, period_ms=500, delta_ms=35) as basin:
        basin.up()
        epoch = basin.next_outcome()["epoch"]
        leaf = f"reports?from={epoch}&to={epoch}&raw=yes"
        # By then w5's journal has let those reports go, and the others have nothing left to ask w1.
        while basin.next_outcome()["epoch"] < epoch + 26:
            pass
        for name in ("relay1", "w1", "w5"):
            basin.kill(name)
        shutil.rmtree(basin.config_file("w5").with_name("data") / "r01/archive/reports")
        host, port = basin.cluster.processes["w1"].http.rsplit(":", 1)
        with socket.create_server((host, int(port))) as stalling:
            basin.start("w5")
            stalling.settimeout(60)
            deadline = time.monotonic() + 60
            while b"/reports/" not in (asker := stalling.accept()[0]).recv(4096):
                asker.close()
                assert time.monotonic() < deadline, "w5 never asked w1 for its reports"
            with asker:
                wait_for("the reports", lambda: ask(basin, "w5", leaf))
                # The question to w1 is still open.
                assert not select.select([asker], [], [], 0)[0]
