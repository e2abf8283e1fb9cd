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
PROGRAM = """case $1 in
fleet) [ -e $MACHINE/run/basin-on-trial ] && cat $MACHINE/on-trial || cat $MACHINE/before ;;
may-restart) [ ! -e $MACHINE/busy ] ;;
check) [ ! -e $MACHINE/converted ] || [ $0 != $MACHINE/usr/bin/basin ] ;;
--version) echo '(wire)' ;;
esac"""
STUBS = {
    "setpriv": 'shift 3; exec "$@"',
    "systemctl": "[ $1 != show ] || echo 1",
    "dpkg-query": "echo 2",
    "dpkg": '[ $1 = --configure ] || exec /usr/bin/dpkg "$@"',
    "apt-get": '[ $1 = install ] || exec /usr/bin/apt-get "$@"',
    "date": 'exec /bin/date ${CLOCK:+-d "$CLOCK"} "$@"',
}


class Machine:
    def __init__(self, root: Path) -> None:
        self.root = root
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
            stations = [{"name": STATION, "state": state}]
            self.write(name, json.dumps([{"signing": True, "stations": stations}]))
        return self.attempt(f"./update {STATION} || true; ./update {STATION} go-back")


@pytest.fixture
def machine() -> Iterator[Machine]:
    for name in "apt-get", "gpg", "jq":
        program(name)
    # gpg's sockets need a short path.
    with tempfile.TemporaryDirectory() as root:
        it = Machine(Path(root))
        script = (SCRIPTS / "update").read_text()
        it.write("update", re.sub(r"(?<=\w=)/(?=var/|usr/|run/|etc/)", f"{root}/", script))
        for name, body in STUBS.items():
            it.write(f"stubs/{name}", f"#!/bin/sh\n{body}\n")
        for tree in ".", "package":
            it.write(f"{tree}/usr/bin/basin", f"#!/bin/sh\n{PROGRAM}\n")
        for unit in "basin-.service.d/common.conf", "basin-station@.service":
            it.write(f"package/lib/systemd/system/{unit}", "")
        (it.root / "run").mkdir()
        fields = "Package: basin\nVersion: 1\nMaintainer: x\nDescription: x\nArchitecture: "
        it.write("package/DEBIAN/control", fields + it.attempt("dpkg --print-architecture"))
        it.write(f"var/lib/basin/nodes/{STATION}/config.toml", 'charter = "r01.toml"\n')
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


class LeftOut(Exception):
    """The release to which the station has gone back cannot read its data."""


@pytest.mark.xfail(strict=True, raises=LeftOut, reason="a trial runs on the station's own data")
def test_known_issue_a_station_goes_back_from_a_release_that_converts_its_data(machine):
    converts = "[ $1 != restart ] || [ ! -e $MACHINE/run/systemd/system/*.service ] || touch"
    script = f"#!/bin/sh\n{converts} $MACHINE/converted\n{STUBS['systemctl']}\n"
    machine.write("stubs/systemctl", script)
    machine.publish("*")
    assert "went back" in machine.update(on_trial="late")
    if machine.attempt("$MACHINE/usr/bin/basin check || echo refused"):
        raise LeftOut
