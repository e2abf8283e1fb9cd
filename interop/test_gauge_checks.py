"""What a station refuses to believe of a gauge or a file that nobody has checked."""

import re
import time

from support.basin import small_basin
from support.gauge import tcp_gauge
from support.system import ROOT, free_port, wait_for
from test_sensor import basin_says, samples, station_file  # noqa: F401


def test_stations_report_a_doubtful_value_once_the_staff_gauge_has_checked_it(tmp_path):
    with tcp_gauge(0x0404) as gauge, small_basin(tmp_path) as basin:
        basin.use_sensor(gauge.sensor())
        basin.up()
        gauge.registers = [1036]
        assert basin.next_outcome()["status"] == "missed"
        basin.check_byte_orders(staff_mm=1040)
        wait_for("the level", lambda: basin.latest()["level_mm"] == 1036)


def test_a_joined_station_takes_a_trace_in_unix_time_for_a_loggers(tmp_path):
    (tmp_path / "authority").write_text(basin_says("keygen", tmp_path / "authority.key")[1])
    desk = ["--authority", tmp_path / "authority", "--witnesses", f"127.0.0.1:{free_port()}"]
    assert basin_says("enrol", tmp_path / "desk", *desk)[0]
    (tmp_path / "t.csv").write_text(f"seconds,level_mm\n{time.time() - 86_400:.0f},3410\n")
    (tmp_path / "sensor.toml").write_text("kind = 'trace'\npath = 't.csv'\ntrace_start_ms = 0\n")
    site = ["--sensor", tmp_path / "sensor.toml", "--dir", tmp_path / "site", "--no-start"]
    assert basin_says("join", tmp_path / "desk/basin.enrolment", "station", "r01-s01", *site)[0]
    with samples(tmp_path / "site/config.toml") as lines:
        assert "older than `max_age_s`" in next(lines)


def test_the_documented_command_takes_no_part_of_a_level(station_file):  # noqa: F811
    guide = (ROOT / "docs/gauges.md").read_text()
    [sensor] = re.findall(r'```toml\n(\[sensor\]\nkind = "command".*?)```', guide, re.DOTALL)
    config = station_file(sensor)
    for cells, said in [
        ('"3.412",12', "3412 mm"),
        ('"3,412",12', "no report"),
        ("3,412,12", "no report"),
        ("3", "no report"),
    ]:
        config.with_name("logger.csv").write_text(f"t,n,m,volts\n{time.time():.0f},7,{cells}\n")
        with samples(config) as lines:
            assert next(lines).startswith(said), cells


def test_a_record_may_be_slower_than_the_gauges_maximum_age(station_file):  # noqa: F811
    with tcp_gauge(1000) as gauge:
        config = station_file(gauge.sensor(max_age_s=11))
        with samples(config, every_ms=12_000) as lines:
            assert next(lines) == "1000 mm"
            time.sleep(7)
            gauge.registers = [1001]
            assert next(lines) == "1001 mm"


def test_a_name_in_another_encoding_is_refused_and_a_remark_is_not(tmp_path):
    with small_basin(tmp_path) as basin:
        config = basin.config_file("r01-s01")
        text = config.read_text()
        config.write_text(f"# Mühle\n{text}", encoding="cp1252")
        assert basin_says("check", config)[0]
        config.write_text(text.replace('data"', 'Mühle"'), encoding="cp1252")
        is_valid, said = basin_says("check", config)
        assert not is_valid and "another encoding" in said, said

        config.write_text(text)
        rows = "action;reach;name;value;note\nset;r01;delta_ms;200;Mühle\nset;r01;datum;m ü. NHN;\n"
        (tmp_path / "list.csv").write_text(rows, encoding="cp1252")
        is_done, said = basin_says("swap", basin.directory, "--list", tmp_path / "list.csv")
        assert not is_done and "line 3" in said and "another encoding" in said, said
