"""A backup of a witness that lacks what the others have."""

import subprocess

from support.basin import small_basin
from support.system import BASIN, get_json, wait_for


def test_a_backup_fails_if_its_witness_has_fallen_behind_the_others(tmp_path):
    with small_basin(tmp_path, witnesses=4, period_ms=400, delta_ms=30) as basin:

        def back_up(name, output):
            argv = [BASIN, "backup", "witness", basin.config_file(name), "-o", tmp_path / output]
            return subprocess.run(argv, capture_output=True, text=True)

        def page_after(epoch, name):
            url = basin.url("/v1/reaches/r01/pages/latest", name)
            wait_for("a page", lambda: get_json(url)["page"]["last_epoch"] > epoch)
            return get_json(url)["page"]["last_epoch"]

        basin.up()
        page_after(0, "w1")
        basin.kill("w1")
        stopped = paged = basin.latest()["epoch"]
        while paged < stopped + 144:
            paged = page_after(paged, "w2")
        basin.next_outcome()
        stale = back_up("w1", "stale")
        assert stale.returncode == 1 and "which another witness has" in stale.stderr, stale.stderr
        assert back_up("w2", "whole").returncode == 0

        basin.command("down")
        alone = back_up("w1", "alone")
        assert alone.returncode == 0 and "the history ends early" in alone.stderr, alone.stderr
        basin.config_file("w1").with_name("identity.r01.pem").unlink()
        assert "r01 has a history, but there is no" in back_up("w1", "unpinned").stderr


def test_the_room_that_a_witness_has_made_before_a_founding_is_no_history(tmp_path):
    with small_basin(tmp_path, witnesses=4) as basin:
        archive = basin.config_file("w1").with_name("data") / "r01/archive"
        archive.mkdir(parents=True)
        (archive / "v2-0000100000.outcomes").write_bytes(bytes(256 << 10))
        argv = [BASIN, "backup", "witness", basin.config_file("w1"), "-o", tmp_path / "backup"]
        assert "r01: no history yet" in subprocess.run(argv, capture_output=True, text=True).stderr
