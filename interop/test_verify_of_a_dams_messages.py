"""`basin verify` on what a subscriber has saved of a real dam's MQTT messages."""

import subprocess
from pathlib import Path

from support.basin import small_basin
from support.dam import run_dam
from support.system import BASIN, free_port, program, running, wait_for, wait_for_port


class RefusedError(Exception):
    """Every message is the dam's own, and every signature genuine."""


def verify_messages(home: Path, dead: list[str], last: str) -> None:
    port, saved = free_port(), home / "messages.jsonl"
    broker = f'[mqtt]\nhost = "127.0.0.1"\nport = {port}\ntopic = "dam"\nclient_id = "dam"'
    subscribe = program("mosquitto_sub"), "-h", "127.0.0.1", "-p", port, "-t", "dam/v2/r01"
    with small_basin(home, stations=4) as basin, running(program("mosquitto"), "-p", port):
        basin.up()
        wait_for_port(port)
        with (
            saved.open("w") as file,
            running(*subscribe, stdout=file),
            run_dam(home / "dam", basin.key_pem(), None, [basin.url("")], broker),
        ):
            wait_for("a reading", lambda: '"signature"' in saved.read_text())
            for name in dead:
                basin.kill(name)
            wait_for(last, lambda: last in saved.read_text())
    argv = [BASIN, "verify", "--key", home / "dam" / "r01.pem", saved]
    done = subprocess.run(argv, capture_output=True, text=True)
    if "not marked signed" in done.stderr:
        raise RefusedError(done.stderr)
    assert done.returncode == 0, done.stderr


def test_a_dams_messages_of_quality_1_are_verified(tmp_path: Path) -> None:
    verify_messages(tmp_path, [], '"bracket":{')


def test_a_dams_messages_of_quality_6_are_verified(tmp_path: Path) -> None:
    verify_messages(tmp_path, ["r01-s03", "r01-s04"], '"bracketed":{')
