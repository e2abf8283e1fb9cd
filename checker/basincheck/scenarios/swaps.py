"""Rosters that change under one key."""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from ..crowd.stranger import stranger
from ..history import now_ms
from ..reading import SIGNED, parse_json
from ..rig import disks
from .liars import require_attacks
from .stage import Expectation, Stage, require
from .storage import copy_disks

OPERATOR_ADDRESS, STRANGER_ADDRESS = "192.0.2.1", "192.0.2.66"


def next_spare(stage: Stage) -> str:
    reach = stage.reach.reach
    return f"{reach}-s{len(stage.basin.cluster.stations(reach)) + 1:02}"


def _retire(stage: Stage, roster: list[str]) -> None:
    """The rig names those that it has itself killed or made liars, and no honest station that is up."""
    absent = [n for n in roster if n in stage.faults.down or stage.process(n).liar]
    without = [f"--without={','.join(absent)}"] if absent else []
    stage.basin.command("retire", f"--reach={stage.reach.reach}", *without)


def _swap(stage: Stage, outgoing: str, retire: bool) -> str:
    """Swaps in the next spare, checks the new roster, and ends the outgoing station."""
    incoming = next_spare(stage)
    # A liar need not sign that its old shares are erased, and among liars only `retire` erases any.
    is_guarded = stage.process(outgoing).liar or (stage.liars() and not retire)
    stage.faults.swap(outgoing, incoming, *(["--despite-old-shares"] if is_guarded else []))
    stage.add_clients([stage.process(incoming)])
    stayer = next(name for name in stage.honest() if name not in (outgoing, incoming))
    roster = parse_json(stage.ask(stayer, "roster").body, dict)["stations"]
    require(incoming in roster and outgoing not in roster, f"after the swap, {stayer}: {roster}")
    if retire:
        _retire(stage, roster)
    if outgoing not in stage.faults.down:
        stage.faults.kill([outgoing], may_have_stopped=True)
    return incoming


def _require_whole_history(stage: Stage, newcomer: str) -> None:
    stage.recover()
    stage.expect_all_signed()
    status = stage.status(newcomer, stage.reach.first_epoch)
    require(status == SIGNED, f"{newcomer} does not serve the first reading: {status}")


def living_then_dead(stage: Stage) -> None:
    """Afterwards so many founders die that both newcomers must sign."""
    founders = stage.honest()
    stage.hold(1)
    _swap(stage, founders[0], retire=False)
    stage.faults.kill([founders[1]])
    _require_whole_history(stage, _swap(stage, founders[1], retire=True))
    stage.faults.kill(founders[-stage.quorum.max_faulty :])


def witnesses_leader_then_dead(stage: Stage) -> None:
    """Afterwards another dies, so that no epoch can be settled without both newcomers."""
    first, second, third, *_ = founders = stage.witnesses()
    stage.hold(1)
    stage.faults.swap(first, f"w{len(founders) + 1}")
    stage.faults.dismiss([first])
    stage.faults.kill([second])
    stage.faults.swap(second, f"w{len(founders) + 2}")
    stage.faults.kill([third])
    stage.hold(2)
    stage.expect_all_signed()


def beside_another_reach(stage: Stage, times: int) -> None:
    """The first reach has the liars and the ceremonies. The second ticks at the same moments on
    the same witnesses, and must sign as if it were alone: before any timer of 2Δ runs out."""
    bystander, began_ms = stage.reaches["r02"], now_ms()
    for outgoing in stage.honest()[:times]:
        _swap(stage, outgoing, retire=False)
    stage.hold(2)
    stage.expect_all_signed()
    first = max(bystander.first_epoch, bystander.epoch_at(began_ms) + 1)
    epochs = range(first, bystander.epoch_at(now_ms()))
    stage.expectations.append(Expectation(bystander, epochs, SIGNED, 2 * stage.basin.plan.delta_ms))
    require_attacks(stage, stage.liars())


def despite_a_stranger(stage: Stage, connections: dict[str, int]) -> None:
    """One host keeps, for each path, so many connections to every station and witness."""
    # Loopback has a faster queue of its own, so here every client comes from elsewhere.
    for command in (
        f"address add {OPERATOR_ADDRESS}/32 dev lo",
        f"address add {STRANGER_ADDRESS}/32 dev lo",
        f"route replace local 127.0.0.1 dev lo table local src {OPERATOR_ADDRESS}",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    stage.hold(1)
    servers = [stage.process(name).http for name in stage.honest() + stage.witnesses()]
    with contextlib.ExitStack() as attacks:
        for path, count in connections.items():
            attacks.enter_context(stranger(STRANGER_ADDRESS, count, path, servers))
        stage.hold(1)
        _swap(stage, stage.honest()[0], retire=True)
    stage.expect_all_signed()


def every_station(stage: Stage) -> None:
    """The honest founders go first, so the liars are there for the first half."""
    honest, liars = stage.honest(), stage.liars()
    stage.hold(1)
    newcomers = [_swap(stage, founder, retire=bool(liars)) for founder in honest + liars]
    _require_whole_history(stage, newcomers[-1])


def twice(stage: Stage) -> None:
    """An honest station goes, so the newcomer is needed in its very first epoch; then a liar."""
    honest, liars = stage.honest(), stage.liars()
    stage.hold(1)
    _swap(stage, honest[0], retire=True)
    _require_whole_history(stage, _swap(stage, liars[0], retire=True))


def then_old_disks(stage: Stage) -> None:
    """Disks from two rosters ago come back, with shares since retired, and then have to sign."""
    founders, limit = stage.honest(), stage.quorum.max_faulty
    copies = copy_disks(stage, founders[:limit] + stage.witnesses()[:1] + stage.relays()[:1])
    for outgoing in founders[-2:]:
        _swap(stage, outgoing, retire=True)
    stage.recover()
    with stage.faults.killed(list(copies)):
        for name, copy in copies.items():
            stage.faults.damage(name, disks.roll_back, copy)
    stage.recover()
    stage.between_epochs()
    stage.faults.kill(stage.honest()[-limit:] + stage.witnesses()[-1:])
    stage.expect_all_signed()


def every_station_then_empty_disks(stage: Stage) -> None:
    """With no founder left to ask, whoever lost its disk must still find the reach."""
    every_station(stage)
    victims = stage.honest()[: stage.quorum.max_faulty] + stage.witnesses()[:1] + stage.relays()
    with stage.faults.killed(victims):
        for name in victims:
            stage.faults.damage(name, disks.empty)
    stage.recover()
    stage.between_epochs()
    stage.faults.kill(stage.honest()[-stage.quorum.max_faulty :] + stage.witnesses()[-1:])
    stage.expect_all_signed()


def all_killed_meanwhile(stage: Stage, times: int) -> None:
    """Everybody but the newcomer dies at some moment of a swap, which must still finish."""
    for outgoing in stage.honest()[:times]:
        victims = stage.running()
        incoming = next_spare(stage)
        with ThreadPoolExecutor(1) as pool:
            swapping = pool.submit(stage.faults.swap, outgoing, incoming)
            time.sleep(stage.draw.uniform(0.2, 1.5) * stage.reach.period_ms / 1000)
            with stage.faults.killed(victims):
                pass
            swapping.result()
        stage.add_clients([stage.process(incoming)])
        stage.recover()
        stage.faults.kill([outgoing])
        stage.hold(1, expect=SIGNED)


def absent_from_the_first_ceremony(stage: Stage) -> None:
    """The key was made without them. They come late, get shares, and then have to sign."""
    latecomers, founders = sorted(stage.faults.down), stage.honest()
    pins = (stage.basin.directory.glob(f"nodes/{name}/*.pem") for name in latecomers)
    require(not any(map(list, pins)), "the key was made before they were killed")
    stage.hold(2, expect=SIGNED)
    stage.faults.start(latecomers)
    stage.recover()
    stage.between_epochs()
    stage.faults.kill(founders[-stage.quorum.max_faulty :])
    stage.hold(2, expect=SIGNED)


def dead_among_liars(stage: Stage) -> None:
    """Liars who will not sign leave only the newcomer to complete a quorum for its own roster."""
    dead = stage.honest()[0]
    stage.hold(1)
    stage.faults.kill([dead])
    _swap(stage, dead, retire=True)
    stage.hold(2, expect=SIGNED)
