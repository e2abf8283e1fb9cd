"""A station is put back to a disk with an unsent record, after other outages or a fast clock."""

import pytest

from test_last_records_and_clocks import STATION
from test_record_on_a_disk_that_returns import demand_the_crest
from test_records_and_clocks import CALM_MM, DAY_S, CrestLost, River
from test_records_and_clocks import river as river

# A station's mark has room for eight spans. An outage may happen to leave none.
MANY, FEW = 10, 3


def pass_outages(river: River, count: int) -> None:
    """The river rises a little in each, so that each saves levels of several epochs."""
    for outage in range(count):
        with river.without_witnesses():
            for rise_mm in range(9):
                river.set_level(CALM_MM + 10 * outage + rise_mm)
                river.let_pass(1)
        river.await_a_new_reading()
        river.let_pass(4)


def test_an_old_disk_gives_its_record_after_few_outages(river: River) -> None:
    pass_outages(river, FEW)
    demand_the_crest(river, runs_meanwhile=True, witnesses_restart=True)


def test_an_old_disk_gives_its_record_after_many_outages(river: River) -> None:
    pass_outages(river, MANY)
    demand_the_crest(river, runs_meanwhile=True, witnesses_restart=True)


@pytest.mark.xfail(strict=True, raises=CrestLost, reason="the mark stays in the future")
def test_known_issue_an_old_disk_gives_its_record_after_a_fast_clock(river: River) -> None:
    river.restart_on_the_clock([STATION])
    river.clock.set(DAY_S)
    river.let_pass(8)
    river.clock.set(0)
    river.await_a_new_reading(STATION)
    river.let_pass(8)
    demand_the_crest(river, runs_meanwhile=True, witnesses_restart=True)
