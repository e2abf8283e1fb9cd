"""Rosters that change under one key."""

from ..reading import SIGNED, parse_json
from .stage import Stage, require


def _swap(stage: Stage, outgoing: str, retire: bool) -> str:
    """Swaps in the next spare, checks the new roster, and ends the outgoing station."""
    reach = stage.reach.reach
    incoming = f"{reach}-s{len(stage.basin.cluster.stations(reach)) + 1:02}"
    stage.faults.swap(outgoing, incoming)
    stage.add_clients([stage.process(incoming)])
    stayer = next(name for name in stage.honest() if name not in (outgoing, incoming))
    roster = parse_json(stage.ask(stayer, "roster").body, dict)["stations"]
    require(incoming in roster and outgoing not in roster, f"after the swap, {stayer}: {roster}")
    if retire:
        stage.basin.command("retire", f"--reach={reach}")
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


def absent_from_the_first_ceremony(stage: Stage) -> None:
    """The key was made without them. They come late, get shares, and then have to sign."""
    latecomers, founders = sorted(stage.faults.down), stage.honest()
    stage.hold(2, expect=SIGNED)
    stage.faults.start(latecomers)
    stage.recover()
    stage.between_epochs()
    stage.faults.kill(founders[-stage.quorum.max_faulty :])
    stage.hold(2, expect=SIGNED)
