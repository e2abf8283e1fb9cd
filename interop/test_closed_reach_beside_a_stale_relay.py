"""The only relay has missed the end of a reach, and its last witness is to be replaced."""

import contextlib
import os
import signal
import time

from basincheck.rig.basin import RigError

from support.basin import SmallBasin
from support.system import free_port, get_json, wait_for
from test_closed_reach_and_new_witnesses import basin as basin
from test_closed_reach_and_new_witnesses import give_orders, replace_dead_witnesses, swaps
from test_records_and_clocks import WITNESSES

LATEST = "/v1/reaches/r02/latest"


class HistoryLost(Exception):
    """The last witness is replaced, and the relay lacks the reach's last readings."""


def replace_the_last_witness(basin: SmallBasin, *, has_moved: bool) -> None:
    (relay,) = basin.pids(["relay1"])
    os.kill(relay, signal.SIGSTOP)
    # That ends the streams, which would otherwise wait in the relay's sockets.
    for name in WITNESSES:
        basin.kill(name)
        basin.start(name)
        wait_for("its return", lambda name=name: get_json(basin.url(LATEST, name)))
    give_orders(basin, "action,reach,value\nclose,r02,for-good\n")
    last = get_json(basin.url(LATEST, "w5"))["epoch"]
    replace_dead_witnesses(basin, 1, 2, 3, 4)
    if has_moved:
        basin.command("move", "--name=w5", f"--to=127.0.0.1:{free_port()}")
    os.kill(relay, signal.SIGCONT)
    time.sleep(8)
    with contextlib.suppress(RigError):
        give_orders(basin, swaps(5))
        if basin.latest("r02")["epoch"] < last:
            raise HistoryLost


def test_a_relay_that_was_away_copies_a_closed_reach_before_its_witness_goes(basin) -> None:
    replace_the_last_witness(basin, has_moved=False)


def test_a_moved_witness_stays_beside_a_relay_that_lacks_the_end(basin) -> None:
    replace_the_last_witness(basin, has_moved=True)
