"""A station of a closed reach gives its record while the witnesses' clocks have jumped ahead."""

import os
import signal

import pytest

from test_last_records_and_clocks import FAST_S, STATION, close_the_reach
from test_records_and_clocks import SENDING_EPOCHS, WITNESSES, CrestLost, River
from test_records_and_clocks import river as river


class Misdated(Exception):
    """The relay has a report of the crest for an epoch in which the river was calm."""


def demand_the_crest(river: River, ahead_s: int) -> None:
    """The station's own clock is right throughout."""
    river.restart_on_the_clock(WITNESSES)
    river.await_a_new_reading()
    river.kill([STATION])
    river.let_pass(6)
    with river.without_witnesses():
        river.start([STATION])
        rose_in = river.epoch() + 8
        river.pass_a_crest()
        os.kill(*river.basin.pids([STATION]), signal.SIGSTOP)
    river.await_a_new_reading()
    close_the_reach(river)

    river.clock.set(ahead_s)
    river.let_pass(4)
    os.kill(*river.basin.pids([STATION]), signal.SIGCONT)
    river.let_pass(SENDING_EPOCHS)
    river.clock.set(0)
    river.let_pass(2 * SENDING_EPOCHS)
    if (epoch := river.crests().get(STATION)) is None:
        raise CrestLost
    if abs(epoch - rose_in) > 6:
        raise Misdated(epoch - rose_in)


def test_a_last_record_arrives_beside_right_clocks(river: River) -> None:
    demand_the_crest(river, 0)


@pytest.mark.parametrize("ahead_s", [10, FAST_S])
@pytest.mark.xfail(strict=True, raises=(CrestLost, Misdated), reason="it takes their time")
def test_known_issue_a_last_record_outlasts_a_jump_of_the_witnesses(river: River, ahead_s) -> None:
    demand_the_crest(river, ahead_s)
