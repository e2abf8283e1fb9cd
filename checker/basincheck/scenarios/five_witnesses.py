"""Two of five witnesses lie, or are put back to a snapshot. Four witnesses would not bear that.

The reach may stop meanwhile. But it must give no second reading and no false `missed`, and its
rosters must not fork.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..reading import MISSED, SIGNED, parse_json
from ..rig import disks
from .liars import doubled_by_a_split, require_attacks
from .stage import Stage, require


def two_lie_in_a_split(stage: Stage, epochs: int) -> None:
    """The same attack gets two readings from four witnesses, in `control-two-readings`."""
    doubled = doubled_by_a_split(stage, epochs)
    require(not doubled, f"two lying witnesses of five got two readings: {doubled}")
    stage.sweep()
    require_attacks(stage, stage.liars())
    require_attacks(stage, stage.lying_witnesses())


def two_lie_in_a_swap(stage: Stage) -> None:
    """One liar's removal is ordered while the honest are split, and both sides hear the liars."""
    stations, witnesses, liars = stage.honest(), stage.witnesses(), stage.lying_witnesses()
    stage.hold(2)
    stage.between_epochs()
    with ThreadPoolExecutor(1) as pool:
        with stage.faults.cut(stations[::2] + witnesses[::2], stations[1::2] + witnesses[1::2]):
            stage.hold(2)
            require_attacks(stage, liars)
            swapping = pool.submit(stage.faults.swap, liars[0], "w6")
            stage.hold(2)
        swapping.result()
    stage.faults.dismiss(liars[:1])
    stage.recover()
    _require_one_roster(stage, [*witnesses, "w6", *stations])


def two_put_back(stage: Stage) -> None:
    """They forget two readings, and then meet only those who never saw these readings.

    At first they are one short of a quorum. Then a single witness that remembers makes it up.
    """
    *forgetful, first_back, last_back, unaware = stage.witnesses()
    limit = stage.quorum.max_faulty
    absent, signers = stage.honest()[:limit], stage.honest()[limit:]
    stage.hold(1, expect=SIGNED)
    snapshots = _snapshots(stage, forgetful)
    stage.between_epochs()
    voters = [*forgetful, first_back, last_back]
    with stage.faults.cut([unaware, *absent], voters + signers):
        forgotten = stage.hold(2, expect=SIGNED)
        stage.sweep()
        stage.faults.kill(voters + signers + stage.relays())
    _put_back(stage, snapshots)
    stage.hold(3)
    stage.sweep()
    stage.faults.start([first_back])
    stage.hold(3)
    statuses = {stage.status(name, epoch) for name in absent for epoch in forgotten}
    require(MISSED not in statuses, "a reading that two witnesses forgot is called missed")
    stage.faults.start(sorted(stage.faults.down))


def two_put_back_past_a_swap(stage: Stage) -> None:
    """They wake to the old roster, cut off with its leaver. Later a second swap needs them both."""
    *forgetful, leaver, second_leaver, stayer = stage.witnesses()
    stations, limit = stage.honest(), stage.quorum.max_faulty
    stage.hold(1, expect=SIGNED)
    snapshots = _snapshots(stage, forgetful)
    stage.faults.swap(leaver, "w6")
    stage.hold(1, expect=SIGNED)
    stage.faults.kill(forgetful)
    near = [*forgetful, leaver, *stations[:limit]]
    with stage.faults.cut(near, [second_leaver, stayer, "w6", *stations[limit:]]):
        _put_back(stage, snapshots)
        stage.hold(3)
        stage.sweep()
    stage.faults.dismiss([leaver])
    stage.recover()
    stage.faults.kill([second_leaver])
    stage.hold(1, expect=SIGNED)
    stage.faults.swap(second_leaver, "w7")
    stage.recover()
    _require_one_roster(stage, [*forgetful, stayer, "w6", "w7", *stations])


def _snapshots(stage: Stage, names: list[str]) -> dict[str, Path]:
    """Copies of whole machines: the files beside each identity as well as the data."""
    copies = {name: stage.basin.directory.with_name("snapshots") / name for name in names}
    with stage.faults.paused(names):
        for name, copy in copies.items():
            shutil.copytree(stage.faults.data_dir(name).parent, copy)
    return copies


def _put_back(stage: Stage, snapshots: dict[str, Path]) -> None:
    def put_back_whole(data: Path, snapshot: Path) -> None:
        disks.roll_back(data.parent, snapshot)

    for name, snapshot in snapshots.items():
        stage.faults.damage(name, put_back_whole, snapshot)
    stage.faults.start(list(snapshots))


def _require_one_roster(stage: Stage, servers: list[str]) -> None:
    rosters = {name: parse_json(stage.ask(name, "roster").body, dict) for name in servers}
    seated = {name: (it["generation"], it["witness_members"]) for name, it in rosters.items()}
    require(all(it == seated[servers[0]] for it in seated.values()), f"rosters differ: {seated}")
