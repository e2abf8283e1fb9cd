"""A cut-off station's record, when its clock is ahead or is stepped during the outage."""

import os
import signal

import pytest

from test_last_records_and_clocks import STATION, record_a_crest
from test_records_and_clocks import SENDING_EPOCHS, CrestLost, River
from test_records_and_clocks import river as river

LITTLE_S, HOUR_S = 12, 3600
# Longer than the small error, so that no level of the crest is still dated in the future.
AWAY_EPOCHS = 40


class Postdated(Exception):
    """The relay has a report of the crest for an epoch after the river fell."""


def record_a_crest_after_a_step(river: River, step_s: int) -> int:
    """The station has reported on a right clock. Returns the epoch of the rise."""
    river.restart_on_the_clock([STATION])
    river.let_pass(20)
    with river.without_witnesses():
        river.let_pass(6)
        river.clock.set(step_s)
        river.let_pass(30)
        rose_in = river.epoch() + 8
        river.pass_a_crest()
        os.kill(*river.basin.pids([STATION]), signal.SIGSTOP)
    river.await_a_new_reading()
    return rose_in


def demand_the_crest(river: River, rose_in: int) -> None:
    """The station's link comes back, and then its clock is set right."""
    river.let_pass(AWAY_EPOCHS)
    os.kill(*river.basin.pids([STATION]), signal.SIGCONT)
    river.let_pass(4)
    river.clock.set(0)
    river.await_a_new_reading(STATION)
    river.let_pass(2 * SENDING_EPOCHS)
    if (epoch := river.crests().get(STATION)) is None:
        raise CrestLost
    assert epoch >= rose_in - 2
    if epoch > rose_in + 8:
        raise Postdated(epoch - rose_in)


def test_a_running_station_keeps_a_crest_on_a_right_clock(river: River) -> None:
    demand_the_crest(river, record_a_crest_after_a_step(river, 0))


@pytest.mark.parametrize("fast_s", [LITTLE_S, HOUR_S])
def test_a_station_that_starts_on_a_fast_clock_keeps_a_crest(
    river: River, fast_s: int
) -> None:
    demand_the_crest(river, record_a_crest(river, slow_s=-fast_s))


@pytest.mark.parametrize("step_s", [LITTLE_S, HOUR_S, -HOUR_S])
def test_a_step_of_the_clock_in_an_outage_spoils_no_later_crest(
    river: River, step_s: int
) -> None:
    demand_the_crest(river, record_a_crest_after_a_step(river, step_s))
