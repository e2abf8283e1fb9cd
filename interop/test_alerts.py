"""Flood alerts from a real basin, read by feedparser and held to the official CAP 1.2 schema."""

from datetime import datetime, timedelta
from xml.etree import ElementTree

import capvalidator
import feedparser
from basincheck.reading import Outcome, verify

from support.basin import small_basin
from support.gauge import tcp_gauge
from support.system import ROOT, get, wait_for

CAP = {"": "urn:oasis:names:tc:emergency:cap:1.2"}
AWKWARD_NAME = "Mill <Bridge> & Café"


def read_alerts(basin) -> list[ElementTree.Element]:
    """Oldest first, as a consumer would get them, each checked."""
    feed = feedparser.parse(get(basin.url("/alerts.atom")))
    assert (feed.version, feed.bozo) == ("atom10", False)
    alerts = []
    for entry in reversed(feed.entries):
        (link,) = (link for link in entry.links if link.type == "application/cap+xml")
        document = get(basin.url(link.href.removeprefix("https://river.example.org")))
        assert entry.id == link.href
        schema = capvalidator.check_schema(document)
        assert schema.passed, schema.message
        alerts.append(ElementTree.fromstring(document))
        assert entry.title == field(alerts[-1], "info/headline")
    return alerts


def field(alert: ElementTree.Element, path: str) -> str | None:
    return alert.findtext(path, namespaces=CAP)


def reading_behind(alert: ElementTree.Element) -> Outcome:
    reading = {"status": "signed"}
    for parameter in alert.findall("info/parameter", CAP):
        name, text = field(parameter, "valueName").removeprefix("basin:"), field(parameter, "value")
        reading[name] = text if name in ("reach", "signature") else int(text)
    return Outcome.parse(reading)


def test_a_flood_raises_one_valid_signed_alert_for_each_change_of_stage(tmp_path):
    with tcp_gauge(2000) as gauge, small_basin(tmp_path) as basin:

        def river_goes_to(*levels_mm: int):
            for level_mm in levels_mm:
                gauge.registers = [level_mm]
                wait_for(f"{level_mm} mm", lambda: [basin.latest()["level_mm"]] == gauge.registers)

        example = (ROOT / "examples" / "residents.toml").read_text()
        config = example.replace("r07", "r01").replace("Mill Bridge", AWKWARD_NAME)
        (basin.directory / "residents.toml").write_text(config)
        basin.use_sensor(gauge.sensor())
        basin.up()
        assert read_alerts(basin) == []

        river_goes_to(3010, 2950, 3020, 6500, 6400)
        basin.kill("relay1")
        basin.start("relay1")
        river_goes_to(5950, 3950, 2899, 2950)

        alerts = read_alerts(basin)
        summary = ["msgType", "info/severity", "info/responseType", "info/headline"]
        assert [[field(alert, path) for path in summary] for alert in alerts] == [
            ["Alert", "Minor", "Monitor", f"{AWKWARD_NAME}: Flood watch"],
            ["Update", "Extreme", "Evacuate", f"{AWKWARD_NAME}: Major flood"],
            ["Update", "Severe", "Avoid", f"{AWKWARD_NAME}: down to Flood"],
            ["Update", "Minor", "AllClear", f"{AWKWARD_NAME}: all clear"],
        ]
        names = [",".join(field(a, p) for p in ("sender", "identifier", "sent")) for a in alerts]
        earlier = [" ".join(names[:at]) or None for at in range(len(names))]
        assert [field(alert, "references") for alert in alerts] == earlier
        for alert in alerts:
            sent, expires = (field(alert, path) for path in ("sent", "info/expires"))
            lifetime = datetime.fromisoformat(expires) - datetime.fromisoformat(sent)
            assert lifetime == timedelta(minutes=90)
            assert field(alert, "info/area/polygon").startswith("51.52,-1.30 ")
            codes = alert.findall(".//{*}geocode/{*}value")
            assert [it.text for it in codes] == ["r01", "UKJ11"]
        readings = [reading_behind(alert) for alert in alerts]
        assert [reading.level_mm for reading in readings] == [3010, 6500, 3950, 2899]
        assert all(verify(reading, basin.reach().public_key) for reading in readings)
