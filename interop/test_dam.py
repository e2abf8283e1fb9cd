"""`basin dam` against mbpoll and mosquitto, fed by a source that misbehaves to order."""

import contextlib
import itertools
import json
import random
import re
import resource
import signal
import socket
import socketserver
import struct
import subprocess
import threading
import time

import pytest
from basincheck.rig import sandbox

from support.dam import BRACKETED, CONFLICT, GOOD, MISSED, NO_READING, Dam, run_dam
from support.source import KEY_PEM, PERIOD_MS, ScriptedSource, epoch_now, reading
from support.system import BASIN, ROOT, free_port, lack, program, running, wait_for, wait_for_port
from support.witnesses import reports


@pytest.fixture
def source():
    with ScriptedSource() as source:
        yield source


@pytest.fixture
def dam(tmp_path, source):
    with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
        dam.wait_until(quality=NO_READING)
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

    # The dam takes the latest time that the witnesses' answers allow, so it is a little ahead.
    wait_for("the second tick", lambda: epoch_now() >= epoch + 2)
    source.send(reading(epoch_now(), 3412))
    again = dam.wait_until(quality=GOOD, level_mm=3412)
    assert again.skipped_epochs == again.epoch - epoch - 1 > 0


@pytest.mark.parametrize("ahead", [0, 1])
def test_a_reading_that_its_source_gets_after_saying_unknown_is_taken(source, dam, ahead):
    source.send(reading(epoch_now(), 2000))
    dam.wait_until(level_mm=2000)
    # The stream never falls silent, so the dam has no other cause to ask.
    first = epoch_now() + 1
    for epoch in range(first, first + 5):
        time.sleep(max(0, epoch * PERIOD_MS / 1000 - time.time()))
        unknown = {"reach": "r01", "epoch": epoch + ahead, "time_ms": (epoch + ahead) * PERIOD_MS}
        source.send(*reports(epoch, 6500), unknown | {"status": "unknown"})
        source.latest = reading(epoch, 6500)
    # The reports alone would give the level too, but not this quality.
    dam.wait_until(quality=GOOD, level_mm=6500, epoch=epoch)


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
    block = dam.wait_until(forgeries=1, quality=GOOD)
    assert (block.epoch, block.level_mm, block.skipped_epochs) == (epoch, 3412, 0)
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


def test_a_full_disk_does_not_make_a_dam_forget_the_alarm(tmp_path, source):
    unlogged = {"stderr": subprocess.DEVNULL}
    with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], **unlogged) as dam:
        resource.prlimit(dam.pid, resource.RLIMIT_FSIZE, (0, 0))
        epoch = epoch_now() + 1
        source.send(reading(epoch, 3412), reading(epoch, 9000))
        dam.wait_until(alarm=1)
    with ScriptedSource() as other, run_dam(tmp_path, KEY_PEM, PERIOD_MS, [other.address]) as dam:
        assert dam.block().quality == CONFLICT


def test_evidence_that_cannot_be_written_is_written_once_it_can(tmp_path):
    with contextlib.ExitStack() as sources:
        source = sources.enter_context(ScriptedSource())
        with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
            (tmp_path / "evidence").rmdir()
            (tmp_path / "evidence").touch()
            epoch = epoch_now() + 1
            source.send(reading(epoch, 3412), reading(epoch, 9000))
            dam.wait_until(alarm=1)
            # Or it would replay the conflict.
            sources.close()
            (tmp_path / "evidence").unlink()
            (tmp_path / "evidence").mkdir(exist_ok=True)
            evidence = tmp_path / "evidence" / f"r01-{epoch}.json"
            assert len(json.loads(wait_for("the evidence", evidence.read_text))) == 2


def test_the_log_holds_every_conflict_though_the_disk_takes_none(tmp_path, source):
    log = tmp_path / "log"
    with (
        log.open("w") as stderr,
        run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], stderr=stderr),
    ):
        # With so many files the writer saves no more, and so has nothing to say either.
        for number in range(100):
            (tmp_path / "evidence" / f"r01-{number}.json").touch()
        first = epoch_now()
        sent = [reading(first + later, mm) for later in range(3) for mm in (3412, 9000)]
        source.send(*sent)

        def are_all_logged() -> bool:
            alarms = "".join(it for it in log.read_text().splitlines() if "alarm: two" in it)
            return all(it["signature"] in alarms for it in sent)

        wait_for("each conflict in the log", are_all_logged)


def test_a_cleared_alarm_is_not_raised_again_by_a_replay_of_its_readings(tmp_path, source):
    epoch = epoch_now() + 1
    source.send(reading(epoch, 3412), reading(epoch, 9000))
    with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
        dam.wait_until(quality=CONFLICT)
        evidence = tmp_path / "evidence" / f"r01-{epoch}.json"
        wait_for("the evidence", evidence.exists)
    evidence.rename(tmp_path / "for-the-authority.json")
    wait_for("the readings to expire", lambda: epoch_now() >= epoch + 2)

    with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
        epoch = epoch_now() + 1
        source.send(reading(epoch, 3500))
        block = dam.wait_until(level_mm=3500)
        assert (block.quality, block.alarm) == (GOOD, 0)
        assert list(evidence.parent.iterdir()) == []
        source.send(reading(epoch, 9000))
        dam.wait_until(quality=CONFLICT)


def test_the_shipped_example_runs_where_the_shipped_unit_lets_it_write(tmp_path, source):
    """There is no systemd to run the unit, so its rules for files are made with mounts."""
    if not sandbox.is_available():
        lack("a mount namespace")
    units = ROOT / "deploy" / "systemd"
    unit = (units / "basin-.service.d" / "common.conf").read_text()
    unit = (unit + (units / "basin-dam@.service").read_text()).replace("%i", "north")
    settings = dict(re.findall(r"^(\w+)=(.*)", unit, re.MULTILINE))
    assert settings["ProtectSystem"] == "strict"
    writable, config = settings["ReadWritePaths"], settings["ExecStart"].split()[-1]

    port, example = free_port(), (ROOT / "examples" / "dam.toml").read_text()
    example = re.sub(r"sources = .*", f'sources = ["{source.address}"]', example)
    example = example.replace("r07", "r01").replace("period_ms = 5000", f"period_ms = {PERIOD_MS}")
    example = example.replace(":5020", f":{port}").replace("1883", str(free_port()))
    (tmp_path / "config.toml").write_text(example)
    (tmp_path / "r01.pem").write_bytes(KEY_PEM)
    (tmp_path / "mqtt-password").write_text("secret")
    script = f"""
        mount -t tmpfs none /var/lib
        mkdir -p {writable}
        mount --bind {tmp_path} {writable}
        mount -o remount,bind,ro /var/lib
        cd /var/lib
        exec {BASIN} dam {config}
    """
    with running("unshare", "--map-root-user", "--mount", "sh", "-ec", script) as process:
        wait_for("the dam", lambda: process.poll() or socket.create_connection(("127.0.0.1", port)))
        assert process.poll() is None
        epoch = epoch_now()
        source.send(reading(epoch, 3412), reading(epoch, 9000))
        Dam(port, tmp_path).wait_until(quality=CONFLICT)
        wait_for("the evidence", (tmp_path / "evidence" / f"r01-{epoch}.json").exists)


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


def connect(dam, address: str) -> socket.socket:
    return socket.create_connection(("127.0.0.1", dam.port), 10, source_address=(address, 0))


def is_answered(link: socket.socket) -> bool:
    """Asks for register 13, which is the reach's number."""
    with contextlib.suppress(ConnectionError):
        link.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 4, 13, 1))
        return link.recv(100) == struct.pack(">HHHBBBH", 1, 0, 5, 1, 4, 2, 1)
    return False


@pytest.mark.parametrize(
    "addresses",
    [["127.0.0.2"] * 100, [f"127.0.1.{host}" for host in range(1, 101)], ["127.0.0.1"] * 100],
    ids=["one stranger", "many strangers", "its own machine"],
)
def test_a_controller_keeps_its_connection_however_many_others_come(dam, addresses):
    with contextlib.ExitStack() as held_open:
        controller = held_open.enter_context(connect(dam, "127.0.0.1"))
        assert is_answered(controller)
        others = []
        for address in addresses:
            others.append(held_open.enter_context(connect(dam, address)))
            assert is_answered(others[-1])
        assert is_answered(controller)
        assert sum(map(is_answered, others)) == 31


def test_a_controller_that_comes_after_a_stranger_keeps_its_connection_too(dam):
    with contextlib.ExitStack() as held_open:

        def crowd_in():
            for _ in range(50):
                assert is_answered(held_open.enter_context(connect(dam, "127.0.0.2")))

        crowd_in()
        controller = held_open.enter_context(connect(dam, "127.0.0.1"))
        crowd_in()
        assert is_answered(controller)


class Mosquitto:
    """A broker that wants a password, and a subscriber to all that it is sent."""

    def __init__(self, directory, is_persistent=False, retains=True, max_qos=2):
        self.port = free_port()
        self._login = ["-h", "127.0.0.1", "-p", str(self.port), "-u", "dam", "-P", "secret"]
        self._heard = directory / "heard"
        self._config = directory / "mosquitto.conf"
        passwords = directory / "passwords"
        add_user = [program("mosquitto_passwd"), "-b", "-c", passwords, "dam", "secret"]
        subprocess.run(add_user, check=True)
        # Run as root, the broker would become a user who cannot read this directory.
        self._config.write_text(
            f"listener {self.port} 127.0.0.1\npassword_file {passwords}\nuser root\n"
            f"persistence {json.dumps(is_persistent)}\npersistence_location {directory}/\n"
            f"retain_available {json.dumps(retains)}\nmax_qos {max_qos}\n"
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
        subscribe = [program("mosquitto_sub"), *self._login, "-v", "-t", "north/#"]
        broker = running(program("mosquitto"), "-c", self._config)
        with broker as process, open(self._heard, "w") as heard:
            wait_for_port(self.port)
            with running(*subscribe, stdout=heard):
                yield process

    def heard(self, topic: str) -> list:
        whole_lines = self._heard.read_text().split("\n")[:-1]
        messages = (line.split(" ", 1) for line in whole_lines)
        # That is how mosquitto_sub shows an empty message.
        return [json.loads(it) for name, it in messages if name == topic and it != "(null)"]

    def online(self) -> list[bool]:
        """Without repeats."""
        values = (each["online_at_ms"] is not None for each in self.heard("north/v2/online"))
        return [value for value, _ in itertools.groupby(values)]

    def echoes(self) -> bool:
        """Once it does, the subscriber has had all that was retained."""
        subprocess.run([program("mosquitto_pub"), *self._login, "-t", "north/echo", "-m", "1"])
        return bool(self.heard("north/echo"))

    def first_told(self, topic: str) -> dict:
        argv = [program("mosquitto_sub"), *self._login, "-t", topic, "-C", "1", "-W", "60"]
        return json.loads(subprocess.run(argv, capture_output=True, text=True).stdout)

    def wait_for_a_message_with(self, field: str) -> dict:
        return wait_for(field, lambda: [it for it in self.heard("north/v2/r01") if it[field]])[0]

    def topics(self) -> set[str]:
        return {line.split(" ")[0] for line in self._heard.read_text().split("\n")[:-1]}


def message_of(sent: dict) -> dict:
    """All that may be said of a reading. It is as true in an hour as now."""
    until = {"good_until_ms": sent["time_ms"] + 2 * PERIOD_MS}
    ends = {"low_mm": sent["level_mm"], "high_mm": sent["level_mm"], "reports": 3}
    bracket = {"epoch": sent["epoch"], "time_ms": sent["time_ms"]} | until | ends
    rest = {"alarm": False, "bound_mm": 0, "bracketed": None, "rise_mm_per_hour": None}
    return {"reading": sent, "bracket": bracket} | until | rest


def test_mqtt_keeps_a_bracketed_level_apart_from_the_signed_one(tmp_path, source):
    broker = Mosquitto(tmp_path)
    dam = run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], broker.dam_config)
    with broker.up(), dam as dam:
        wait_for("the dam online", broker.online)
        sent = reading(epoch_now(), 1000)
        source.send(sent, *reports(sent["epoch"] + 1, 7000))
        dam.wait_until(quality=BRACKETED, level_mm=7000)
        assert dam.bracket() == (7000, 7000)
        told = broker.wait_for_a_message_with("bracketed")
    assert (told["reading"], told["good_until_ms"]) == (sent, sent["time_ms"] + 2 * PERIOD_MS)
    assert told["bracketed"]["level_mm"] == told["bracket"]["low_mm"] == 7000
    assert told["bracketed"]["good_until_ms"] == sent["time_ms"] + 3 * PERIOD_MS


def test_a_dam_is_unhealthy_while_its_broker_is_dead(tmp_path, source):
    broker, http = Mosquitto(tmp_path), f"127.0.0.1:{free_port()}"

    def health() -> str:
        source.send(reading(epoch_now(), 1000))
        curl = [program("curl"), "-s", f"{http}/healthz", f"{http}/metrics"]
        return subprocess.run(curl, capture_output=True, text=True).stdout

    lost = re.compile(r'"no connection to the MQTT broker".*^basin_dam_mqtt_up 0', re.S | re.M)
    with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], broker.dam_config, http):
        wait_for("the complaint", lambda: lost.search(health()))
        with broker.up():
            wait_for("a healthy dam", lambda: '"ok"' in health())
        wait_for("the complaint again", lambda: lost.search(health()))


def publish_a_reading(source: ScriptedSource, broker: Mosquitto) -> int:
    """Sends a reading through a dam that has just started, as far as the broker. Returns its epoch."""
    wait_for("the dam online", lambda: broker.online() == [True])
    sent = reading(epoch_now(), 3412)
    source.send(sent)
    assert broker.wait_for_a_message_with("reading") == message_of(sent)
    return sent["epoch"]


def test_mqtt_tells_of_a_reading_a_conflict_and_the_dams_death(tmp_path, source):
    broker = Mosquitto(tmp_path)
    with broker.up():
        with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], broker.dam_config):
            epoch = publish_a_reading(source, broker)
            source.send(reading(epoch, 9000))
            assert broker.wait_for_a_message_with("alarm")["good_until_ms"] is None
        wait_for("the last will", lambda: broker.online() == [True, False])
        assert broker.topics() == {"north/v2/online", "north/v2/r01"}


@pytest.mark.parametrize(("retains", "max_qos"), [(False, 2), (True, 0), (False, 0)])
def test_a_broker_that_retains_nothing_gets_the_readings_and_the_last_will(
    tmp_path, source, retains, max_qos
) -> None:
    broker = Mosquitto(tmp_path, retains=retains, max_qos=max_qos)
    with broker.up():
        with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], broker.dam_config):
            publish_a_reading(source, broker)
        wait_for("the last will", lambda: broker.online() == [True, False])


def test_a_broker_that_died_with_the_dam_does_not_call_it_online(tmp_path, source):
    broker = Mosquitto(tmp_path, is_persistent=True)
    dam = run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], broker.dam_config)
    with broker.up() as process, dam:
        wait_for("the dam online", broker.online)
        process.send_signal(signal.SIGUSR1)
        wait_for("the broker to save", (tmp_path / "mosquitto.db").exists)
        process.kill()
        process.wait()
    with broker.up():
        wait_for("the subscriber", broker.echoes)
        assert True not in broker.online()


def test_a_subscriber_that_comes_later_is_told_whether_the_dam_is_online(tmp_path, source):
    broker = Mosquitto(tmp_path)
    with broker.up():
        for changes in [True, False], [True, False, True, False]:
            with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], broker.dam_config):
                wait_for("the dam online", lambda it=changes: broker.online() == it[:-1])
                asked_ms = time.time() * 1000
                online_at_ms = broker.first_told("north/v2/online")["online_at_ms"]
                assert asked_ms - PERIOD_MS < online_at_ms < time.time() * 1000 + PERIOD_MS
            wait_for("the last will", lambda it=changes: broker.online() == it)
            assert broker.first_told("north/v2/online") == {"online_at_ms": None}


def test_a_broker_that_was_paused_tells_nobody_that_an_old_reading_is_good(tmp_path, source):
    broker = Mosquitto(tmp_path)
    dam = run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], broker.dam_config)
    with broker.up() as process, dam as dam:
        wait_for("the dam online", broker.online)
        process.send_signal(signal.SIGSTOP)
        sent = reading(epoch_now(), 1000)
        source.send(sent)
        dam.wait_until(quality=GOOD)
        dam.wait_until(quality=MISSED)
        process.send_signal(signal.SIGCONT)
        assert broker.wait_for_a_message_with("reading") == message_of(sent)


@contextlib.contextmanager
def stalling_on_readings(port: int):
    """Gives a port that leads to this one, and holds back each reading until it has expired."""

    def pump(source: socket.socket, sink: socket.socket):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                if b'"level_mm"' in data:
                    time.sleep(3 * PERIOD_MS / 1000)
                sink.sendall(data)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", port)) as broker:
                threading.Thread(target=pump, args=(broker, self.request), daemon=True).start()
                pump(self.request, broker)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


def test_a_broker_that_stalls_over_a_reading_tells_nobody_later_that_it_is_good(tmp_path, source):
    broker = Mosquitto(tmp_path)
    with broker.up(), stalling_on_readings(broker.port) as port:
        config = broker.dam_config.replace(str(broker.port), str(port))
        with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], config):
            wait_for("the dam online", broker.online)
            sent = reading(epoch_now(), 1000)
            source.send(sent)
            late = broker.wait_for_a_message_with("reading")
            assert late == message_of(sent)
            assert late["good_until_ms"] < time.time() * 1000


def test_a_broker_that_comes_late_is_not_told_that_an_old_reading_is_good(tmp_path, source):
    broker = Mosquitto(tmp_path)
    with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], broker.dam_config) as dam:
        source.send(reading(epoch_now(), 1000))
        dam.wait_until(quality=GOOD)
        dam.wait_until(quality=MISSED)
        with broker.up():
            wait_for("the dam online", broker.online)
            source.send(reading(epoch_now(), 2000))
            old, new = map(message_of, source.outcomes)
            wait_for("the new reading", lambda: new in broker.heard("north/v2/r01"))
            assert broker.heard("north/v2/r01") in ([old, new], [new])


def test_two_dams_that_evict_each_other_are_told_to_look_at_their_client_id(tmp_path, source):
    broker, log = Mosquitto(tmp_path), tmp_path / "log"
    settings = tmp_path, KEY_PEM, PERIOD_MS, [source.address], broker.dam_config
    with broker.up(), log.open("w") as stderr, run_dam(*settings, stderr=stderr):
        wait_for("the dam online", broker.online)
        assert "client_id" not in log.read_text()
        with run_dam(*settings):
            wait_for("the hint", lambda: "client_id 'dam'" in log.read_text())
