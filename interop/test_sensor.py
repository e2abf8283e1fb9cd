"""A station's instruments, with pymodbus for Modbus: through `basin gauge`, and in a basin."""

import contextlib
import json
import math
import os
import re
import signal
import subprocess
import time
import tty
from pathlib import Path

import pytest
from pymodbus.client import ModbusTcpClient
from pymodbus.framer import FramerRTU

from support.basin import small_basin
from support.clock import Clock
from support.gauge import COUNTER_ADDRESS, INPUT_FUNCTION, UNIT, Gauge, rtu_gauge, tcp_gauge
from support.sdi12 import sdi12_sensor
from support.system import BASIN, ROOT, free_port, get_json, running, wait_for

DATATYPE = ModbusTcpClient.DATATYPE
HOLDING_FUNCTION = 3


@pytest.fixture(params=["tcp", "rtu", "rtu_over_tcp"])
def gauge(request, tmp_path):
    link = request.param
    with rtu_gauge(1000, tmp_path) if link == "rtu" else tcp_gauge(1000, link) as gauge:
        yield gauge


@pytest.fixture
def station_file(tmp_path):
    """Gives the path of a station's configuration, with this sensor in it."""
    with small_basin(tmp_path) as basin:
        yield lambda sensor: basin.use_sensor(sensor) or basin.config_file("r01-s01")


@contextlib.contextmanager
def samples(config_file, every_ms=300):
    """One line for each sample, as it is taken."""
    argv = [BASIN, "gauge", config_file, f"--every-ms={every_ms}"]
    with running(*argv, stdout=subprocess.PIPE, text=True) as process:
        yield map(str.strip, process.stdout)


@pytest.mark.parametrize(
    ("value", "datatype", "word_order", "settings", "level_mm"),
    [
        (40_000, DATATYPE.UINT16, "big", {"format": "u16", "scale_mm": 0.1}, 4000),
        (-250, DATATYPE.INT16, "big", {"format": "i16", "scale_mm": 10, "offset_mm": 500}, -2000),
        (70_000, DATATYPE.UINT32, "little", {"format": "u32", "low_word_first": True}, 70_000),
        (-70_000, DATATYPE.INT32, "big", {"format": "i32"}, -70_000),
        (
            8.588,
            DATATYPE.FLOAT32,
            "big",
            {"format": "f32", "scale_mm": -1e3, "offset_mm": 12_000},
            3412,
        ),
    ],
)
def test_each_format_is_scaled_and_put_on_the_datum(
    gauge, station_file, value, datatype, word_order, settings, level_mm
):
    gauge.registers = ModbusTcpClient.convert_to_registers(value, datatype, word_order)
    gauge.function = HOLDING_FUNCTION
    sensor = gauge.sensor(table="holding", valid=[-1e5, 1e5], **settings)
    assert basin_says("gauge", station_file(sensor), f"--staff-mm={level_mm}")[0]
    with samples(station_file(sensor)) as lines:
        assert next(lines) == f"{level_mm} mm"


@pytest.mark.parametrize("value", [-9999.0, math.nan, math.inf])
def test_a_fault_code_is_no_level(gauge, station_file, value):
    gauge.registers = ModbusTcpClient.convert_to_registers(value, DATATYPE.FLOAT32)
    with samples(station_file(gauge.sensor(format="f32"))) as lines:
        assert "outside `valid`" in next(lines)


def test_a_failed_read_never_repeats_the_last_level(gauge, station_file):
    with samples(station_file(gauge.sensor())) as lines:
        assert next(lines) == "1000 mm"
        gauge.broken = True
        assert next(lines).startswith("no report: the gauge refused")
        gauge.broken, gauge.registers = False, [2000]
        assert next(lines) == "2000 mm"


@pytest.mark.parametrize("delay_s", [0.6, 1.1], ids=["between samples", "during the next"])
def test_a_late_answer_is_not_taken_for_the_next_one(gauge, station_file, delay_s):
    gauge.delay_s = delay_s
    with samples(station_file(gauge.sensor()), every_ms=1000) as lines:
        assert next(lines) == "no report: the gauge did not answer in time"
        assert [next(lines).partition(":")[0] for _ in range(2)] == ["no report"] * 2
        gauge.delay_s, gauge.registers = 0, [2000]
        assert next(line for line in lines if line.endswith(" mm")) == "2000 mm"


@pytest.fixture
def line():
    """A bare serial line: its sensor, and a way to answer the next question as any unit."""
    far, near = os.openpty()
    tty.setraw(near)

    def answer(level_mm, unit: int = UNIT, echo: bool = False) -> None:
        question = os.read(far, 256)
        if echo:
            os.write(far, question)
        frame = bytes([unit, INPUT_FUNCTION, 2]) + level_mm().to_bytes(2)
        os.write(far, frame + FramerRTU.compute_CRC(frame).to_bytes(2))

    port = f'device = "{os.ttyname(near)}", baud = 19200, parity = "none", stop_bits = 1'
    yield Gauge(f"{{ rtu = {{ {port} }} }}", 0).sensor(), answer
    os.close(far)
    os.close(near)


def stale_for(seconds: float):
    """For so long, the level that comes down the line is that of an earlier question."""
    until = time.monotonic() + seconds
    return lambda: 1000 if time.monotonic() < until else 2000


def test_a_late_answer_is_not_taken_after_a_restart(line, station_file):
    sensor, answer = line
    config_file = station_file(sensor)
    level_mm = stale_for(1.5)
    with samples(config_file, every_ms=2000) as lines:
        answer(level_mm)
        assert next(lines) == "2000 mm"


def test_a_late_answer_is_not_taken_after_one_from_another_unit(line, station_file):
    sensor, answer = line
    with samples(station_file(sensor), every_ms=2000) as lines:
        answer(lambda: 0, unit=UNIT + 1)
        answer(stale_for(2.5))
        assert next(line for line in lines if line.endswith(" mm")) == "2000 mm"


def test_a_gauge_that_answers_but_has_stopped_measuring_gives_no_level(gauge, station_file):
    with samples(station_file(gauge.sensor(counter_address=COUNTER_ADDRESS))) as lines:
        assert "counter" in next(lines)
        assert next(lines) == "1000 mm"
        gauge.measuring = False
        next(lines)
        assert "has not measured" in next(lines)
        gauge.measuring = True
        assert next(lines) == "1000 mm"


def test_the_documented_sensors_are_accepted(station_file, tmp_path):
    guide = (ROOT / "docs" / "gauges.md").read_text()
    guide = guide.replace(":1502", f":{free_port()}").replace("/dev/", f"{tmp_path}/")
    modbus, sdi12, logger = re.findall(r"```toml\n(\[sensor\].*?)```", guide, re.DOTALL)
    links = re.findall(r"link = .*", modbus)
    for text in [sdi12, *(modbus.replace(links[0], link) for link in links)]:
        with samples(station_file(text)) as lines:
            assert next(lines).startswith("no report: cannot reach the gauge")
    config_file = station_file(logger)
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    config_file.with_name("logger.csv").write_text(f"t,n,stage\r\n{now},7,3.412\r\n{now},8,3")
    with samples(config_file) as lines:
        assert next(lines) == "3412 mm"


def soon(lines, start: str) -> bool:
    """Whether one of the next few lines begins so."""
    return any(next(lines).startswith(start) for _ in range(40))


@pytest.mark.parametrize("name", ["FLOAT32", "FLOAT64", "INT64"])
def test_every_byte_order_is_read(station_file, name):
    value, scale_mm = (-3412, -1) if name == "INT64" else (3.412, 1000)
    with tcp_gauge(0) as gauge:
        for words, bytes_ in [(a, b) for a in ("big", "little") for b in ("big", "little")]:
            registers = ModbusTcpClient.convert_to_registers(value, DATATYPE[name], words)
            gauge.registers = [int.from_bytes(it.to_bytes(2), bytes_) for it in registers]
            sensor = gauge.sensor(
                format=name[0].lower() + name[-2:],
                scale_mm=scale_mm,
                valid=[-5000, 5000],
                low_word_first=words == "little",
                low_byte_first=bytes_ == "little",
            )
            with samples(station_file(sensor)) as lines:
                assert next(lines) == "3412 mm"


def test_only_the_status_bits_that_matter_withhold_the_level(gauge, station_file):
    gauge.registers = [1000, 0x0101]
    with samples(station_file(gauge.sensor() + "status = { address = 11, mask = 6 }")) as lines:
        assert next(lines) == "1000 mm"
        gauge.registers = [1000, 4]
        assert soon(lines, "no report: the gauge reports a fault: its status is 0x0004")


def test_a_counter_may_stand_still_for_the_maximum_age(station_file):
    with tcp_gauge(1000) as gauge:
        sensor = gauge.sensor(counter_address=11, max_age_s=3)
        with samples(station_file(sensor)) as lines:
            assert all("waiting" in next(lines) for _ in range(2))
            gauge.registers = [1000, 1]
            assert soon(lines, "1000 mm") and next(lines) == "1000 mm"
            assert soon(lines, "no report: the measurement is older")


def test_an_adapters_echo_is_passed_over(line, station_file):
    sensor, answer = line
    with samples(station_file(sensor + "echo = true")) as lines:
        answer(lambda: 3412, echo=True)
        assert next(lines) == "3412 mm"
        answer(lambda: 3412)
        assert "check `echo`" in next(lines)


def in_metres(**keys) -> str:
    keys = {"scale_mm": 1000, "offset_mm": 0, "valid": [0, 20], "every_ms": 200} | keys
    return "[sensor]\n" + "".join(f"{key} = {json.dumps(it)}\n" for key, it in keys.items())


def script(text: str, **keys) -> str:
    return in_metres(kind="command", command=["sh", "-c", text], **keys)


def test_an_error_in_a_sensor_names_its_key(station_file):
    modbus = Gauge('{ rtu = { device = "x", baud = 1, parity = "odd", stop_bits = 1 } }', 0).sensor
    for sensor, key in [
        (modbus(offset_mm=12000.0), "`sensor.offset_mm`"),
        (modbus(format="float"), "`sensor.format`"),
        (modbus().replace("odd", "mark"), "`sensor.link.rtu.parity`"),
        (modbus().replace("unit = 17", ""), "`unit`"),
        (modbus(max_age_s=0), "`max_age_s`"),
        (in_metres(kind="sdi12", device="x", address="12"), "`sensor.address`"),
        (in_metres(kind="sdi12", device="x", address="0", measure="A1"), "`measure`"),
        (in_metres(kind="command", command="tail -1 x"), "`sensor.command`"),
    ]:
        argv = [BASIN, "gauge", station_file(sensor)]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=60)
        assert done.returncode == 1 and key in done.stderr, done.stderr


@pytest.mark.parametrize("wiring", [{}, {"adapter_baud": 9600}], ids=["one wire", "adapter"])
def test_an_sdi12_sensor_is_read_with_each_command(station_file, wiring):
    for measure in ["M", "MC1", "CC", "R0", "RC0"]:
        with sdi12_sensor() as sensor:
            sensor.echoes = not wiring
            keys = {"device": sensor.device, "address": "3", "value": 3, "measure": measure}
            with samples(station_file(in_metres(kind="sdi12", **keys, **wiring))) as lines:
                assert next(lines) == "3412 mm", measure


def test_a_faulty_sdi12_sensor_gives_no_level(station_file):
    with sdi12_sensor() as sensor:
        table = in_metres(kind="sdi12", device=sensor.device, address="3", value=3)
        sensor.is_noisy = True
        with samples(station_file(table)) as lines:
            assert "garbled" in next(lines)
            sensor.parts, sensor.is_noisy = ["+21.5"], False
            assert soon(lines, "no report: the gauge gave up")
            sensor.is_silent = True
            assert soon(lines, "no report: the gauge did not answer")
            sensor.parts, sensor.is_silent = ["+1+2+4"], False
            assert soon(lines, "4000 mm")


def test_a_command_that_gives_no_fresh_value_gives_no_level(station_file):
    for text, reason in [
        ("echo 3.4 $(($(date +%s) - 61))", "older than `max_age_s`"),
        ("echo 3.4 $(($(date +%s) + 3600))", "in the future"),
        ("echo -9999 $(date +%s)", "outside `valid`"),
        ("echo 3.4", "no value and time"),
        ("echo 3.4 $(date +%s); echo iced up >&2; exit 3", "3: iced up"),
        ("yes", "over 64 KiB"),
    ]:
        with samples(station_file(script(text)), every_ms=60_000) as lines:
            assert reason in next(lines)


def test_a_hung_command_is_killed_with_its_children(station_file):
    config_file = station_file(script("sleep 100 & echo $! > child; wait", timeout_ms=1000))
    with samples(config_file, every_ms=60_000) as lines:
        assert "longer than `timeout_ms`" in next(lines)
        child = Path("/proc", config_file.with_name("child").read_text().strip(), "cwd")
        wait_for("the child's end", lambda: not child.exists())


def test_a_hung_command_ends_with_a_process_that_is_killed(station_file):
    config_file = station_file(script("echo $$ > child; sleep 100", timeout_ms=99_000))
    with samples(config_file):
        pid = wait_for("the command", config_file.with_name("child").read_text).strip()
        time.sleep(1)
    wait_for("its end", lambda: not Path("/proc", pid, "cwd").exists())


def test_a_station_whose_command_hangs_keeps_up_and_reports_no_old_level(tmp_path):
    with small_basin(tmp_path, stations=5) as basin:
        hang = "while [ -e hang ] && kill -0 $PPID; do sleep 1; done"
        basin.use_sensor(script(f"{hang}; echo 3.412 $(date +%s)", max_age_s=3, timeout_ms=99_000))
        basin.config_file("r01-s01").with_name("hang").touch()
        basin.up()
        reading = basin.next_outcome()
        assert reading["level_mm"] == 3412
        url = basin.url(f"/v1/reaches/r01/epochs/{reading['epoch']}", "r01-s01")
        assert wait_for("its copy", lambda: get_json(url))["level_mm"] == 3412
        for name in ["r01-s02", "r01-s03"]:
            basin.config_file(name).with_name("hang").touch()
        wait_for("the last levels to age", lambda: basin.next_outcome()["status"] == "missed")


def test_a_basin_signs_what_its_gauges_measure_and_nothing_when_they_are_slow(tmp_path):
    with tcp_gauge(341) as gauge, small_basin(tmp_path) as basin:
        basin.use_sensor(gauge.sensor(scale_mm=10, offset_mm=2))
        basin.up()
        assert basin.next_outcome()["level_mm"] == 3412
        gauge.delay_s = 0.6
        assert basin.next_outcome()["status"] == "missed"
        gauge.delay_s, gauge.registers = 0, [350]
        assert basin.next_outcome()["level_mm"] == 3502


def test_a_station_that_waits_for_the_true_tick_still_reports_its_gauge(tmp_path):
    # The period is long, or by its own clock the epoch would be over too soon.
    with tcp_gauge(1234) as gauge, small_basin(tmp_path, period_ms=8000) as basin:
        basin.use_sensor(gauge.sensor())
        basin.up()
        basin.kill("r01-s01")
        with Clock(tmp_path, ahead_s=2).for_new_processes():
            basin.start("r01-s01")
        basin.next_outcome()
        # No epoch is signed without the fast one now.
        basin.kill("r01-s02")
        assert basin.next_outcome().get("level_mm") == 1234


def test_stations_that_were_paused_report_no_level_of_a_gauge_that_froze_meanwhile(tmp_path):
    with tcp_gauge(1234) as gauge, small_basin(tmp_path) as basin:
        basin.use_sensor(gauge.sensor(counter_address=COUNTER_ADDRESS))
        basin.up()
        reach, stations = basin.reach(), basin.pids([f"r01-s0{it}" for it in (1, 2, 3)])
        basin.next_outcome()
        for pid in stations:
            os.kill(pid, signal.SIGSTOP)
        with samples(basin.config_file("r01-s01")) as lines:
            next(lines)
        gauge.measuring = False
        woken = reach.epoch_at(time.time() * 1000) + 8
        time.sleep(reach.tick_ms(woken) / 1000 + 0.02 - time.time())
        for pid in stations:
            os.kill(pid, signal.SIGCONT)
        assert basin.next_outcome()["status"] == "missed"
        assert basin.latest()["epoch"] < woken


def test_a_logger_that_died_unseen_gives_no_level(station_file, tmp_path):
    day_ago = int(time.time()) - 86_400
    (tmp_path / "t.csv").write_text(f"seconds,level_mm\n{day_ago},3410\n{day_ago + 5},3412\n")
    sensor = f'[sensor]\nkind = "logger"\npath = "{tmp_path}/t.csv"\ntrace_start_ms = 0\n'
    with samples(station_file(sensor)) as lines:
        assert "older than `max_age_s`" in next(lines)
        with (tmp_path / "t.csv").open("a") as file:
            file.write(f"{int(time.time())},3500\n")
        assert soon(lines, "3500 mm")


def test_a_frozen_gauge_without_a_counter_gives_no_level(station_file):
    with tcp_gauge(1000) as gauge:
        config_file = station_file(gauge.sensor(max_age_s=2))
        checked = subprocess.run([BASIN, "check", config_file], capture_output=True, text=True)
        assert checked.returncode == 0 and "no sign of life" in checked.stderr
        with samples(config_file) as lines:
            assert soon(lines, "no report: the gauge shows no sign of life")
            assert not soon(lines, "1000 mm")
            gauge.registers = [1001]
            assert soon(lines, "1001 mm")


def test_a_frozen_sdi12_sensor_that_is_only_fetched_from_gives_no_level(station_file):
    with sdi12_sensor() as sensor:
        keys = {"device": sensor.device, "address": "3", "value": 3, "measure": "R0"}
        sensor.parts = ["+21.5+12+4"]
        with samples(station_file(in_metres(kind="sdi12", max_age_s=3, **keys))) as lines:
            assert soon(lines, "no report: the gauge shows no sign of life")
            sensor.parts = ["+21.6+12+4"]
            assert soon(lines, "4000 mm")


def basin_says(*argv) -> tuple[bool, str]:
    done = subprocess.run([BASIN, *argv], capture_output=True, text=True)
    return done.returncode == 0, done.stdout + done.stderr


def test_the_staff_gauge_shows_a_wrong_byte_order_or_scale(gauge, station_file):
    gauge.registers = [int.from_bytes((1036).to_bytes(2), "little")]
    for keys, is_right, clue in [
        ({}, False, "`low_byte_first = true`, with which the gauge gives 1036 mm"),
        ({"low_byte_first": True, "scale_mm": 10.0}, False, "gives 10360 mm, which is over"),
        ({"low_byte_first": True}, True, "1036 mm, which agrees"),
    ]:
        agrees, text = basin_says("gauge", station_file(gauge.sensor(**keys)), "--staff-mm=1040")
        assert agrees == is_right and clue in text, text


def test_no_station_joins_with_a_byte_order_that_may_be_wrong(gauge, tmp_path):
    (tmp_path / "authority").write_text(basin_says("keygen", tmp_path / "authority.key")[1])
    desk = ["--authority", tmp_path / "authority", "--witnesses", f"127.0.0.1:{free_port()}"]
    assert basin_says("enrol", tmp_path / "desk", *desk)[0]

    def join(name: str, *options: str, **keys: object) -> tuple[bool, str]:
        (tmp_path / "sensor.toml").write_text(gauge.sensor(**keys))
        site = ["--sensor", tmp_path / "sensor.toml", "--dir", tmp_path / name, "--no-start"]
        enrolment = tmp_path / "desk" / "basin.enrolment"
        return basin_says("join", enrolment, "station", name, *site, *options)

    assert join("r01-s01")[0], "1000 with its bytes swapped is outside `valid`"
    gauge.registers = [int.from_bytes((1036).to_bytes(2), "little")]
    for options, clue in [([], "3076 mm, but 1036 mm"), (["--staff-mm=1040"], "order is wrong")]:
        has_joined, text = join("r01-s02", *options)
        assert not has_joined and clue in text, text
    assert join("r01-s02", "--staff-mm=1040", low_byte_first=True)[0]
    gauge.broken = True
    has_joined, text = join("r01-s03")
    assert has_joined and "byte order is unchecked" in text, text


def test_a_wrong_byte_order_that_nobody_has_checked_gives_no_level(gauge, station_file):
    gauge.registers = [int.from_bytes((1036).to_bytes(2), "little")]
    with samples(station_file(gauge.sensor())) as lines:
        assert not soon(lines, "3076 mm")


def test_a_gauges_command_cannot_read_the_stations_secrets(station_file):
    text = "echo $(head -c1 ../identity.key | wc -c) $(date +%s)"
    config_file = station_file(script(text, dir="work", confined=True))
    config_file.with_name("work").mkdir()
    with samples(config_file) as lines:
        assert next(lines) == "0 mm"
        assert not soon(lines, "1000 mm")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it runs as the station's user")
def test_known_issue_a_command_that_is_not_confined_cannot_read_the_secrets(station_file):
    sensor = script("echo $(head -c1 identity.key | wc -c) $(date +%s)")
    with samples(station_file(sensor)) as lines:
        assert not soon(lines, "1000 mm")
