"""Networks that fall apart. Whoever is on neither side of a cut can reach both."""

from ..reading import MISSED, SIGNED
from .stage import Stage


def minority_cut_off(stage: Stage) -> None:
    """Both ways, then deaf, then mute: the rest never miss an epoch."""
    stations, witnesses, limit = stage.honest(), stage.witnesses(), stage.quorum.max_faulty
    near, far = stations[:limit] + witnesses[:1], stations[limit:] + witnesses[1:]
    for direction in ("both", "hearing", "sending"):
        stage.until(stage.draw.uniform(0, stage.reach.period_ms))
        with stage.faults.cut(near, far, direction):
            stage.hold(2)
        stage.recover()
    stage.expect_all_signed()


def even_split(stage: Stage) -> None:
    """Neither half may sign. The cut falls just as a signature is being made."""
    signing_ms = stage.time_signing_ms()
    stations, witnesses = stage.honest(), stage.witnesses()
    stage.until(stage.draw.uniform(0.9, 1) * signing_ms)
    with stage.faults.cut(stations[::2] + witnesses[::2], stations[1::2] + witnesses[1::2]):
        stage.hold(3, expect=MISSED)


def witnesses_cut_off(stage: Stage) -> None:
    stage.hold(1, expect=SIGNED)
    with stage.faults.cut(stage.witnesses(), stage.honest()):
        stage.hold(2, expect=MISSED)
