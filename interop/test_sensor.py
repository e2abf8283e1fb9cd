"""A station's Modbus sensor against pymodbus: through `basin gauge`, and in a basin that signs."""

import contextlib
import math
import os
import re
import signal
import subprocess
import time
import tomllib
import tty

import pytest
from pymodbus.client import ModbusTcpClient
from pymodbus.framer import FramerRTU

from support.basin import small_basin
from support.clock import Clock
from support.gauge import COUNTER_ADDRESS, INPUT_FUNCTION, UNIT, Gauge, rtu_gauge, tcp_gauge
from support.system import BASIN, ROOT, running

DATATYPE = ModbusTcpClient.DATATYPE
HOLDING_FUNCTION = 3


@pytest.fixture(params=["tcp", "rtu"])
def gauge(request, tmp_path):
    with tcp_gauge(1000) if request.param == "tcp" else rtu_gauge(1000, tmp_path) as gauge:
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

    def answer(level_mm, unit: int = UNIT) -> None:
        os.read(far, 256)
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


def test_the_documented_sensors_are_accepted(station_file):
    guide = (ROOT / "docs" / "dams.md").read_text()
    (sensor,) = re.findall(r"```toml\n(\[sensor\].*?)```", guide, re.DOTALL)
    serial = re.sub(r"^link.*\n# (link)", r"\1", sensor, flags=re.MULTILINE)
    for text, link in [(sensor, "tcp"), (serial, "rtu")]:
        assert link in tomllib.loads(text)["sensor"]["link"]
        with samples(station_file(text)) as lines:
            assert next(lines).startswith("no report: cannot reach the gauge")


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
