"""What a restore that was cut short leaves, and what `basin check` says to root."""

import os
import shutil
import subprocess
from pathlib import Path

from support.basin import small_basin
from support.system import BASIN, get, lack, wait_for
from test_operators import NOBODY, run


def test_a_witness_serves_a_closed_reach_after_a_restore_that_was_cut_short(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=5, period_ms=400, delta_ms=30) as basin:
        basin.up()
        (sheet := tmp_path / "close.csv").write_text("action,reach,value\nclose,r01,for-good\n")
        basin.command("swap", f"--list={sheet}")
        config, backup = basin.config_file("w5"), tmp_path / "backup"
        log = config.with_name("log")
        wait_for("its rest", lambda: "the reach has closed" in log.read_text())
        run("backup", "witness", config, "-o", backup)
        backup.write_bytes(backup.read_bytes()[:-500])
        basin.kill("w5")
        shutil.rmtree(config.with_name("data"))
        for path in config.parent.glob("identity.*"):
            if path.name != "identity.key":
                path.unlink()
        assert subprocess.run([BASIN, "backup", "restore", backup, config]).returncode != 0
        basin.start("w5")
        url = basin.url("/v1/reaches/r01/key.pem", "w5")
        assert wait_for("the key", lambda: get(url)) == basin.key_pem()


def test_roots_check_fails_a_file_that_only_root_can_read(tmp_path: Path) -> None:
    if os.geteuid() != 0:
        lack("root")
    script = f"""
        mount -t tmpfs none /var/lib
        {BASIN} init /var/lib/basin --reaches=1 --stations=3 --witnesses=5 >/dev/null
        cd /var/lib/basin; chown -R {NOBODY}:{NOBODY} .
        {BASIN} check nodes/w1/config.toml
        chown 0 nodes/w1/identity.relay-keys; chmod 600 nodes/w1/identity.relay-keys
        ! {BASIN} check nodes/w1/config.toml
    """
    command = "unshare", "--mount", "sh", "-ec", script
    ended = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (ended.returncode, ended.stdout) == (0, "nodes/w1/config.toml: valid (witness)\n")
    assert "the service's user cannot" in ended.stderr
    assert "identity.relay-keys" in ended.stderr
