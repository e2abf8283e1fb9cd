"""The installed package's units, with their whole sandbox, in a booted Debian container."""

import contextlib
import os
import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest

from support.system import PATIENCE_S, program, running, wait_for

NODES = {"witness": ["w1"], "relay": ["relay1"], "station": ["r01-s01", "r01-s02", "r01-s03"]}
TRIAL = "--reaches=1 --stations=3 --witnesses=1 --relays=1 --period-ms=2000 --delta-ms=100"
DAM = """
evidence_dir = "evidence"
modbus = "127.0.0.1:1502"
[[reaches]]
reach = "r01"
key_file = "r01.pem"
sources = ["{relay}"]
"""


@pytest.fixture
def root(tmp_path):
    architecture = subprocess.check_output(["dpkg", "--print-architecture"], text=True).strip()
    (package,) = Path(os.environ["PACKAGES"]).glob(f"basin_*_{architecture}.deb")
    include = "--include=systemd-sysv,dbus,adduser,procps,curl,mbpoll,jq,gpg,gpg-agent,busybox"
    root = tmp_path / "root"
    subprocess.run([program("mmdebstrap"), "--variant=apt", include, "bookworm", root], check=True)
    shutil.copy(package, root / "basin.deb")
    shutil.copy(package.parent / "next" / package.name, root / "next.deb")
    return root


@contextlib.contextmanager
def booted(root):
    """Gives a function that runs a script in the container, and gives its output or None."""
    options = "--boot", "--quiet", "--private-network", "--register=no", "--keep-unit"
    # A machine has Landlock, whose calls the container would filter out before the unit does.
    options += (
        "--system-call-filter=landlock_create_ruleset landlock_add_rule landlock_restrict_self",
    )
    command = program("systemd-nspawn"), *options, "--console=passive", "--directory", root
    with running(*command, stdout=subprocess.DEVNULL) as container:
        children = ["pgrep", "--parent", str(container.pid), "--exact", "systemd"]
        init = wait_for("systemd", lambda: subprocess.run(children, capture_output=True).stdout)

        def shell(script):
            enter = "nsenter", "--all", f"--target={int(init)}", "sh", "-ec", script
            own_tmp = os.environ | {"TMPDIR": "/tmp"}
            result = subprocess.run(enter, stdout=subprocess.PIPE, text=True, env=own_tmp)
            return result.stdout if result.returncode == 0 else None

        try:
            wait_for("the boot", lambda: shell("systemctl is-active multi-user.target"))
            yield shell
        finally:
            print(shell("journalctl --unit '*basin*' --lines 40"))
            container.terminate()
            container.wait(PATIENCE_S)


# It gives a level only if it can read the logger's file, and none of the station's secrets.
GAUGE = """[sensor]
kind = "command"
command = ["sh", "-c", '''
    cd ..
    for it in identity.key $(find data -type f) ../r01-s0?/identity.key /proc/$PPID/task/*/mem; do
        ! (true <$it) 2>/dev/null || exit 1
    done
    echo $(cat work/level) $(date +%s)''']
dir = "work"
confined = true
scale_mm = 1.0
offset_mm = 0
valid = [0.0, 9000.0]
"""


def start(shell, role, name):
    own = f"chown -R basin-{role}:basin /var/lib/basin/nodes/{name}"
    assert shell(f"{own}; systemctl enable --now basin-{role}@{name}") is not None


def wait_for_a_good_level(shell):
    quality = "mbpoll -1 -q -t3 -p1502 127.0.0.1"
    wait_for("quality 1", lambda: (shell(quality) or "").split()[-1:] == ["1"])


def test_every_role_runs_as_a_service_and_comes_back_after_a_kill_and_a_reboot(root):
    with booted(root) as shell:
        assert shell(f"dpkg --install /basin.deb; basin init /var/lib/basin {TRIAL}")
        assert shell("cd /var/lib/basin; chgrp basin nodes; chmod g+rx . nodes") is not None
        for name in NODES["station"]:
            config = root / "var/lib/basin/nodes" / name / "config.toml"
            config.write_text(config.read_text().partition("[sensor]")[0] + GAUGE)
            config.with_name("work").mkdir()
            (config.with_name("work") / "level").write_text("1234")
        for role, names in NODES.items():
            for name in names:
                start(shell, role, name)
        relay = tomllib.loads(shell("cat /var/lib/basin/nodes/relay1/config.toml"))["http"]
        key = wait_for("the key", lambda: shell(f"curl -sf {relay}/v1/reaches/r01/key.pem"))
        dam = root / "var/lib/basin/nodes/north"
        dam.mkdir()
        (dam / "r01.pem").write_text(key)
        (dam / "config.toml").write_text(DAM.format(relay=relay))
        start(shell, "dam", "north")
        wait_for_a_good_level(shell)

        pid = "systemctl show --value --property=MainPID basin-witness@w1"
        before = shell(pid)
        assert shell(f"systemctl reload basin-witness@w1; sleep 1; {pid}") == before
        shell(f"kill -KILL {before}")
        wait_for("its restart", lambda: shell(pid) not in (before, "0\n"))

    with booted(root) as shell:
        wait_for_a_good_level(shell)
        restarts = shell("systemctl show --value --property=NRestarts 'basin-*.service'")
        assert restarts.split() == ["0"] * 6

        pid = "systemctl show --value --property=MainPID basin-dam@north"
        assert shell(f"kill -HUP $({pid}); sleep 1; {pid}") not in (None, "0\n")
        join_a_witness(shell)
        assert shell("systemctl disable --now basin-witness@w2; dpkg --install /next.deb")

    with booted(root) as shell:
        change_the_wire_format(shell)
        # A package whose program does not run must not keep the nodes from starting.
        assert shell("rm /usr/bin/basin; cp /bin/false /usr/bin/basin; echo done")
        assert shell("/var/lib/dpkg/info/basin.postinst configure") is None
        assert shell("basin --version; dpkg --remove basin; ! test -e /usr/lib/basin")


def change_the_wire_format(shell):
    def programs():
        units = "'basin-station@*' basin-witness@w1 'basin-relay@*'"
        pids = shell(f"systemctl show --value --property=MainPID {units}").split()
        return {pid: shell(f"stat -L -c %i /proc/{pid}/exe") for pid in pids}

    old, new = shell("ls -v /usr/lib/basin/wire-*/basin").split()
    wait_for_a_good_level(shell)
    before = programs()
    assert list(before.values()) == [shell(f"stat -c %i {old}")] * 5
    version = Path(new).parent.name.removeprefix("wire-")
    assert shell(f"{old} set /var/lib/basin --wire-version {version}") is not None
    after = dict.fromkeys(before, shell(f"stat -c %i {new}"))
    wait_for("the new program", lambda: programs() == after)
    assert shell("basin watch /var/lib/basin | head -n 4 | wc -l") == "4\n"
    wait_for_a_good_level(shell)


def join_a_witness(shell):
    assert shell("cp -r /var/lib/basin/charters /desk; basin enrol /desk")
    line = shell("umask 077; basin join /desk/basin.enrolment witness w2 --address 127.0.0.1:7100")
    wait_for("its application", lambda: shell(f"basin confirm /desk {line}"))
    # A slip in the role must not give the witness's secrets to the relays' user.
    assert shell("basin join /desk/basin.enrolment relay w2") is None
    assert shell("stat --format=%U /var/lib/basin/nodes/w2/identity.key") == "basin-witness\n"
