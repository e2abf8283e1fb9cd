"""What must outlast lost and broken files: the key, and a witness's other reaches."""

import shutil
import subprocess

from basincheck.rig.basin import kill_and_wait

from support.basin import small_basin
from support.system import get_json, wait_for

WITNESSES = ["w1", "w2", "w3", "w4"]


def status(basin, name, reach="r01"):
    return get_json(basin.url(f"/v1/reaches/{reach}/status", name))


def empty(basin, names):
    kill_and_wait(basin.pids(names))
    for name in names:
        shutil.rmtree(basin.config_file(name).parent / "data")
        basin.start(name)


def test_the_key_outlives_the_data_of_every_witness_and_of_every_station_that_was_up(tmp_path):
    """One share is only in the witnesses' dealings, and the other two only in their parts."""
    with small_basin(tmp_path, stations=4, witnesses=4) as basin:
        basin.up()
        basin.kill("r01-s04")
        basin.command("swap", "--out=r01-s01", "--in=r01-s05")
        basin.command("retire", "--reach=r01", "--without=r01-s04")
        basin.reread_cluster()
        basin.kill("r01-s05")
        empty(basin, [*WITNESSES, "r01-s02", "r01-s03"])
        basin.start("r01-s04")
        before = basin.latest()["epoch"]
        wait_for("a new reading", lambda: basin.latest()["epoch"] > before + 1)


def test_a_witness_serves_its_other_reach_while_one_is_broken_and_then_both(tmp_path):
    with small_basin(tmp_path, reaches=2) as basin:
        obstacle = basin.config_file("w1").parent / "data/r02/state/state-0.log"
        basin.up()
        basin.kill("w1")
        obstacle.rename(tmp_path / "journal")
        obstacle.mkdir()
        basin.start("w1")
        before = {it: basin.latest(it)["epoch"] + 1 for it in ("r01", "r02")}
        wait_for("a reading of r01", lambda: basin.latest("r01")["epoch"] > before["r01"])
        assert "r02 has stopped here" in str(status(basin, "w1", "r02")["warnings"])
        obstacle.rmdir()
        (tmp_path / "journal").rename(obstacle)
        wait_for("a reading of r02", lambda: basin.latest("r02")["epoch"] > before["r02"])


def test_a_history_that_is_restored_after_every_disk_was_lost_is_served_with_its_key(tmp_path):
    with small_basin(tmp_path) as basin:
        config, backup = basin.config_file("w1"), tmp_path / "history.backup"
        basin.up()
        program = basin.cluster.processes["w1"].argv[0]
        listed = get_json(basin.url("/v1/reaches", "w1"))
        url = basin.url(f"/v1/reaches/r01/epochs/{basin.latest()['epoch']}", "w1")
        reading = get_json(url)
        kill_and_wait(basin.pids(list(basin.cluster.processes)))
        subprocess.run([program, "backup", "witness", config, "-o", backup], check=True)
        shutil.rmtree(config.parent / "data")
        for path in config.parent.glob("identity.r01.*"):
            path.unlink()
        subprocess.run([program, "backup", "restore", backup, config], check=True)
        basin.start("w1")
        assert wait_for("its key", lambda: get_json(basin.url("/v1/reaches", "w1"))) == listed
        assert get_json(url) == reading


def test_the_list_of_reports_names_a_relay_that_is_down(tmp_path):
    with small_basin(tmp_path, relays=2) as basin:
        basin.up()
        url = basin.url(f"/v1/reaches/r01/epochs/{basin.latest()['epoch']}/reports")
        wait_for("reports that can be proved", lambda: get_json(url).get("voucher"))
        basin.kill("relay2")
        relay = basin.cluster.processes["relay2"]
        command = [relay.argv[0], "reports", basin.directory]
        listed = subprocess.run(command, capture_output=True, text=True, check=True)
        assert f"{relay.http} does not answer" in listed.stderr
