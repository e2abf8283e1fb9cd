"""A station takes signed releases by itself, under systemd, while its reach goes on signing."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path

from test_systemd import booted, root, start  # noqa: F401

from support.system import wait_for

Shell = Callable[[str], str | None]
STATION = "r01-s01"
UNIT = f"basin-station@{STATION}"
REACH = "--reaches=1 --stations=6 --witnesses=1 --relays=1 --period-ms=2000 --delta-ms=200"
SERVE = "systemd-run busybox httpd -f -p 127.0.0.1:8000 -h /srv/releases"
SETUP = f"""
dpkg --install /basin.deb
basin init /var/lib/basin {REACH}
cd /var/lib/basin; chgrp basin nodes; chmod g+rx . nodes
# As `basin join` lays a site out.
cp charters/r01.toml nodes/{STATION}
sed -i 's/^charter = .*/charter = "r01.toml"/' nodes/{STATION}/config.toml
for key in releases stranger; do
    gpg --batch --passphrase '' --quick-generate-key $key ed25519 sign never
done
mkdir -p /etc/basin /srv/releases /etc/systemd/system/update-basin@.service.d
gpg --export releases >/etc/basin/release.gpg
echo 'deb [signed-by=/etc/basin/release.gpg] http://127.0.0.1:8000 ./' >/etc/basin/update.list
printf '[Service]\\nEnvironment=BASIN_TRIAL_S=40 BASIN_DOWNLOAD_KB_S=0\\n' \\
    >/etc/systemd/system/update-basin@.service.d/quick.conf
{SERVE}
"""
PROGRAM = "usr/bin/basin"
SANDBOX = "lib/systemd/system/basin-.service.d/common.conf"
# What is wrong with each release, and what the desk is then told.
BAD_RELEASES = [
    (f"cp /bin/false {PROGRAM}", "fails its check"),
    (f"printf '#!/bin/sh\\n[ $1 != station ]\\n' >{PROGRAM}", "went back, since it stopped"),
    (f"sed -i 's/AF_INET AF_INET6//' {SANDBOX}", "went back, since it stopped"),
    (
        f"printf '#!/bin/sh\\n[ $1 != station ] || sleep 1d\\n' >{PROGRAM}",
        "went back, since it was offline",
    ),
]


def release(tree: Path, version: str, change: str = "true") -> None:
    script = f"""
        rm -rf unpacked; dpkg-deb --raw-extract basin.deb unpacked; cd unpacked
        sed -i 's/^Version: .*/Version: {version}/' DEBIAN/control; {change}
        dpkg-deb -Znone --build . ../{version}.deb
    """
    subprocess.run(["sh", "-ec", script], cwd=tree, check=True)


class Site:
    def __init__(self, shell: Shell) -> None:
        self.shell = shell

    def publish(self, package: str, patterns: str = "*1 r02-*", key: str = "releases") -> None:
        # apt goes by whole seconds.
        command = (
            f"sleep 1; /usr/share/basin/publish /srv/releases {key} '{patterns}' /{package}.deb"
        )
        assert self.shell(command)

    def update(self) -> bool:
        return self.shell(f"systemctl start update-basin@{STATION}") is not None

    def begin_trial(self) -> None:
        self.shell(f"systemctl start --no-block update-basin@{STATION}")
        wait_for("the trial", lambda: self.program() == f"/usr/lib/basin/trial/{PROGRAM}\n")

    def pid(self) -> str:
        return (self.shell(f"systemctl show --value --property=MainPID {UNIT}") or "").strip()

    def program(self) -> str | None:
        return self.shell(f"readlink /proc/{self.pid()}/exe")

    def installed(self) -> str | None:
        return self.shell("dpkg-query --show --showformat='${Version}' basin")

    def wait_until_well(self, warning: str = "") -> None:
        """The desk sees the station as ok, with that warning or with none of an update."""

        def is_shown() -> bool:
            views = json.loads(self.shell("basin fleet /var/lib/basin --json") or "[]")
            own = [it for view in views for it in view["stations"] if it["name"] == STATION]
            if not own or own[0]["state"] != "ok" or not own[0]["says"]:
                return False
            said = " ".join(own[0]["says"]["warnings"])
            return warning in said if warning else "update" not in said

        wait_for(f"a sound station that says {warning!r}", is_shown)


def convert_on_a_copy(site: Site, version: str) -> None:
    """The mark of an earlier format stands for data that the release would convert."""
    data = f"/var/lib/basin/nodes/{STATION}/data"
    copy = "/var/cache/basin-update/private/trial-data"
    own = (site.shell(f"cd {data}; ls -d format-*") or "").strip()
    assert site.shell(f"cd {data}; mv {own} format-10") is not None
    site.publish("10")
    site.begin_trial()
    wait_for("the conversion", lambda: site.shell(f"ls {copy}/{own}"))
    assert site.shell(f"ls {data}/format-10")
    assert site.shell(f"find {data} -name 'secret-share-*' -links 2")
    assert site.shell(f"setpriv --reuid=basin-station ls {copy}") is None
    assert site.update()
    assert site.installed() == "10"
    site.wait_until_well()
    assert site.shell(f"! test -e {copy} && ls {data}/{own}")
    site.publish("basin")
    assert site.update()
    assert site.installed() == version
    site.wait_until_well()


def test_a_station_installs_only_a_signed_release_that_works_and_no_epoch_is_lost(
    root: Path,  # noqa: F811
) -> None:
    for number, (change, _) in enumerate(BAD_RELEASES):
        release(root, f"9.{number}", change)
    release(root, "10")
    with booted(root) as shell:
        site = Site(shell)
        assert shell(SETUP)
        start(shell, "witness", "w1")
        start(shell, "relay", "relay1")
        for seat in range(1, 7):
            start(shell, "station", f"r01-s0{seat}")
        assert shell(f"systemctl enable update-basin@{STATION}.timer") is not None
        site.wait_until_well()
        assert shell("basin watch /var/lib/basin | head -n 3")
        relay = shell(
            "sed -n 's/^http = \"\\(.*\\)\"/\\1/p' /var/lib/basin/nodes/relay1/config.toml"
        )
        reach = f"http://{relay.strip()}/v1/reaches/r01"
        first = json.loads(shell(f"curl -sf {reach}/latest"))["epoch"]
        version, pid = site.installed(), site.pid()

        site.publish("10", key="stranger")
        assert not site.update()
        site.wait_until_well("cannot read the releases")
        site.publish("10", "*2")
        assert site.update()
        site.wait_until_well()
        site.publish("10")
        assert shell("cp /9.1.deb /srv/releases/basin_10_*.deb") is not None
        assert not site.update()
        site.wait_until_well("cannot fetch 10")
        site.publish("10")
        shell("systemctl stop basin-station@r01-s02 basin-station@r01-s03")
        assert not site.update()
        shell("systemctl start basin-station@r01-s02 basin-station@r01-s03")
        site.wait_until_well("10 waits: ")
        assert site.pid() == pid

        for number, (_, said) in enumerate(BAD_RELEASES):
            site.publish(f"9.{number}")
            assert not site.update()
            site.wait_until_well(f"9.{number} {said}")
            pid = site.pid()
            assert not site.update()
            assert (site.installed(), site.program()) == (version, "/usr/bin/basin\n")
            assert site.pid() == pid

        site.publish("10")
        site.begin_trial()
        site.publish("10", "")
        assert site.update()
        assert (site.installed(), site.program()) == (version, "/usr/bin/basin\n")
        for end in "stop", "kill --signal=KILL":
            site.publish("10")
            site.begin_trial()
            assert shell(f"timeout 30 systemctl {end} update-basin@{STATION}") is not None
            wait_for("the installed release", lambda: site.program() == "/usr/bin/basin\n")
            site.wait_until_well()
            assert site.installed() == version

        for package, wanted in ("10", "10"), ("basin", version):
            site.wait_until_well()
            site.publish(package)
            assert site.update()
            assert site.installed() == wanted
            assert "# /run/" not in shell(f"systemctl cat {UNIT}")
        site.wait_until_well()

        last = json.loads(shell(f"curl -sf {reach}/latest"))["epoch"]
        outcomes = json.loads(shell(f"curl -sf '{reach}/epochs?from={first}&to={last}'"))
        assert {it["status"] for it in outcomes} == {"signed"}
        print(f"{len(outcomes)} epochs were signed")
        convert_on_a_copy(site, version)
        site.publish("10")
        site.begin_trial()
        # As in a power cut, the script gets no chance to go back.
        shell("chmod -x /usr/share/basin/update")

    with booted(root) as shell:
        site = Site(shell)
        site.wait_until_well()
        assert (site.installed(), site.program()) == (version, "/usr/bin/basin\n")
        assert shell(f"chmod +x /usr/share/basin/update; {SERVE}; sleep 1") is not None
        assert not site.update()
        site.wait_until_well("10 went back, since its trial was cut short")

        # A reach that does not sign takes an earlier release, and no later one.
        site.publish("10")
        assert site.update()
        shell("systemctl stop basin-station@r01-s02 basin-station@r01-s03 basin-station@r01-s04")
        wait_for("the stop", lambda: shell("basin fleet /var/lib/basin | grep 'NOT SIGNING'"))
        site.publish("basin")
        assert site.update()
        assert site.installed() == version
        site.publish("10")
        assert not site.update()
        site.wait_until_well("10 waits: ")
