"""A station's fast clock is set right in an outage, so that it shows the same minute twice."""

import time

from test_last_records_and_clocks import STATION
from test_records_and_clocks import CALM_MM, CREST_MM, SENDING_EPOCHS, CrestLost, River
from test_records_and_clocks import river as river

FAST_S = 20


def sleep_until_second(second: int) -> None:
    time.sleep((second - time.time()) % 60)


def pass_a_wave(river: River, level_mm: int) -> None:
    river.set_level(level_mm)
    river.let_pass(6)
    river.set_level(CALM_MM)
    river.let_pass(4)


def demand_the_first_of_two_crests(river: River, fast_s: int) -> None:
    river.restart_on_the_clock([STATION])
    sleep_until_second(30)
    with river.without_witnesses():
        river.let_pass(8)
        river.clock.set(fast_s)
        sleep_until_second(48)
        pass_a_wave(river, CREST_MM)
        river.clock.set(0)
        sleep_until_second(15)
        pass_a_wave(river, CREST_MM + 1000)
    river.await_a_new_reading(STATION)
    river.let_pass(2 * SENDING_EPOCHS)
    if STATION not in river.crests():
        raise CrestLost


def test_two_minutes_keep_their_crests_on_a_right_clock(river: River) -> None:
    demand_the_first_of_two_crests(river, 0)


def test_two_minutes_keep_their_crests_on_a_corrected_clock(river: River) -> None:
    demand_the_first_of_two_crests(river, FAST_S)
