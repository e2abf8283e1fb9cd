"""A leaver has given its record, and its slow clock then shows the same epochs again."""

import os
import signal
import subprocess
import time

import pytest

from support.saved import Saved
from support.system import get_json, wait_for
from test_last_records_and_clocks import STATION, record_a_crest, swap_it_out
from test_records_and_clocks import SENDING_EPOCHS, River
from test_records_and_clocks import river as river

SLOW_S, LATER_MM = 70, 5000
OTHER_BOOT = "01234567-89ab-4def-8123-456789abcdef\n"


class WrongReport(Exception):
    """A witness has a level that the river first had after the station had left."""


def boot(river: River, *, anew: bool) -> subprocess.Popen[bytes]:
    """Only the station sees the other boot's id."""
    argv = list(river.basin.cluster.processes[STATION].argv)
    if anew:
        (boot_id := river.gauge.with_name("boot_id")).write_text(OTHER_BOOT)
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        argv = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, str(boot_id), *argv]
    with river.clock.for_new_processes():
        return subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def levels_at(river: River, server: str, epoch: int) -> list[int]:
    url = river.basin.url(f"/v1/reaches/r01/reports?from={epoch}&to={epoch}&raw=yes", server)
    return [report["level_mm"] for it in get_json(url) for report in it["reports"]]


def has_a_record(river: River) -> bool:
    values = Saved(river.basin.config_file(STATION).parent).values
    return any(it.startswith("reported-hour-") for it in values)


def show(river: River, epoch: int) -> int:
    """Sets the slow clock to about this epoch, and returns by how many epochs it is slow."""
    slow_s = (river.epoch() - epoch) // 2
    river.clock.set(-slow_s)
    return 2 * slow_s


def pass_the_outage_again(river: River, *, anew: bool) -> None:
    record_a_crest(river, SLOW_S)
    river.let_pass(20)
    swap_it_out(river)
    # It misses the first report, and so has room for a second.
    river.kill(["w5"])
    os.kill(*river.basin.pids([STATION]), signal.SIGCONT)
    crest = wait_for("its crest", lambda: river.crests().get(STATION))
    # The record's erasure reaches the disk with the next write, which this start makes.
    river.kill([STATION])
    show(river, crest - 24)
    river.start([STATION], on_the_clock=True)
    wait_for("the record's erasure", lambda: not has_a_record(river))
    river.kill([STATION])
    river.start(["w5"])
    river.await_a_new_reading("w5")

    # It has power but no link while its clock shows the crest's time again.
    with river.without_witnesses():
        slow = show(river, crest - 8)
        river.start([STATION], on_the_clock=True)
        time.sleep(max(0, (crest + slow) * river.basin.plan.period_ms / 1000 - time.time()))
        river.set_level(LATER_MM)
        river.let_pass(4)
        river.kill([STATION])
    river.await_a_new_reading()
    station = boot(river, anew=anew)
    try:
        river.let_pass(SENDING_EPOCHS)
    finally:
        station.kill()
        station.wait()
    for epoch in range(crest - 2, crest + 4):
        if LATER_MM in levels_at(river, "w5", epoch):
            raise WrongReport(epoch - crest)


def test_a_slow_leaver_that_restarts_reports_no_more(river: River) -> None:
    pass_the_outage_again(river, anew=False)


@pytest.mark.xfail(strict=True, raises=WrongReport, reason="its own clock still gives it a seat")
def test_known_issue_a_slow_leaver_that_reboots_reports_no_more(river: River) -> None:
    pass_the_outage_again(river, anew=True)
