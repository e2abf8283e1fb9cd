"""A basin that an earlier release ran and stopped goes on, with its key and history.

Each fixture is what a release left of four stations, four witnesses and a relay on 127.69.0.1,
after one swap and one page: `format-3` is commit 6cf2866's, and `wire-5` and `wire-6` are those of
the releases that spoke these versions. `format-5` is commit eeadbe5's, killed in mid-epoch during a
flood: every witness holds a lock, two the permit, and a warning stands. `format-6` is commit
2a0b0f1's and `format-7` is 689981e's, killed likewise. So are `format-8`, commit 5c9e514's, and
`format-9`, commit b1cb535's, whose reaches have tables and a datum. `history` in a fixture is that
build's export, and `feed` its alerts. Its keys guard nothing.

`format-10` is commit 5bd9af3's, made as `format-9` was. It has five witnesses, and notices that
wait for a receiver at 127.69.0.1:6999.

`format-9-stages` is commit 433fbe22's, with no swap or page. Its relay has converted the flood
stages to a datum, a warning stands, and `orders` wait for a fifth witness, which was off.
"""

import itertools
import json
import re
import shutil
import subprocess
import tarfile
import threading
import time
import tomllib
from pathlib import Path
from urllib.parse import urlsplit
from xml.etree import ElementTree

import feedparser
import pytest

from basincheck.rig.basin import Plan
from support.basin import SmallBasin
from support.clock import Clock
from support.dam import GOOD, run_dam
from support.gauge import tcp_gauge
from support.power import Card
from support.saved import Saved
from support.syncs import Syncs
from support.system import BASIN, ROOT, get, get_json, running, status_of, wait_for
from test_notices import Agency

FIXTURES = Path(__file__).with_name("fixtures")
# So long that the next page is due at once.
OUTAGE_S = 80
# The epoch that each left permitted, but unsigned.
PERMITTED = {
    "format-5": 1799396123,
    "format-6": 1799409530,
    "format-7": 1799420973,
    "format-8": 1799474980,
    "format-9": 1799487779,
    "format-10": 1799579239,
}
LOGS = "data/r01/state/state-*.log"


@pytest.fixture(params=["format-3", "wire-5", "wire-6", *PERMITTED])
def basin(tmp_path, request):
    with tarfile.open(FIXTURES / f"{request.param}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    with SmallBasin(tmp_path / "basin", Plan(reaches=1)) as basin:
        yield basin


def table_of(basin: SmallBasin, station: str) -> list[str]:
    """The option that gives a newcomer this station's table, if it has one."""
    show = BASIN, "calibrate", "show", basin.directory, "--reach=r01"
    tables = re.findall(f"at {station}, (.*)", subprocess.check_output(show, text=True))
    if not tables:
        return []
    points = re.findall(r"(-?\d+) mm stands for (-?\d+)", tables[-1])
    path = basin.directory / "table.csv"
    path.write_text("raw_mm,level_mm\n" + "".join(f"{raw},{level}\n" for raw, level in points))
    return [f"--table={path}"]


def test_the_key_and_the_history_outlast_an_upgrade_from_the_last_release(basin, tmp_path):
    nodes = basin.directory / "nodes"
    key = shutil.copy(nodes / "w1" / "identity.r01.pem", tmp_path / "r01.pem")
    history = list(map(json.loads, (basin.directory / "history").read_text().splitlines()))
    readings = [line for line in history if "page" not in line]
    (page,) = (line for line in history if "page" in line)
    old_secrets = list(nodes.glob("r01-s0[35]/data/r01/state/secret-*"))
    assert {it.name.split("-")[1] for it in old_secrets} == {"share", "key"}
    (old_mark,) = {it.name for it in nodes.glob("*/data/format-*")}
    # The guide must say which steps to take from it.
    assert f"`{old_mark}`" in (ROOT / "docs" / "operating.md").read_text()
    clock = Clock(tmp_path, round(readings[-1]["time_ms"] / 1000 + OUTAGE_S - time.time()))

    def ask(path: str, server: str = "relay1"):
        return get_json(basin.url(f"/v1/reaches/r01/{path}", server))

    def signs_after(epoch: int) -> int:
        wait_for("a new reading", lambda: ask("latest")["epoch"] > epoch)
        return ask("latest")["epoch"]

    with clock.for_new_processes():
        basin.command("up", "--detach")
        basin.reread_cluster()
        signs_after(readings[-1]["epoch"] + OUTAGE_S)
        first, last = page["page"]["first_epoch"], page["page"]["last_epoch"]
        for server in "r01-s01", "r01-s05", "w1", "relay1":
            wait_for("health", lambda it=server: status_of(basin.url("/healthz", it)) == 200)
            served = ask(f"epochs?from={first}&to={readings[-1]['epoch']}", server)
            assert [it["signature"] for it in served] == [it["signature"] for it in readings]
            (held,) = ask(f"pages?from={first}&to={first}", server)
            assert held["signature"] == page["signature"]

        # The parts that the last release made give a share back, and its sharing is dealt on.
        basin.kill("r01-s02")
        shutil.rmtree(nodes / "r01-s02" / "data")
        basin.start("r01-s02")
        wait_for(
            "its share",
            lambda: ask("status", "r01-s02")["documents"].get("keys", {}).get("holds_share"),
        )
        basin.command("swap", "--out=r01-s01", "--in=r01-s06", *table_of(basin, "r01-s01"))
        signs_after(ask("latest")["epoch"])
        wait_for("their erasure", lambda: not any(it.exists() for it in old_secrets))

        wait_for("the next page", lambda: ask(f"pages?from={last + 1}&to={last + 1}"))
        export = BASIN, "export", basin.directory, "--reach=r01"
        (tmp_path / "all").write_bytes(subprocess.check_output(export))
    assert (tmp_path / "all").read_text().count('"page"') >= 2
    subprocess.run([BASIN, "audit", f"--key={key}", tmp_path / "all"], check=True)
    # This build has marked the newcomer's directory, and so all have its mark.
    assert len({it.name for it in nodes.glob("*/data/format-*")}) == 1
    assert list(nodes.glob("r01-s06/data/format-*"))


@pytest.mark.parametrize("basin", ["format-3", "format-7", "format-10"], indirect=True)
@pytest.mark.parametrize(("role", "name"), [("station", "r01-s01"), ("witness", "w1")])
def test_a_power_cut_at_any_sync_of_the_first_start_loses_nothing(basin, tmp_path, role, name):
    node, syncs = basin.directory / "nodes" / name, Syncs(tmp_path, delay_ms=0)
    before, argv = Saved(node), (BASIN, role, node / "config.toml")
    address = tomllib.loads(argv[2].read_text())["http"]
    newest = f"http://{address}/v1/reaches/r01/epochs/{max(before.readings)}"
    lasting = {it for it in before.values.items() if it[0].startswith(("roster-", "erasure"))}
    assert lasting and before.secrets
    for count in itertools.count(1):
        card = Card(node, tmp_path)
        try:
            with syncs.for_new_processes(die_at_sync=count), running(*argv) as first:
                wait_for("its end or its start", lambda it=first: it.poll() or get(newest))
                has_started = first.poll() is None
            card.note_what_is_durable()
            card.go_back_to_what_was_noted()
            with running(*argv):
                wait_for("its newest reading", lambda: get(newest))
            after = Saved(node)
        finally:
            card.remove()
        assert after.readings == before.readings, count
        # A key of format 3 is saved again with a date. The secret itself ends its file.
        assert all(after.secrets[it][-36:-4] == old[-36:-4] for it, old in before.secrets.items())
        assert lasting <= after.values.items(), count
        for kind in "permit-", "lock-epochs-":
            held = after.epochs_of(kind, "permit-") | after.readings
            assert before.epochs_of(kind) <= held, count
        if has_started:
            break
    assert count > 5


@pytest.mark.parametrize("basin", ["format-5", "format-9", "format-10"], indirect=True)
def test_old_parts_give_back_the_shares_that_the_first_reading_needs(basin, tmp_path):
    """Two of four stations can make no new sharing, so no newer parts can stand in."""
    history = map(json.loads, (basin.directory / "history").read_text().splitlines())
    stopped_s = max(line.get("time_ms", 0) for line in history) // 1000
    for name in "r01-s01", "r01-s02":
        shutil.rmtree(basin.directory / "nodes" / name / "data")
    with Clock(tmp_path, round(stopped_s + OUTAGE_S - time.time())).for_new_processes():
        basin.command("up", "--detach")
    basin.reread_cluster()
    wait_for("a new reading", lambda: basin.latest()["epoch"] > stopped_s + OUTAGE_S)


def keep_all(nodes: Path, epoch: int) -> None:
    assert holders(nodes, f"permit-{epoch}")


def keep_only_locks(nodes: Path, epoch: int) -> None:
    """Each node that holds the permit or the precommits loses its log, but none of its secrets."""
    for node in holders(nodes, f"permit-{epoch}") | holders(nodes, f"precommits-{epoch}"):
        for log in node.glob(LOGS):
            log.unlink()


def keep_only_precommits(nodes: Path, epoch: int) -> None:
    """The witnesses lose their permits and locks, and so the stations' signed decides."""
    assert holders(nodes, f"precommits-{epoch}")
    for file in [*nodes.glob(f"w*/{LOGS}"), *nodes.glob("w*/identity.r01.locks")]:
        file.unlink()


def holders(nodes: Path, label: str) -> set[Path]:
    logs = nodes.glob(f"*/{LOGS}")
    return {log.parents[3] for log in logs if label.encode() in log.read_bytes()}


KEPT = [(*each, keep) for each in PERMITTED.items() for keep in (keep_all, keep_only_locks)]
# Later formats save no precommits by themselves.
KEPT += [(name, PERMITTED[name], keep_only_precommits) for name in ("format-5", "format-6")]


@pytest.mark.parametrize("basin, epoch, keep", KEPT, indirect=["basin"])
def test_a_level_that_was_locked_before_the_upgrade_is_signed_after_it(
    basin, epoch, keep, tmp_path
):
    keep(basin.directory / "nodes", epoch)
    with Clock(tmp_path, round(epoch + OUTAGE_S - time.time())).for_new_processes():
        basin.command("up", "--detach")
        basin.reread_cluster()
        for server in "r01-s01", "w3", "relay1":
            url = basin.url(f"/v1/reaches/r01/epochs/{epoch}", server)
            outcome = wait_for("its outcome", lambda url=url: get_json(url))
            assert outcome["status"] == "signed" and 4201 <= outcome["level_mm"] <= 4205
        wait_for("a new reading", lambda: basin.latest()["epoch"] > epoch + OUTAGE_S)


@pytest.mark.parametrize("basin", ["format-5"], indirect=True)
@pytest.mark.parametrize("level_mm, response", [(3950, "Avoid"), (1000, "AllClear")])
def test_a_warning_that_stood_at_the_upgrade_is_carried_on_or_ended(
    basin, tmp_path, level_mm, response
):
    old = feedparser.parse((basin.directory / "feed").read_text()).entries

    def entries() -> list:
        return feedparser.parse(get(basin.url("/alerts.atom"))).entries

    def fields(entry, *paths: str) -> list[str]:
        message = ElementTree.fromstring(get(basin.url(urlsplit(entry.links[0].href).path)))
        return [message.findtext(f".//{{*}}{path}") for path in paths]

    clock = Clock(tmp_path, round(PERMITTED["format-5"] + OUTAGE_S - time.time()))
    with tcp_gauge(level_mm) as gauge, clock.for_new_processes():
        basin.use_sensor(gauge.sensor())
        basin.command("up", "--detach")
        basin.reread_cluster()
        wait_for("the new level", lambda: basin.latest()["level_mm"] == level_mm)
        wait_for("its message", lambda: fields(entries()[0], "responseType") == [response])
        *new, standing, first = entries()

    assert [(it.id, it.title) for it in (standing, first)] == [(it.id, it.title) for it in old]
    name = ",".join(fields(standing, "sender", "identifier", "sent"))
    assert name == "floods@example.org,basin-r01-1799396076,2027-01-08T08:14:36-00:00"
    references, expires = fields(new[0], "references", "expires")
    assert name in references.split() and expires


@pytest.mark.parametrize("basin", ["format-9-stages"], indirect=True)
def test_converted_stages_and_a_waiting_order_outlast_the_upgrade(basin, tmp_path):
    stopped_s = json.loads((basin.directory / "history").read_text().splitlines()[-1])["epoch"]
    old = {it.id for it in feedparser.parse((basin.directory / "feed").read_text()).entries}

    def entries() -> list:
        return feedparser.parse(get(basin.url("/alerts.atom"))).entries

    def stages_mm() -> dict:
        datums = get_json(basin.url("/v1/reaches/r01/stages"))["datums"]
        return {it["datum"]: [stage["level_mm"] for stage in it["stages"]] for it in datums}

    clock = Clock(tmp_path, round(stopped_s + OUTAGE_S - time.time()))
    with tcp_gauge(3800) as gauge, clock.for_new_processes():
        basin.use_sensor(gauge.sensor())
        basin.command("up", "--detach")
        basin.reread_cluster()
        send = BASIN, "order", "send", basin.directory / "orders", f"--dir={basin.directory}"
        subprocess.run(send, check=True)
        assert basin.roster("w5")["generation"] == 2
        assert {it.id for it in entries()} == old

        # The conversion is done once, so the second start goes by what the first has saved.
        basin.kill("relay1")
        basin.start("relay1")
        assert wait_for("its stages", stages_mm) == {None: [3700, 4500], "NAVD88": [103700, 104500]}
        for stage_mm, title in (4500, "Reach: Severe"), (3000, "Reach: all clear"):
            gauge.registers = [stage_mm]
            wait_for(title, lambda title=title: entries()[0].title == title)


@pytest.mark.parametrize("basin", ["format-10"], indirect=True)
def test_waiting_notices_warnings_and_kept_reports_outlast_the_upgrade(basin, tmp_path):
    outbox = basin.directory / "nodes" / "relay1" / "pins" / "notices-r01.json"
    saved, _checksum = outbox.read_text().splitlines()
    waiting = [(it["id"], it["cap"]) for it in json.loads(saved)["waiting"]]
    old = [it.id for it in feedparser.parse((basin.directory / "feed").read_text()).entries]
    history = map(json.loads, (basin.directory / "history").read_text().splitlines())
    signed = [it["epoch"] for it in history if it.get("status") == "signed"]
    assert waiting and old and signed

    clock = Clock(tmp_path, round(PERMITTED["format-10"] + OUTAGE_S - time.time()))
    with Agency() as agency, clock.for_new_processes():
        threading.Thread(target=agency.serve_forever, daemon=True).start()
        settings = basin.directory / "residents.toml"
        receiver = f"127.0.0.1:{agency.server_port}"
        settings.write_text(settings.read_text().replace("127.69.0.1:6999", receiver))
        basin.command("up", "--detach")
        basin.reread_cluster()
        wait_for("the notices", lambda: len(agency.taken) >= len(waiting))
        agency.shutdown()
        assert [(it["id"], it["cap"]) for it in agency.taken[: len(waiting)]] == waiting
        assert [it.id for it in feedparser.parse(get(basin.url("/alerts.atom"))).entries] == old
        for server, epoch in itertools.product(("relay1", "w1"), signed[::10]):
            url = basin.url(f"/v1/reaches/r01/reports?from={epoch}&to={epoch}", server)
            (held,) = wait_for("its reports", lambda url=url: get_json(url))
            assert len(held["reports"]) == 4


def test_a_dam_needs_only_its_old_key_to_follow_an_upgraded_basin(basin, tmp_path):
    history = map(json.loads, (basin.directory / "history").read_text().splitlines())
    stopped_s = max(line.get("time_ms", 0) for line in history) / 1000
    key = (basin.directory / "nodes" / "w1" / "identity.r01.pem").read_bytes()
    with Clock(tmp_path, round(stopped_s + OUTAGE_S - time.time())).for_new_processes():
        basin.command("up", "--detach")
    basin.reread_cluster()
    with run_dam(tmp_path / "dam", key, 1000, [basin.cluster.processes["relay1"].http]) as dam:
        dam.wait_until(quality=GOOD)
