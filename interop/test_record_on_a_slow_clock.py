"""The last station of a reach sees a flood, on a clock that is a few periods slow."""

from test_records_and_clocks import SENDING_EPOCHS, STATIONS, CrestLost, River
from test_records_and_clocks import river as river

FOUR_PERIODS_S = 2


def pass_a_crest_alone(river: River, slow_s: int) -> None:
    river.restart_on_the_clock(STATIONS[:1])
    river.kill(STATIONS[1:])
    river.clock.set(-slow_s)
    river.pass_a_crest()
    river.await_the_misses(river.epoch() - 2)
    river.clock.set(0)
    river.start(STATIONS[1:])
    river.await_a_new_reading(STATIONS[0])
    river.let_pass(SENDING_EPOCHS)
    if STATIONS[0] not in river.crests():
        raise CrestLost


def test_the_last_station_keeps_a_crest_on_a_slow_clock(river: River) -> None:
    pass_a_crest_alone(river, FOUR_PERIODS_S)


def test_the_last_station_keeps_a_crest_on_a_right_clock(river: River) -> None:
    pass_a_crest_alone(river, 0)
