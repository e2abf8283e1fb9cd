"""`basin dam` against mbpoll and mosquitto, fed by a source that misbehaves to order."""

import contextlib
import json
import random
import socket
import struct
import subprocess

import pytest

from support.dam import CONFLICT, GOOD, MISSED, NO_READING, run_dam
from support.source import KEY_PEM, PERIOD_MS, ScriptedSource, epoch_now, reading
from support.system import BASIN, free_port, program, running, wait_for, wait_for_port


@pytest.fixture
def source():
    with ScriptedSource() as source:
        yield source


@pytest.fixture
def dam(tmp_path, source):
    with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
        yield dam


def test_a_reading_is_good_until_an_epoch_is_missed(source, dam):
    before = dam.block()
    assert (before.quality, before.level_mm, before.reach) == (NO_READING, -(2**31), 1)

    epoch = epoch_now()
    source.send(reading(epoch, -70_000))
    good = dam.wait_until(quality=GOOD)
    assert (good.level_mm, good.epoch) == (-70_000, epoch)
    assert good.age_ms < 2 * PERIOD_MS
    assert dam.poll("-t", "4:int", "-B", "-r", "2") == ["-70000"]

    missed = dam.wait_until(quality=MISSED)
    assert missed.age_ms >= 2 * PERIOD_MS
    assert missed.heartbeat > before.heartbeat

    source.send(reading(epoch_now(), 3412))
    again = dam.wait_until(quality=GOOD, level_mm=3412)
    assert again.skipped_epochs == again.epoch - epoch - 1 > 0


def test_nothing_but_a_newer_signed_reading_changes_the_registers(source, dam):
    epoch = epoch_now() + 1
    source.send(
        reading(epoch - 100, 1),
        reading(epoch, 3412),
        reading(epoch - 1, 2),
        reading(epoch, 3412),
        {"reach": "r01", "epoch": epoch, "time_ms": epoch * PERIOD_MS, "status": "missed"},
        reading(epoch + 1, 3412) | {"level_mm": 9000},
    )
    block = dam.wait_until(forgeries=1)
    assert (block.quality, block.epoch, block.level_mm) == (GOOD, epoch, 3412)
    assert (block.alarm, block.skipped_epochs) == (0, 0)


def test_two_signed_readings_raise_an_alarm_that_outlives_a_restart(tmp_path, source):
    pair = [reading(epoch_now(), 3412)]
    pair.append(reading(pair[0]["epoch"], 9000))
    with ScriptedSource() as other:
        source.send(pair[0])
        other.send(pair[1])
        with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address, other.address]) as dam:
            dam.wait_until(quality=CONFLICT, alarm=1)

    (evidence,) = (tmp_path / "evidence").iterdir()
    assert sorted(json.loads(evidence.read_text()), key=lambda each: each["level_mm"]) == pair
    verify = [BASIN, "verify", "--key", tmp_path / "r01.pem", evidence]
    assert subprocess.run(verify, capture_output=True, text=True).stdout.count("r01") >= 2
    with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
        assert dam.block().quality == CONFLICT


def test_writes_and_strange_addresses_are_refused(dam):
    assert "Illegal function" in dam.mbpoll("-t", "4", "-r", "2", values=("1",)).stderr
    assert "Illegal data address" in dam.mbpoll("-t", "3", "-r", "15", "-c", "2").stderr


def test_garbage_and_idle_connections_do_not_shut_out_the_controller(dam):
    draw = random.Random(1)
    more_coils_than_bytes = bytes([15, 0, 0, 0, 9, 1, 0])
    requests = [more_coils_than_bytes, *(draw.randbytes(length) for length in range(300))]
    with contextlib.ExitStack() as held_open:
        for request in requests:
            link = held_open.enter_context(socket.create_connection(("127.0.0.1", dam.port)))
            link.sendall(struct.pack(">HHHB", 1, 0, len(request) + 1, 1) + request)
        assert dam.block().reach == 1


class Mosquitto:
    """A broker that wants a password, and a subscriber to all that it is sent."""

    def __init__(self, directory):
        self.port = free_port()
        self._heard = directory / "heard"
        self._config = directory / "mosquitto.conf"
        passwords = directory / "passwords"
        add_user = [program("mosquitto_passwd"), "-b", "-c", passwords, "dam", "secret"]
        subprocess.run(add_user, check=True)
        # Run as root, the broker would become a user who cannot read this directory.
        self._config.write_text(
            f"listener {self.port} 127.0.0.1\npassword_file {passwords}\nuser root\n"
        )
        (directory / "password").write_text("secret\n")
        self.dam_config = f"""
            [mqtt]
            host = "127.0.0.1"
            port = {self.port}
            client_id = "dam"
            topic = "north"
            username = "dam"
            password_file = "password"
        """

    @contextlib.contextmanager
    def up(self):
        login = ["-h", "127.0.0.1", "-p", self.port, "-u", "dam", "-P", "secret"]
        subscribe = [program("mosquitto_sub"), *login, "-v", "-t", "north/#"]
        with running(program("mosquitto"), "-c", self._config), open(self._heard, "w") as heard:
            wait_for_port(self.port)
            with running(*subscribe, stdout=heard):
                yield

    def heard(self, topic: str) -> list:
        whole_lines = self._heard.read_text().split("\n")[:-1]
        messages = (line.split(" ", 1) for line in whole_lines)
        return [json.loads(payload) for name, payload in messages if name == topic]

    def wait_for_quality(self, quality: str) -> dict:
        def probe():
            return [each for each in self.heard("north/r01") if each["quality"] == quality]

        return wait_for(f"quality {quality}", probe)[0]


def test_mqtt_tells_of_a_reading_a_missed_epoch_and_the_dams_death(tmp_path, source):
    broker = Mosquitto(tmp_path)
    with broker.up():
        with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], broker.dam_config):
            wait_for("the dam online", lambda: broker.heard("north/online") == [True])
            sent = reading(epoch_now(), 3412)
            source.send(sent)
            good = broker.wait_for_quality("good")
            assert good["reading"] == sent
            assert good["good_until_ms"] == sent["time_ms"] + 2 * PERIOD_MS
            assert broker.wait_for_quality("missed")["good_until_ms"] is None
        wait_for("the last will", lambda: broker.heard("north/online") == [True, False])


def test_a_broker_that_comes_late_is_not_told_that_an_old_reading_is_good(tmp_path, source):
    broker = Mosquitto(tmp_path)
    with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], broker.dam_config) as dam:
        source.send(reading(epoch_now(), 1000))
        dam.wait_until(quality=GOOD)
        dam.wait_until(quality=MISSED)
        with broker.up():
            wait_for("the dam online", lambda: broker.heard("north/online"))
            source.send(reading(epoch_now(), 2000))
            assert broker.wait_for_quality("good")["reading"]["level_mm"] == 2000
