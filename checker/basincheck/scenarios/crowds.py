"""Hostile HTTP clients."""

from concurrent.futures import ThreadPoolExecutor

from ..crowd import wrk
from ..reading import SIGNED
from .stage import Stage, require

FLOODED_EPOCHS = 4
CLIENTS = 64
LEAST_REQUESTS_PER_SECOND = 500
COSTLY_PATHS = ("latest", "status", "roster", "proofs/key", f"epochs?from=0&to={2**63}")


def flood_a_needed_station(stage: Stage) -> None:
    """So many stations are dead that no epoch can be signed without the flooded one."""
    stage.between_epochs()
    stage.faults.kill(stage.honest()[-stage.quorum.max_faulty :])
    _flood(stage, stage.honest()[0])


def flood_the_leading_witness(stage: Stage) -> None:
    """Another witness is dead, so that no epoch can be settled without the flooded one."""
    (leader,) = stage.leading_witness()
    stage.between_epochs()
    stage.faults.kill([name for name in stage.witnesses() if name != leader][-1:])
    _flood(stage, leader)


def _flood(stage: Stage, name: str) -> None:
    victim = stage.process(name)
    paths = [f"/v1/reaches/{stage.reach.reach}/{path}" for path in COSTLY_PATHS] + ["/metrics"]
    seconds = (FLOODED_EPOCHS + 1) * stage.reach.period_ms // 1000
    with ThreadPoolExecutor() as pool:
        flood = pool.submit(wrk.load, victim.http, paths, CLIENTS, seconds)
        stage.hold(FLOODED_EPOCHS, expect=SIGNED)
    print(f"the flood: {flood.result()}")
    require(flood.result().requests > LEAST_REQUESTS_PER_SECOND * seconds, "it was no flood")
