"""`publish` and `update`, with real apt and gpg, in a directory that stands for a station.

Stubs stand for systemd, the installing and the program. packages/test_updates.py has the real ones.
"""

import json
import os
import re
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.system import ROOT, program

SCRIPTS = ROOT / "deploy/update"
STATION = "r01-s01"
HOME = f"var/lib/basin/nodes/{STATION}"
PROGRAM = """case $1 in
fleet) cd $MACHINE; if [ ! -e run/basin-on-trial ]; then cat before
    elif [ -s looks ]; then head -n 1 looks; sed -i 1d looks; else cat on-trial; fi ;;
may-restart) [ ! -e $MACHINE/busy ] ;;
check) [ ! -e ${0%/*}/converts ] || echo 'This program will convert it' >&2 ;;
--version) echo '(wire)' ;;
esac"""
# A restart converts the data that the unit in force sees, if its release is one that converts.
SYSTEMCTL = f"""[ $1 != show ] || echo 1
cd $MACHINE; unit=run/systemd/system/basin-station@{STATION}.service data={HOME}/data
[ $1 = restart ] && [ -e package/usr/bin/converts ] || exit 0
[ -e $unit ] || [ -e is-installed ] || exit 0
bound=$(cat $unit.d/* 2>/dev/null | sed -n 's/^BindPaths="\\([^"]*\\)".*/\\1/p')
mv ${{bound:-$data}}/format-1 ${{bound:-$data}}/format-2 && echo >>conversions"""
STUBS = {
    "setpriv": 'shift 3; exec "$@"',
    "systemctl": SYSTEMCTL,
    "dpkg-query": "cat $MACHINE/installed 2>/dev/null || echo 2",
    "dpkg": '[ $1 = --configure ] || exec /usr/bin/dpkg "$@"',
    "apt-get": '[ $1 = install ] || exec /usr/bin/apt-get "$@"; touch $MACHINE/is-installed',
    "date": 'exec /bin/date ${CLOCK:+-d "$CLOCK"} "$@"',
}


def station(seat: int, state: str = "ok", version: str = "0.9+abc", up_s: int = 9) -> dict:
    return {"name": f"r01-s0{seat}", "state": state, "version": version, "says": {"up_s": up_s}}


def fleet(state: str, others: list[dict] | None = None) -> str:
    stations = [station(1, state), *(others or [station(2), station(3)])]
    return json.dumps([{"signing": True, "stations_needed": 2, "stations": stations}])


class Machine:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.others: list[dict] = []
        self.env = os.environ | {
            "MACHINE": str(root),
            "PATH": f"{root}/stubs:{os.environ['PATH']}",
            "GNUPGHOME": str(root),
            "APT_CONFIG": str(root / "apt.conf"),
            "BASIN_TRIAL_S": "0",
        }

    def write(self, path: str, text: str) -> None:
        (self.root / path).parent.mkdir(parents=True, exist_ok=True)
        (self.root / path).write_text(text)
        (self.root / path).chmod(0o755)

    def run_for(self, hours: int, boot: str = "first") -> None:
        self.write("proc/uptime", f"{hours * 3600 + 60}.25 9.5\n")
        self.write("proc/sys/kernel/random/boot_id", f"{boot}\n")

    def attempt(self, script: str) -> str:
        ended = subprocess.run(
            ["sh", "-ec", script], cwd=self.root, env=self.env, capture_output=True, text=True
        )
        return ended.stdout + ended.stderr

    def publish(self, patterns: str, clock: str = "") -> str:
        said = self.attempt(f"CLOCK='{clock}' {SCRIPTS}/publish site releases '{patterns}' 1.deb")
        assert "is offered to" in said, said
        return said

    def update(self, before: str = "ok", on_trial: str = "ok") -> str:
        for name, state in ("before", before), ("on-trial", on_trial):
            self.write(name, fleet(state, self.others))
        return self.attempt(f"./update {STATION} || true; ./update {STATION} go-back")


@pytest.fixture
def machine() -> Iterator[Machine]:
    for name in "apt-get", "gpg", "jq":
        program(name)
    # gpg's sockets need a short path.
    with tempfile.TemporaryDirectory() as root:
        it = Machine(Path(root))
        script = (SCRIPTS / "update").read_text()
        it.write("update", re.sub(r"(?<=\w=)/(?=var/|usr/|run/|etc/|proc/)", f"{root}/", script))
        for name, body in STUBS.items():
            it.write(f"stubs/{name}", f"#!/bin/sh\n{body}\n")
        for tree in ".", "package":
            it.write(f"{tree}/usr/bin/basin", f"#!/bin/sh\n{PROGRAM}\n")
        for unit in "basin-.service.d/common.conf", "basin-station@.service":
            it.write(f"package/lib/systemd/system/{unit}", "")
        (it.root / "run").mkdir()
        it.run_for(0)
        fields = "Package: basin\nVersion: 1\nMaintainer: x\nDescription: x\nArchitecture: "
        it.write("package/DEBIAN/control", fields + it.attempt("dpkg --print-architecture"))
        it.write(f"{HOME}/config.toml", 'charter = "r01.toml"\ndata_dir = "data"\n')
        it.write(f"var/lib/basin/nodes/{STATION}/config.toml.wire", "0\n")
        it.write("etc/basin/update.list", f"deb [signed-by={root}/key.gpg] copy:{root}/site ./\n")
        it.write("apt.conf", 'Dir::Etc::Parts "/dev/null"; APT::Sandbox::User "root";\n')
        it.attempt("""dpkg-deb --build package 1.deb
            gpg --batch --passphrase '' --quick-generate-key releases ed25519 sign never
            gpg --export releases >key.gpg""")
        yield it
        it.attempt("gpgconf --kill all")


@pytest.mark.parametrize("keeps_the_directory", [True, False])
def test_a_rollout_stops_though_the_clock_has_gone_back(machine, keeps_the_directory):
    machine.write("busy", "")
    machine.publish("*")
    assert "1 waits" in machine.update()
    (machine.root / "busy").unlink()
    if keeps_the_directory:
        assert "this clock is behind" in machine.publish("", clock="1 hour ago")
        assert machine.update() == ""
    else:
        (machine.root / "site/InRelease").unlink()
        machine.publish("", clock="1 hour ago")
        for _ in range(2):
            assert machine.update().startswith("cannot read the releases: they are dated before")
    machine.publish("*")
    assert "installed 1" in machine.update()


@pytest.mark.parametrize(
    ("before", "on_trial", "is_installed"),
    [
        ("flagged", "flagged", True),
        ("no-gauge", "flagged", True),
        ("no-share", "no-share", True),
        ("ok", "flagged", False),
        ("flagged", "no-gauge", False),
        ("offline", "offline", False),
    ],
)
def test_a_trial_is_not_blamed_for_a_state_that_outlasts_its_cause(
    machine, before, on_trial, is_installed
):
    machine.publish("*")
    ending = "installed 1\n" if is_installed else f"went back, since it was {on_trial}\n"
    assert machine.update(before, on_trial).endswith(ending)


def test_a_station_goes_back_from_a_release_that_converts_its_data(machine):
    machine.write(f"{HOME}/data/format-1", "")
    machine.write("package/usr/bin/converts", "")
    machine.attempt("dpkg-deb --build package 1.deb")
    machine.publish("*")
    data = machine.root / HOME / "data"
    assert "went back" in machine.update(on_trial="late")
    assert (machine.root / "conversions").read_text().count("\n") == 1
    assert [it.name for it in data.iterdir()] == ["format-1"]
    machine.publish("*")
    assert machine.update().endswith("installed 1\n")
    assert [it.name for it in data.iterdir()] == ["format-2"]
    assert not (machine.root / "var/cache/basin-update/private/trial-data").exists()


def test_only_the_copy_of_the_data_is_marked_as_on_trial(machine):
    machine.write(f"{HOME}/data/r01/state/state-0.log", "")
    machine.write("package/usr/bin/converts", "")
    machine.attempt("dpkg-deb --build package 1.deb")
    machine.publish("*")
    machine.write("before", fleet("ok"))
    marked = machine.attempt(f"./update {STATION} >/dev/null 2>&1 || find var -name on-trial")
    assert marked == "var/cache/basin-update/private/trial-data/r01/state/on-trial\n"


def test_a_station_whose_stop_ended_badly_stays_stopped(machine):
    machine.write("stubs/systemctl", "#!/bin/sh\n[ $1 != show ] || echo failed\n")
    machine.publish("*")
    assert machine.update() == ""


def test_a_release_without_the_stations_architecture_is_a_warning(machine):
    machine.attempt("""sed -i 's/^Architecture: .*/Architecture: m68k/' package/DEBIAN/control
        dpkg-deb --build package 1.deb""")
    machine.publish("*2")
    assert machine.update() == ""
    machine.publish("*")
    machine.update()
    warning = (machine.root / HOME / "config.toml.update").read_text()
    assert warning.startswith("1 has no package for ")


def test_a_trial_waits_for_a_slow_gauges_first_level_but_for_no_later_one(machine):
    with (machine.root / HOME / "config.toml").open("a") as config:
        config.write("max_age_s = 900\n")
    for states, ending in [
        (["ok"] * 5 + ["no-gauge"] * 9, "since it was no-gauge\n"),
        (["ok"] + ["no-gauge"] * 25, "installed 1\n"),
    ]:
        machine.publish("*")
        machine.write("looks", "".join(f"{fleet(it)}\n" for it in states))
        assert machine.update().endswith(ending)


@pytest.mark.parametrize(
    ("state", "up_s", "is_taken"),
    [("ok", 86_000, False), ("ok", 87_000, True), ("offline", 9, True)],
)
def test_no_reach_comes_to_depend_on_a_release_that_has_run_for_under_a_day(
    machine, state, up_s, is_taken
):
    machine.write("installed", "0.9")
    machine.publish("*")
    machine.others = [station(2, version="1+abc", up_s=up_s), station(3)]
    said = machine.update(before=state)
    assert said.endswith("installed 1\n") if is_taken else "1 waits: its reach could not" in said


def test_publish_offers_a_release_to_no_more_new_stations_than_the_margin(machine):
    stations = [station(seat) for seat in range(1, 10)]
    machine.write("fleet.json", json.dumps([{"reach": "r01", "margin": 4, "stations": stations}]))
    for patterns, is_offered in [
        ("*", False),
        ("*[1-4]", True),
        ("*", False),
        ("*[1-8]", True),
        ("*", True),
        ("", True),
    ]:
        publish = f"{SCRIPTS}/publish --fleet fleet.json site releases '{patterns}' 1.deb"
        said = machine.attempt(publish)
        assert ("is offered to" if is_offered else "its margin is 4") in said, (patterns, said)


@pytest.mark.parametrize("has_changed", [True, False])
def test_a_station_that_changes_its_wire_format_on_trial_cannot_go_back(machine, has_changed):
    machine.write("usr/bin/basin", f"#!/bin/sh\n{PROGRAM.replace('(wire)', '(earlier wire)')}\n")
    change = f"echo {int(has_changed)} >$MACHINE/{HOME}/config.toml.wire"
    machine.write("stubs/systemctl", f"#!/bin/sh\n[ $1 != restart ] || {change}\n{SYSTEMCTL}\n")
    machine.publish("*")
    ending = "installed 1\n" if has_changed else "went back, since it was offline\n"
    assert machine.update(before="offline", on_trial="offline").endswith(ending)


WAITS = "waits: its reach could not"


def offer(machine: Machine, version: str, installed: str) -> None:
    machine.attempt(f"""sed -i 's/^Version: .*/Version: {version}/' package/DEBIAN/control
        dpkg-deb --build package 1.deb""")
    machine.write("installed", installed)
    machine.publish("*")


def update_after(machine: Machine, hours: int, second_runs: str, boot: str = "first") -> str:
    """The second station has restarted just before."""
    machine.run_for(hours, boot)
    machine.others = [station(2, version=second_runs), station(3)]
    return machine.update()


def test_a_rollout_goes_on_though_stations_restart_daily(machine):
    offer(machine, "1", installed="0.9")
    for hours in 0, 12, 23:
        assert WAITS in update_after(machine, hours, "1+abc")
    assert update_after(machine, 25, "1+abc").endswith("installed 1\n")


def test_the_day_goes_on_through_the_waiting_stations_own_reboots(machine):
    offer(machine, "1", installed="0.9")
    for hours, boot in (5, "first"), (15, "first"), (13, "second"):
        assert WAITS in update_after(machine, hours, "1+abc", boot)
    assert update_after(machine, 2, "1+abc", "third").endswith("installed 1\n")


def test_a_step_of_the_clock_does_not_shorten_the_day(machine):
    offer(machine, "1", installed="0.9")
    assert WAITS in update_after(machine, 0, "1+abc")
    later = '[ "$*" != +%s ] || set -- -d "25 hours" +%s'
    machine.write("stubs/date", f'#!/bin/sh\n{later}\nexec /bin/date "$@"\n')
    assert WAITS in update_after(machine, 1, "1+abc")


@pytest.mark.parametrize("is_published_again", [True, False])
def test_the_day_begins_anew_for_a_station_that_may_have_gone_back(machine, is_published_again):
    offer(machine, "1", installed="0.9")
    assert WAITS in update_after(machine, 0, "1+abc")
    if is_published_again:
        machine.publish("*")
    else:
        machine.others = [station(2), station(3, state="offline")]
        assert WAITS in machine.update()
    assert WAITS in update_after(machine, 25, "1+abc")


@pytest.mark.parametrize(
    ("installed", "offered", "second_runs", "is_taken"),
    [
        ("0.9", "1.1", "1+abc", False),
        # A station that has the first release already adds no risk by taking its cure.
        ("1", "1.1", "1+abc", True),
        ("0.9", "1-rc1", "1-rc1+abc", False),
        ("0.9", "1~rc1", "1-rc1+abc", False),
        ("0.9", "1-2", "1+abc", False),
        ("1-rc1", "1", "1+abc", False),
        ("1", "1-rc1", "1+abc", True),
    ],
)
def test_any_later_release_is_new_for_a_day(machine, installed, offered, second_runs, is_taken):
    offer(machine, offered, installed)
    said = update_after(machine, 0, second_runs)
    assert said.endswith(f"installed {offered}\n") if is_taken else WAITS in said


@pytest.mark.parametrize(("version", "is_offered"), [("1", False), ("1-rc2", True)])
def test_publish_tells_a_candidate_from_its_release(machine, version, is_offered):
    offer(machine, "1-rc1", installed="0.9")
    machine.attempt(f"sed -i s/1-rc1/{version}/ package/DEBIAN/control; dpkg-deb -b package 1.deb")
    stations = [station(seat, version="1-rc2+abc") for seat in range(1, 10)]
    machine.write("fleet.json", json.dumps([{"reach": "r01", "margin": 4, "stations": stations}]))
    said = machine.attempt(f"{SCRIPTS}/publish --fleet fleet.json site releases '*' 1.deb")
    assert ("is offered to" if is_offered else "its margin is 4") in said


def test_publish_holds_back_no_step_of_a_rollback(machine):
    machine.attempt("""sed -i 's/^Version: 1/Version: 2/' package/DEBIAN/control
        dpkg-deb --build package 2.deb""")
    stations = [station(seat, "ok" if seat < 5 else "no-gauge", "2+abc") for seat in range(1, 10)]
    machine.write("fleet.json", json.dumps([{"reach": "r01", "margin": -1, "stations": stations}]))

    def is_offered(patterns: str, package: str, options: str = "--fleet fleet.json") -> bool:
        publish = f"{SCRIPTS}/publish {options} site releases '{patterns}' {package}"
        said = machine.attempt(publish)
        assert "is offered to" in said or "its margin is -1" in said, said
        return "is offered to" in said

    assert is_offered("*", "2.deb", "")
    assert is_offered("*", "1.deb")

    assert is_offered("*", "2.deb", "")
    assert is_offered("*-s01", "1.deb")
    assert is_offered("*", "1.deb")

    # To stations that run a still earlier version, it is a new release.
    stations = [station(seat) for seat in range(1, 10)]
    machine.write("fleet.json", json.dumps([{"reach": "r01", "margin": -1, "stations": stations}]))
    assert is_offered("*-s01", "1.deb")
    assert not is_offered("*", "1.deb")


def at_a_restart_on_trial(machine: Machine, command: str) -> None:
    on_trial = f"[ $1 != restart ] || [ ! -e run/systemd/system/basin-station@{STATION}.service ]"
    machine.write(
        "stubs/systemctl", f"#!/bin/sh\ncd $MACHINE\n{on_trial} || {{ {command}; }}\n{SYSTEMCTL}\n"
    )


def offer_a_release_that_converts(machine: Machine) -> None:
    machine.write(f"{HOME}/data/format-1", "")
    machine.write("package/usr/bin/converts", "")
    offer(machine, "1", installed="2")


@pytest.mark.parametrize("on_trial", ["ok", "late"])
def test_an_erasure_on_the_copy_reaches_the_stations_own_data(machine, on_trial):
    own, copy = f"{HOME}/data/r01/state", "var/cache/basin-update/private/trial-data/r01/state"
    for name in "secret-share-1", "secret-share-2":
        machine.write(f"{own}/{name}", "share")
    offer_a_release_that_converts(machine)
    erase = f"shred -xzn 0 {copy}/secret-share-1; rm {copy}/secret-share-1"
    at_a_restart_on_trial(machine, f"{erase}; cp {own}/secret-share-1 seen")
    assert ("installed 1" in machine.update(on_trial=on_trial)) == (on_trial == "ok")
    assert (machine.root / "seen").read_bytes() == bytes(5)
    assert (machine.root / own / "secret-share-2").read_text() == "share"


def test_no_secret_is_copied_to_another_file_system(machine):
    offer_a_release_that_converts(machine)
    device = '[ "$2" != %d ] || exec echo "$3"'
    machine.write("stubs/stat", f'#!/bin/sh\n{device}\nexec /usr/bin/stat "$@"\n')
    assert "private on the file system of" in machine.update()
    (machine.root / "stubs/stat").unlink()
    assert machine.update().endswith("installed 1\n")


@pytest.mark.parametrize("has_changed", [True, False])
@pytest.mark.parametrize("mishap", ["withdrawal", "no server", "power cut", "failed install"])
def test_no_mishap_takes_a_station_back_over_a_change_of_wire_format(machine, mishap, has_changed):
    machine.publish("*")
    fail_once = 'sed -i "2i [ \\$1 != install ] || { sed -i 2d \\$0; exit 1; }" stubs/apt-get'
    command = {
        "withdrawal": f"{SCRIPTS}/publish site releases '' 1.deb 9>&-",
        "no server": "rm site/InRelease",
        "power cut": "rm -r run/* site/InRelease; kill -9 $PPID",
        "failed install": fail_once,
    }[mishap]
    at_a_restart_on_trial(machine, f"echo {int(has_changed)} >{HOME}/config.toml.wire; {command}")
    machine.update()
    is_installed, is_on_trial = machine.root / "is-installed", machine.root / "run/basin-on-trial"
    if mishap != "power cut":
        assert (is_installed.exists() or is_on_trial.exists()) == has_changed
    machine.write("busy", "")
    machine.update()
    assert is_installed.exists() == has_changed
    assert not is_on_trial.exists()


@pytest.mark.parametrize("answer", ["", '"witnesses_up": 0, '])
def test_a_failed_look_at_the_reach_does_not_skip_the_margin(machine, answer):
    offer(machine, "1", installed="0.9")
    unseen = fleet("offline", [station(2, "offline"), station(3, "offline")])
    machine.write("before", answer and unseen.replace("[{", "[{" + answer, 1))
    machine.write("on-trial", fleet("ok"))
    assert WAITS in machine.attempt(f"./update {STATION}")
