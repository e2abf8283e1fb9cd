"""A station's disk, which has its record of a flood, is away for a while and is then put back."""

import shutil
from pathlib import Path

from test_last_records_and_clocks import STATION
from test_records_and_clocks import SENDING_EPOCHS, WITNESSES, CrestLost, River
from test_records_and_clocks import river as river


def demand_the_crest(river: River, *, runs_meanwhile: bool, witnesses_restart: bool) -> None:
    data = Path(river.basin.cluster.processes[STATION].data_dir)
    with river.without_witnesses():
        river.pass_a_crest()
        river.kill([STATION])
    aside = data.rename(river.gauge.with_name("aside"))
    river.await_a_new_reading()
    if runs_meanwhile:
        river.start([STATION])
        river.await_a_new_reading(STATION)
        # It sends a level of these epochs late. Its start alone often has the same effect.
        with river.without_witnesses():
            river.let_pass(6)
        river.await_a_new_reading(STATION)
        river.let_pass(SENDING_EPOCHS)
        river.kill([STATION])
        shutil.rmtree(data)
    for name in WITNESSES if witnesses_restart else []:
        river.kill([name])
        river.start([name])
        river.await_a_new_reading(name)

    aside.rename(data)
    river.start([STATION])
    river.await_a_new_reading(STATION)
    river.let_pass(2 * SENDING_EPOCHS)
    if STATION not in river.crests():
        raise CrestLost


def test_a_disk_that_returns_gives_its_record(river: River) -> None:
    demand_the_crest(river, runs_meanwhile=False, witnesses_restart=False)


def test_restarted_witnesses_take_a_record_after_a_later_one(river: River) -> None:
    demand_the_crest(river, runs_meanwhile=True, witnesses_restart=True)


def test_witnesses_take_a_record_after_a_later_one(river: River) -> None:
    demand_the_crest(river, runs_meanwhile=True, witnesses_restart=False)
