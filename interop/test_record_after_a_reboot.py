"""A station loses power in an outage, and boots on a clock that shows its record's time again."""

import subprocess

import pytest
from basincheck.rig import sandbox

from support.system import lack, status_of, wait_for
from test_last_records_and_clocks import STATION
from test_record_after_a_clock_is_set_right import pass_a_wave, sleep_until_second
from test_records_and_clocks import CREST_MM, SENDING_EPOCHS, CrestLost, River
from test_records_and_clocks import river as river

OTHER_BOOT = "01234567-89ab-4def-8123-456789abcdef\n"
HIGHER_MM = CREST_MM + 1000


def boot(river: River, *, anew: bool) -> subprocess.Popen[bytes]:
    """Only the station sees the other boot's id."""
    argv = list(river.basin.cluster.processes[STATION].argv)
    if anew:
        (boot_id := river.gauge.with_name("boot_id")).write_text(OTHER_BOOT)
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        argv = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, str(boot_id), *argv]
    with river.clock.for_new_processes():
        return subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def demand_the_crest(river: River, waves_mm: tuple[int, int], *, anew: bool, slow: bool) -> None:
    """The waves come in two minutes. The slow clock shows the first of them twice."""
    if not sandbox.is_available():
        lack("a mount namespace")
    sleep_until_second(20)
    with river.without_witnesses():
        river.let_pass(8)
        pass_a_wave(river, waves_mm[0])
        river.kill([STATION])
        sleep_until_second(2)
        river.clock.set(-30 if slow else 0)
        station = boot(river, anew=anew)
        wait_for("its start", lambda: status_of(river.basin.url("/healthz", STATION)))
        river.let_pass(12)
        pass_a_wave(river, waves_mm[1])
        river.clock.set(0)
    try:
        river.await_a_new_reading(STATION)
        river.let_pass(2 * SENDING_EPOCHS)
        crests = river.crests()
    finally:
        station.kill()
        station.wait()
    if STATION not in crests:
        raise CrestLost


WAVES = pytest.mark.parametrize("waves_mm", [(CREST_MM, HIGHER_MM), (HIGHER_MM, CREST_MM)])


@WAVES
@pytest.mark.parametrize(("anew", "slow"), [(True, False), (False, True)])
def test_both_crests_outlast_a_reboot_or_a_slow_clock(river: River, waves_mm, anew, slow) -> None:
    demand_the_crest(river, waves_mm, anew=anew, slow=slow)


@WAVES
@pytest.mark.xfail(strict=True, raises=CrestLost, reason="an earlier boot's levels are rivals")
def test_known_issue_both_crests_outlast_a_reboot_on_a_slow_clock(river: River, waves_mm) -> None:
    demand_the_crest(river, waves_mm, anew=True, slow=True)
