"""Disks that come back empty, old, torn, corrupt or full."""

import shutil
from pathlib import Path

from ..reading import SIGNED
from ..rig import disks
from .stage import Stage, require


def _victims(stage: Stage) -> list[str]:
    """As many as may be out, the first leader among them."""
    return stage.honest()[: stage.quorum.max_faulty] + stage.witnesses()[:1] + stage.relays()[:1]


def _restart_with(stage: Stage, victims: list[str], harm, *arguments) -> None:
    stage.until(stage.draw.uniform(0, stage.reach.period_ms))
    with stage.faults.killed(victims):
        for name in victims:
            stage.faults.damage(name, harm, *arguments)
    stage.recover()


def emptied(stage: Stage) -> None:
    stage.hold(3)
    _restart_with(stage, _victims(stage), disks.empty)
    stage.expect_all_signed()


def torn_then_corrupted(stage: Stage) -> None:
    stage.hold(3)
    _restart_with(stage, _victims(stage), disks.tear, stage.draw)
    stage.hold(1)
    _restart_with(stage, _victims(stage), disks.corrupt, stage.draw)
    stage.expect_all_signed()


def copy_disks(stage: Stage, names: list[str]) -> dict[str, Path]:
    copies = {name: stage.basin.directory.with_name("older-copies") / name for name in names}
    with stage.faults.paused(names):
        for name, copy in copies.items():
            shutil.copytree(stage.faults.data_dir(name), copy)
    return copies


def rolled_back(stage: Stage) -> None:
    """Afterwards the others die, so that the old disks must vote and sign."""
    victims = _victims(stage)
    stage.hold(1)
    copies = copy_disks(stage, victims)
    stage.hold(3)
    stage.until(stage.draw.uniform(0, stage.reach.period_ms))
    with stage.faults.killed(victims):
        for name, copy in copies.items():
            stage.faults.damage(name, disks.roll_back, copy)
    stage.recover()
    stage.between_epochs()
    stage.faults.kill(stage.honest()[-stage.quorum.max_faulty :] + stage.witnesses()[-1:])
    stage.expect_all_signed()


def every_witness_emptied(stage: Stage) -> None:
    """Witnesses that remember no vote must not lead anyone to call a signed epoch missed."""
    stage.hold(3, expect=SIGNED)
    _restart_with(stage, stage.witnesses() + stage.relays() + stage.honest()[:1], disks.empty)


def shares_lost_then_needed(stage: Stage) -> None:
    """Stations that lost their shares get new ones with no operator, in time to be needed."""
    stations, limit = stage.honest(), stage.quorum.max_faulty
    stage.hold(1)
    _restart_with(stage, stations[:limit], disks.empty)
    stage.between_epochs()
    stage.faults.kill(stations[-limit:])
    stage.hold(2)
    stage.expect_all_signed()


def share_lost_among_liars(stage: Stage) -> None:
    """With one liar fewer than may be, a lost share is replaced in time, and then needed."""
    loser, *others = stage.honest()
    stage.hold(1)
    _restart_with(stage, [loser, stage.relays()[0]], disks.empty)
    stage.outwait_repairs()
    stage.between_epochs()
    stage.faults.kill(others[:1])
    stage.hold(2)
    stage.expect_all_signed()


def share_lost_among_refusers(stage: Stage) -> None:
    """As many as may lie refuse everything, so no epoch is signed without the emptied station."""
    stage.hold(1, expect=SIGNED)
    _restart_with(stage, stage.honest()[:1], disks.empty)
    stage.hold(2, expect=SIGNED)


def full(stage: Stage) -> None:
    """One disk fills with its data on it and one while empty; then both get room again."""
    with_data, without = victims = stage.honest()[:2]
    stage.hold(2)
    with stage.faults.impaired(victims, "disk full"):
        with stage.faults.killed(victims):
            stage.faults.damage(without, disks.empty)
            for name in (with_data, without):
                disks.fill(stage.faults.data_dir(name))
        held = stage.hold(3)
        status = stage.status(without, held[-1])
        require(status != SIGNED, f"{without} served a reading that it had no room to save")
        for name in victims:
            disks.free_space(stage.faults.data_dir(name))
    stage.recover()
    stage.expect_all_signed()


def writes_fail(stage: Stage) -> None:
    """A station serves nothing that it could not save, and a witness precommits nothing unsaved."""
    station, witnesses = stage.honest()[0], stage.witnesses()[:2]
    victims = [station, *witnesses]
    with stage.faults.killed(victims):
        pass
    stage.recover()
    with stage.faults.impaired([station, witnesses[0]], "writes fail"):
        for name in (station, witnesses[0]):
            stage.faults.refuse_writes(name)
        held = stage.hold(2, expect=SIGNED)
        status = stage.status(station, held.start)
        require(status != SIGNED, f"{station} served a reading that it could not save")
        with stage.faults.impaired(witnesses[1:], "writes fail"):
            stage.faults.refuse_writes(witnesses[1])
            held = stage.hold(1)
            status = stage.status(stage.honest()[-1], held.start)
            require(status != SIGNED, "a witness precommitted a reading that it could not save")
