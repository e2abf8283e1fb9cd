"""A cut-off station gives its record after a swap or a closing, even on a wrong clock."""

import os
import signal

import pytest

from support.system import wait_for
from test_records_and_clocks import SENDING_EPOCHS, STATIONS, Backdated, CrestLost, River
from test_records_and_clocks import river as river

STATION = STATIONS[0]
POWER_CUT_EPOCHS, SLOW_S, FAST_S = 30, 12, 3600


def record_a_crest(river: River, slow_s: int = 0) -> int:
    """The station starts in an outage, and stays away. Returns the epoch of the rise."""
    river.let_pass(6)
    river.kill([STATION])
    river.let_pass(POWER_CUT_EPOCHS)
    river.clock.set(-slow_s)
    with river.without_witnesses():
        river.start([STATION], on_the_clock=True)
        rose_in = river.epoch() + 8
        river.pass_a_crest()
        os.kill(*river.basin.pids([STATION]), signal.SIGSTOP)
    river.await_a_new_reading()
    return rose_in


def swap_it_out(river: River) -> None:
    orders = river.gauge.with_name("orders.csv")
    orders.write_text(f"action,out,in\nswap,{STATION},r01-s04\n")
    river.basin.command("swap", f"--list={orders}", "--despite-old-shares")
    river.let_pass(POWER_CUT_EPOCHS)


def close_the_reach(river: River) -> None:
    with river.closing() as end:
        river.sleep_until(end + 26)
        wait_for("the last page", lambda: river.has_the_page_of(end - 1))
    river.let_pass(POWER_CUT_EPOCHS)


def demand_the_crest(river: River, rose_in: int) -> None:
    """The station's link is back a little before its clock is set right."""
    os.kill(*river.basin.pids([STATION]), signal.SIGCONT)
    river.let_pass(SENDING_EPOCHS)
    river.clock.set(0)
    river.let_pass(2 * SENDING_EPOCHS)
    if (epoch := river.crests().get(STATION)) is None:
        raise CrestLost
    if epoch < rose_in - 2:
        raise Backdated(rose_in - epoch)


@pytest.mark.parametrize("end", [swap_it_out, close_the_reach])
def test_a_last_record_arrives_on_a_right_clock(river: River, end) -> None:
    rose_in = record_a_crest(river)
    end(river)
    demand_the_crest(river, rose_in)


def test_a_seated_station_dates_its_record_despite_a_slow_clock(river: River) -> None:
    demand_the_crest(river, record_a_crest(river, SLOW_S))


def test_a_seated_station_keeps_its_record_when_its_clock_jumps_ahead(river: River) -> None:
    rose_in = record_a_crest(river)
    river.clock.set(FAST_S)
    demand_the_crest(river, rose_in)


@pytest.mark.parametrize("end", [swap_it_out, close_the_reach])
def test_a_last_record_is_dated_despite_a_slow_clock(river: River, end) -> None:
    rose_in = record_a_crest(river, SLOW_S)
    end(river)
    demand_the_crest(river, rose_in)


@pytest.mark.parametrize("end", [swap_it_out, close_the_reach])
def test_a_last_record_outlasts_a_jump_of_the_clock(river: River, end) -> None:
    rose_in = record_a_crest(river)
    end(river)
    river.clock.set(FAST_S)
    demand_the_crest(river, rose_in)


def test_a_leaver_gives_its_record_after_the_closing(river: River) -> None:
    rose_in = record_a_crest(river)
    swap_it_out(river)
    close_the_reach(river)
    demand_the_crest(river, rose_in)
