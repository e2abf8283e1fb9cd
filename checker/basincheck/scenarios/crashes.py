"""Processes that die or stand still."""

import contextlib

from ..client.survey import read_metrics, total
from ..reading import MISSED, SIGNED
from .stage import Stage, require


def healthy(stage: Stage, epochs: int) -> None:
    stage.hold(epochs)
    stage.expect_all_signed()


def to_the_limit_and_past_it(stage: Stage) -> None:
    """With 14 and the leader dead it signs; with 15 it misses; when one returns it resumes."""
    stations = stage.honest()
    victims = stations[: stage.quorum.max_faulty]
    stage.hold(1, expect=SIGNED)
    stage.faults.kill(victims + stage.leading_witness())
    stage.hold(2, expect=SIGNED)
    stage.between_epochs()
    stage.faults.kill([stations[len(victims)]])
    outage = stage.hold(2, expect=MISSED)
    for server in stage.honest() + stage.relays():
        status = stage.status(server, outage.start)
        require(status == MISSED, f"{server} has not marked {outage.start} missed: {status}")
    stage.faults.start([victims[-1]])


def all_at_once(stage: Stage, times: int) -> None:
    """`kill -9` of every process, first between epochs and then while the reach is signing."""
    signing_ms = stage.time_signing_ms()
    moments_ms = [stage.draw.uniform(0.9, 1) * signing_ms for _ in range(times - 1)]
    for moment_ms in (0.9 * stage.reach.period_ms, *moments_ms):
        stage.until(moment_ms)
        with stage.faults.killed(stage.running()):
            stage.hold(1, expect=MISSED)
        stage.recover()


def at_random_moments(stage: Stage, times: int) -> None:
    """Never more than may be out, so no epoch may suffer. Half the kills land amid the work."""
    signing_ms = stage.time_signing_ms()
    stations = stage.honest()
    victims = stations[:1] + stage.draw.sample(stations[1:], stage.quorum.max_faulty - 1)
    victims.append(stage.draw.choice(stage.witnesses()))
    for _ in range(times):
        stage.until(stage.draw.uniform(0, stage.draw.choice((signing_ms, stage.reach.period_ms))))
        with stage.faults.killed(stage.draw.sample(victims, stage.draw.randint(1, len(victims)))):
            pass
        stage.hold(1)
    stage.expect_all_signed()


def _is_the_leader_known(stage: Stage) -> bool:
    """Whether the witness that the rig takes for the coordinator says so too, in mid-epoch."""
    stage.until(stage.reach.period_ms / 2)
    (leader,) = stage.leading_witness()
    return total(read_metrics(stage.process(leader)), "basin_is_leader") > 0


def leaders_in_turn(stage: Stage, times: int) -> None:
    """Whichever witness leads dies amid the work, and stays away until another has taken over."""
    require(any(_is_the_leader_known(stage) for _ in range(4)), "the rig mistakes the leader")
    signing_ms = stage.time_signing_ms()
    for _ in range(times):
        stage.until(stage.draw.uniform(0, signing_ms))
        with stage.faults.killed(stage.leading_witness()):
            stage.hold(2)
        stage.recover()
    stage.expect_all_signed()


def three_witnesses(stage: Stage) -> None:
    """Two are a quorum, so the leader may go, and no other."""
    stage.hold(1, expect=SIGNED)
    with stage.faults.killed(stage.leading_witness()):
        stage.hold(2, expect=SIGNED)
        stage.between_epochs()
        with stage.faults.killed(stage.leading_witness()):
            stage.hold(2, expect=MISSED)


def starved(stage: Stage, epochs: int) -> None:
    """Every process is short of the processor, and then has it back. None is restarted."""
    first = stage.hold(2, expect=SIGNED).stop
    stage.faults.starve(stage.running(), stage.reach.tick_ms(first + epochs))
    stage.recover()
    statuses = {stage.status(stage.relays()[0], first + index) for index in range(epochs)}
    require(statuses != {SIGNED}, "every epoch was signed, so nothing was starved")


def signer_between_commitment_and_share(stage: Stage) -> None:
    """With just enough stations alive, every one is a signer and must be asked again.

    Commitments travel ahead, so the first kill, between epochs, leaves the coordinator holding
    one whose nonce is gone. The others land just before the signature is due.
    """
    stage.faults.kill(stage.honest()[-stage.quorum.max_faulty :])
    stage.hold(1, expect=SIGNED)
    signing_ms = min(stage.time_signing_ms() for _ in range(2))
    for moment_ms in (0.9 * stage.reach.period_ms, signing_ms - 4, signing_ms - 10):
        stage.until(moment_ms)
        with stage.faults.killed([stage.honest()[-1]]):
            pass
        stage.recover()
        stage.hold(1, expect=SIGNED)


def pauses(stage: Stage) -> None:
    """Sleepers wake mid-epoch to a backlog of stale messages: first few enough, then too many."""
    signing_ms = stage.time_signing_ms()
    stations, limit = stage.honest(), stage.quorum.max_faulty
    rounds = (stations[:limit], SIGNED), (stations[-limit - 1 :], MISSED)
    for sleepers, outcome in rounds:
        stage.until(stage.draw.uniform(0, signing_ms))
        with stage.faults.paused(sleepers + stage.witnesses()[:1] + stage.relays()[:1]):
            stage.hold(2, expect=outcome)
            stage.until(stage.draw.uniform(0, signing_ms))
        stage.recover()


def witnesses_lost(stage: Stage) -> None:
    """One may go. Without a quorum nothing is signed, and nothing stays unknown."""
    with contextlib.ExitStack() as dead:
        outcomes = SIGNED, MISSED, *[None] * (len(stage.witnesses()) - 3), MISSED
        for witness, outcome in zip(stage.witnesses(), outcomes, strict=True):
            dead.enter_context(stage.faults.killed([witness]))
            if outcome:
                stage.hold(2, expect=outcome)


def relays_lost(stage: Stage) -> None:
    """The stations never notice, and a relay's subscribers resume without a gap."""
    first, *others = stage.relays()
    stage.hold(1)
    with stage.faults.killed([first]):
        stage.hold(1)
        with stage.faults.killed(others):
            stage.hold(2)
    stage.recover()
    stage.expect_all_signed()
