"""A witness's settings for an overload outlast its machine."""

import subprocess
import tomllib
from pathlib import Path

from support.basin import small_basin
from support.system import BASIN

SETTINGS = 'max_served_reaches = 9\nreaches_feeding_dams = ["r01"]\n'


def test_a_restore_and_a_swap_keep_the_settings_for_an_overload(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=5) as basin:

        def settings_of(name: str) -> list[object]:
            config = tomllib.loads(basin.config_file(name).read_text())
            return [config.get(key) for key in tomllib.loads(SETTINGS)]

        config, backup = basin.config_file("w1"), tmp_path / "w1.backup"
        as_joined = config.read_text()
        config.write_text(SETTINGS + as_joined)
        basin.up()
        basin.next_outcome()
        subprocess.run([BASIN, "backup", "witness", config, "-o", backup], check=True)
        config.write_text(as_joined)
        for name, wanted in ("w1", [9, ["r01"]]), ("w2", [None, ["r01"]]):
            basin.kill(name)
            restore = BASIN, "backup", "restore", backup, basin.config_file(name)
            subprocess.run(restore, check=True)
            assert settings_of(name) == wanted
        basin.start("w1")
        basin.start("w2")

        basin.command("swap", "--out=w1", "--in=w6")
        basin.reread_cluster()
        assert settings_of("w6") == [9, ["r01"]]
