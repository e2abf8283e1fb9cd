"""A station with `keep_history`, in a reach that was founded hours ago."""

import json
import os
import subprocess
import urllib.error
from pathlib import Path

import pytest
from basincheck.rig import sandbox

from support.basin import small_basin
from support.clock import Clock
from support.system import BASIN, get, get_json, lack, running, status_of, wait_for

STATION = "r01-s01"
# The limit, a file of outcomes, and a few pages.
AGE_S = 2 * 3600 + (3584 + 300) * 3 // 2


def test_old_epochs_go_only_if_the_witnesses_hold_them_and_come_back_on_request(tmp_path):
    with small_basin(tmp_path) as basin:
        with Clock(tmp_path, -AGE_S).for_new_processes():
            basin.up()
        old = basin.latest()
        url = basin.url(f"/v1/reaches/r01/epochs/{old['epoch']}", STATION)
        old = wait_for("the station's copy", lambda: get_json(url))
        basin.command("down")
        archive = basin.config_file(STATION).with_name("data") / "r01/archive"
        oldest = archive / f"v2-{old['epoch'] // 3584:010}.outcomes"
        basin.up()
        newest_page = basin.url("/v1/reaches/r01/pages/latest", STATION)
        for end in range(old["epoch"], old["epoch"] + AGE_S * 2 // 3 - 72, 72):
            wait_for("the pages", lambda end=end: get_json(newest_page)["page"]["last_epoch"] > end)

        def restart():
            basin.kill(STATION)
            basin.start(STATION)

        def has_logged(words):
            # A file that was just written stays for a while.
            for path in archive.iterdir():
                os.utime(path, (0, 0))
            return words in (basin.directory / f"{STATION}.restarts.log").read_text()

        config = basin.config_file(STATION)
        config.write_text(f'keep_history = "2h"\n{config.read_text()}')
        basin.kill("w1")
        restart()
        wait_for("its refusal", lambda: has_logged("too few witnesses"))
        assert get_json(url) == old

        basin.start("w1")
        wait_for("the deletion", lambda: has_logged("deleted old") and not oldest.exists())
        restart()
        wait_for("its health", lambda: status_of(basin.url("/healthz", STATION)) == 200)
        basin.next_outcome()
        assert not oldest.exists()

        basin.kill("w1")
        with pytest.raises(urllib.error.HTTPError) as refusal:
            get(url)
        assert (refusal.value.code, json.load(refusal.value)["status"]) == (503, "unknown")
        basin.start("w1")
        assert wait_for("the fetched reading", lambda: get_json(url)) == old

        history, key = tmp_path / "history", tmp_path / "r01.pem"
        export = [BASIN, "export", basin.url("", STATION), "--reach=r01"]
        history.write_bytes(subprocess.check_output(export))
        key.write_bytes(basin.key_pem())
        subprocess.run([BASIN, "audit", "--key", key, history], check=True)

        # The export has brought the old files back. The station now starts on a full disk.
        if not sandbox.is_available():
            lack("a mount namespace")
        basin.kill(STATION)
        (basin.directory / f"{STATION}.restarts.log").unlink()
        script = f"""
            cd {config.parent}; mv data full; mkdir data; mount -t tmpfs -o size=16M card data
            cp -r full/. data; cat /dev/zero >data/rest || true
            exec {BASIN} station {config} 2>{basin.directory}/{STATION}.restarts.log"""
        with running("unshare", "--map-root-user", "--mount", "sh", "-ec", script) as station:
            archive = Path(f"/proc/{station.pid}/root{archive}")
            wait_for("the deletion", lambda: has_logged("No space") and has_logged("deleted old"))
