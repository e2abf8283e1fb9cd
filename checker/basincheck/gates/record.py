"""Plays a scene on real processes, and writes down what controllers and people were told.

The record is JSON Lines. Each line has its `kind`, and the time at which it was asked for or done.
"""

import contextlib
import json
import logging
import re
import struct
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from pymodbus.client import ModbusTcpClient
from pymodbus.exceptions import ModbusException

from ..rig.basin import Basin, Plan, RigError, kill_and_wait
from . import scenes
from .scenes import DAMS, LEAVER, NEWCOMER, STATIONS, Scene

ROOT = Path(__file__).resolve().parents[3]
MQTT_PORT, FIRST_DAM_PORT = 1883, 5020
POLLS_PER_EPOCH = 10
FIRST_BLOCK = ">HxxixxxxQ8xHH", ("quality", "level_mm", "epoch", "bound_mm", "reports")
SECOND_BLOCK = ">iiiQxxxxH6x", ("low_mm", "high_mm", "rise", "bracket_epoch", "bracket_reports")
PYTHON_CLIENT = """
import basin_client, json, sys
reach = basin_client.Reach("r01", sys.argv[1], sys.argv[2:])
for _ in sys.stdin:
    try:
        it = reach.reported()
    except basin_client.Unavailable:
        it = None
    print(json.dumps({type(it).__name__.lower(): it._asdict()} if it else {}), flush=True)
"""


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def get(address: str, path: str) -> str:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{address}{path}", timeout=5) as answer:
        return answer.read().decode()


def read_block(
    client: ModbusTcpClient, address: int, layout: tuple[str, tuple[str, ...]]
) -> dict[str, int]:
    words = client.read_input_registers(address, count=16).registers
    return dict(zip(layout[1], struct.unpack(layout[0], struct.pack(">16H", *words)), strict=True))


class Recorder:
    """It runs in a sandbox, which has its own ports and firewall, and ends its helpers."""

    def __init__(self, name: str, scene: Scene, directory: Path, period_ms: int, binaries: Path):
        plan = Plan(reaches=1, period_ms=period_ms, liars=scene.strategies())
        self.name, self.scene, self.directory, self.period_ms = name, scene, directory, period_ms
        self.basin = Basin(directory / "basin", plan, binaries)
        self.first_epoch = now_ms() // period_ms
        self.lines: list[dict[str, Any]] = []
        self.dams: dict[str, subprocess.Popen] = {}
        self.calibrations = 0

    def note(self, kind: str, at_ms: int | None = None, **fields: Any) -> None:
        self.lines.append({"kind": kind, "at_ms": at_ms or now_ms(), **fields})

    def run(self) -> None:
        logging.getLogger("pymodbus").setLevel(logging.CRITICAL)
        with self.basin:
            try:
                self.found()
                self.watch()
                for at, action, names in [*self.scene.steps(), (scenes.LAST_EPOCH, "end", [])]:
                    time.sleep(max(0, (self.first_epoch + at) * self.period_ms - now_ms()) / 1000)
                    self.do(action, names)
            finally:
                lines = sorted(self.lines, key=lambda it: it["at_ms"])
                text = "".join(json.dumps(it) + "\n" for it in lines)
                (self.directory / "record.jsonl").write_text(text)

    def found(self) -> None:
        traces, seconds = self.directory / "traces", self.period_ms // 1000
        traces.mkdir(parents=True)
        levels_mm = {}
        for station in [*STATIONS, NEWCOMER]:
            trace = self.scene.trace_mm(station)
            rows = [f"{epoch * seconds},{mm}\n" for epoch, mm in enumerate(trace)]
            (traces / f"{station}.csv").write_text("seconds,level_mm\n" + "".join(rows))
            if self.scene.is_healthy or station not in scenes.LIARS:
                levels_mm[station] = [mm + self.scene.zero_mm(station) for mm in trace]
        datum_mm = scenes.DATUM_MM * self.scene.is_calibrated
        self.note(
            "scene",
            name=self.name,
            period_ms=self.period_ms,
            first_epoch=self.first_epoch,
            honest_mm=levels_mm,
            is_healthy=self.scene.is_healthy,
            lying=list(self.basin.plan.liars) + scenes.LIARS * (not self.scene.is_healthy),
            stages_mm={name: mm + datum_mm for name, mm in scenes.STAGES_MM.items()},
            dams=DAMS,
        )
        start = f"--trace-start-ms={self.first_epoch * self.period_ms}"
        self.basin.command("init", *self.basin.plan.init_options(), f"--traces={traces}", start)
        self.write_stages()
        (liars := self.directory / "liars.json").write_text(json.dumps(self.basin.plan.liars))
        self.basin.command("up", "--detach", f"--liars={liars}")
        self.basin.reread_cluster()
        give_up_ms = now_ms() + 90_000
        while not self.is_signing():
            if now_ms() > give_up_ms:
                raise RigError("the reach does not sign")
            time.sleep(0.3)
        (self.directory / "r01.pem").write_text(self.ask("key.pem"))
        if self.scene.is_calibrated:
            self.calibrate()
            time.sleep(2 * self.period_ms / 1000)

    def is_signing(self) -> bool:
        with contextlib.suppress(OSError):
            return bool(self.ask("latest"))
        return False

    def write_stages(self) -> None:
        on_datum = [mm + scenes.DATUM_MM for mm in scenes.STAGES_MM.values()]
        text = 'title = "Levels"\n[alerts]\nsender = "floods@example.org"\nstatus = "Actual"\n'
        text += '[[reaches]]\nreach = "r01"\nname = "Reach"\n'
        text += f"datums.{scenes.DATUM} = {{ stages_mm = {on_datum} }}\n"
        for name, mm in scenes.STAGES_MM.items():
            text += f'[[reaches.stages]]\nname = "{name}"\nlevel_mm = {mm}\nseverity = "{name}"\n'
        (self.basin.directory / "residents.toml").write_text(text)

    def address(self, name: str) -> str:
        return str(self.basin.cluster.processes[name].http)

    def ask(self, path: str) -> str:
        return get(self.address("relay1"), path if path[0] == "/" else f"/v1/reaches/r01/{path}")

    def do(self, action: str, names: list[str]) -> None:
        if action in ("kill", "restart"):
            self.note("kill", names=names)
            kill_and_wait(self.basin.pids(names))
        if action in ("start", "restart"):
            for name in names:
                self.basin.start(name)
            self.note("start", names=names)
        elif action == "cut":
            self.basin.reread_cluster()
            self.note("cut", names=names)
            ports = ",".join(self.address(name).split(":")[1] for name in names)
            rules = "".join(f"udp {end} {{ {ports} }} drop;" for end in ("sport", "dport"))
            chain = f"chain cuts {{ type filter hook input priority 0; {rules} }}"
            subprocess.run(["nft", f"table inet gates {{ {chain}\n}}"], check=True)
        elif action == "mend":
            subprocess.run(["nft", "delete table inet gates"], check=True)
            self.note("mend")
        elif action == "restart-dams":
            for dam in scenes.RESTARTED_DAMS:
                self.start_dam(dam)
        elif action in ("swap", "calibrate"):
            threading.Thread(target=getattr(self, action), daemon=True).start()
        elif action == "end":
            self.note("end")
            for epoch in range(self.first_epoch, self.first_epoch + scenes.LAST_EPOCH):
                with contextlib.suppress(OSError):
                    served = json.loads(self.ask(f"epochs/{epoch}/reports"))["reports"]
                    levels_mm = [[it["station"], it["level_mm"]] for it in served]
                    self.note("reports", epoch=epoch, levels_mm=levels_mm)

    def table_row(self, station: str) -> str:
        """Each calibration gives the same line by other points."""
        zero_mm, top_mm = self.scene.zero_mm(station), 20_000 + self.calibrations
        points = "".join(f"{raw},{raw + zero_mm}\n" for raw in (-20_000, top_mm))
        (self.directory / f"{station}.csv").write_text("raw_mm,level_mm\n" + points)
        return f"calibrate,r01,,,{station},{station}.csv"

    def order(self, what: str, rows: list[str], *options: str) -> None:
        path = self.directory / f"{what}.csv"
        path.write_text("\n".join(["action,reach,out,in,name,value", *rows, ""]))
        self.note("order", what=what)
        argv = [self.basin.program, "swap", str(self.basin.directory), f"--list={path}", *options]
        with open(self.basin.log(what), "w") as log:
            code = subprocess.run(argv, stdout=log, stderr=log).returncode
        self.note("ordered", what=what, code=code, said=self.basin.log(what).read_text()[-600:])

    def calibrate(self) -> None:
        rows = [f"set,r01,,,datum,{scenes.DATUM}"] * (self.calibrations == 0)
        stations = STATIONS[:14] if self.calibrations else STATIONS
        self.calibrations += 1
        self.order("calibration", rows + [self.table_row(it) for it in stations])

    def swap(self) -> None:
        rows = [f"swap,r01,{LEAVER},{NEWCOMER},,"]
        self.order("swap", rows + [self.table_row(NEWCOMER)] * self.scene.is_calibrated)

    def spawn(self, name: str, argv: list[str], **options: Any) -> subprocess.Popen:
        with open(self.basin.log(name), "a") as log:
            return subprocess.Popen(argv, stderr=log, text=True, **options)

    def start_dam(self, dam: str) -> None:
        if old := self.dams.get(dam):
            self.note("dam-killed", dam=dam)
            old.kill()
            old.wait()
        port, config = self.port(dam), self.directory / f"dam-{dam}" / "dam.toml"
        config.parent.mkdir(exist_ok=True)
        config.write_text(f"""
            evidence_dir = "evidence"
            modbus = "127.0.0.1:{port}"
            http = "127.0.0.1:{port + 1}"
            [mqtt]
            host = "127.0.0.1"
            port = {MQTT_PORT}
            client_id = "{dam}"
            topic = "{dam}"
            [[reaches]]
            reach = "r01"
            key_file = "../r01.pem"
            sources = {json.dumps([self.address(it) for it in DAMS[dam]])}
        """)
        self.note("dam-started", dam=dam)
        self.dams[dam] = self.spawn(f"dam-{dam}", [self.basin.program, "dam", str(config)])

    @staticmethod
    def port(dam: str) -> int:
        return FIRST_DAM_PORT + 2 * list(DAMS).index(dam)

    def every(self, pause_ms: int, work: Callable[[], None], offset_ms: int = 0) -> None:
        """A server that does not answer leaves a gap in the record, for the judge to find."""

        def repeat() -> None:
            while True:
                time.sleep((pause_ms - (now_ms() - offset_ms) % pause_ms) / 1000)
                with contextlib.suppress(OSError, ModbusException):
                    work()

        threading.Thread(target=repeat, daemon=True).start()

    def watch(self) -> None:
        self.spawn("broker", ["mosquitto", "-p", str(MQTT_PORT)])
        time.sleep(0.5)
        threading.Thread(target=self.subscribe, daemon=True).start()
        time.sleep(0.5)
        for dam in DAMS:
            self.start_dam(dam)
            self.every(self.period_ms // POLLS_PER_EPOCH, self.controller(dam), offset_ms=5)
        self.every(self.period_ms // 4, self.resident())
        for view in self.views():
            self.every(2 * self.period_ms, view, offset_ms=self.period_ms * 6 // 10)

    def controller(self, dam: str) -> Callable[[], None]:
        client = ModbusTcpClient("127.0.0.1", port=self.port(dam), retries=0, timeout=1)
        metrics_epoch, pid = 0, 0

        def poll() -> None:
            """The first block is read again, to tell whether all that was read is of one moment."""
            nonlocal metrics_epoch, pid
            if pid != (pid := self.dams[dam].pid):
                client.close()
            at_ms, metrics = now_ms(), None
            try:
                first = read_block(client, 0, FIRST_BLOCK)
                second = read_block(client, 32768, SECOND_BLOCK)
                if metrics_epoch != (metrics_epoch := at_ms // (self.period_ms - 170)):
                    text = get(f"127.0.0.1:{self.port(dam) + 1}", "/metrics")
                    found = re.findall(r"^basin_dam_(\w+)\S* (\S+)$", text, re.MULTILINE)
                    metrics = {name: float(value) for name, value in found}
                    if second != read_block(client, 32768, SECOND_BLOCK):
                        metrics = None
                is_steady = first == read_block(client, 0, FIRST_BLOCK)
            except (OSError, ModbusException):
                client.close()
                raise
            more = {"dam": dam, "is_steady": is_steady, "metrics": metrics, "done_ms": now_ms()}
            self.note("registers", at_ms, **(first | second | more))

        return poll

    def subscribe(self) -> None:
        argv = ["mosquitto_sub", "-h", "127.0.0.1", "-p", str(MQTT_PORT), "-v", "-t", "+/v2/r01"]
        for line in self.spawn("subscriber", argv, stdout=subprocess.PIPE).stdout or []:
            topic, text = line.split(" ", 1)
            self.note("mqtt", dam=topic.split("/")[0], message=json.loads(text))

    def resident(self) -> Callable[[], None]:
        seen = set()

        def read_the_feed() -> None:
            links = re.findall(r'href="[^"]*?(alerts/r[^"]+)"', self.ask("/alerts.atom"))
            for link in reversed([it for it in dict.fromkeys(links) if it not in seen]):
                text = self.ask(f"/{link}")
                tags = dict(re.findall(r"<(\w+)>([^<]*)</", text))
                values = dict(re.findall(r"basin:(\w+)</valueName>\s*<value>([^<]*)", text))
                is_clear = tags.get("responseType") == "AllClear"
                self.note("alert", severity=None if is_clear else tags["severity"], values=values)
                seen.add(link)

        return read_the_feed

    def views(self) -> list[Callable[[], None]]:
        argv = [sys.executable, "-c", PYTHON_CLIENT, str(self.directory / "r01.pem")]
        argv += [f"http://{self.address(it)}" for it in DAMS["relays"]]
        pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        client = self.spawn("client", argv, cwd=ROOT / "clients" / "python", **pipes)

        def python() -> str:
            print(file=client.stdin, flush=True)
            return client.stdout.readline() if client.stdout else ""

        def command(name: str) -> str:
            argv = [self.basin.program, name, str(self.basin.directory), "--json"]
            return subprocess.run(argv, capture_output=True, text=True).stdout

        def view(name: str, ask: Callable[[], str]) -> Callable[[], None]:
            def look() -> None:
                at_ms, shown = now_ms(), json.loads(ask() or "{}")
                shown = shown[0] if isinstance(shown, list) else shown
                wanted = {key: shown.get(key) for key in ("bracket", "unconfirmed")}
                self.note("view", at_ms, view=name, **wanted)

            return look

        return [
            view("relay", lambda: self.ask("status")),
            view("python", python),
            view("status", lambda: command("status")),
            view("fleet", lambda: command("fleet")),
        ]
