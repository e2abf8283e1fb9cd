"""Settings that change on a running reach. Each is then shown to have taken effect."""

import subprocess

from ..reading import MISSED, SIGNED
from ..rig.basin import RigError
from .stage import Failed, Stage, require

LONGER_DELTA_MS = 330
SPARE_PORT = 1000


def each_in_turn(stage: Stage) -> None:
    """So many stations are dead that the timers and the tolerance rule come into play."""
    stage.faults.kill(stage.honest()[-stage.quorum.max_faulty :])
    signer = _change_authority(stage)
    stage.basin.command("set", f"--delta-ms={LONGER_DELTA_MS}", signer)
    _change_address(stage, signer)
    _time_the_new_delta(stage)
    stage.expect_all_signed()
    _change_tolerance(stage, signer)


def _change_authority(stage: Stage) -> str:
    """Returns the option with which to sign from now on."""
    secret = stage.basin.directory.with_name("new-authority.key")
    public = subprocess.check_output([stage.basin.program, "keygen", secret], text=True).strip()
    stage.basin.command("set", f"--new-authority={public}")
    try:
        stage.basin.command("set", f"--delta-ms={LONGER_DELTA_MS}")
    except RigError as error:
        require("authority" in str(error), f"the old key failed for another reason: {error}")
        return f"--authority={secret}"
    raise Failed("the old key of the authority still signs")


def _time_the_new_delta(stage: Stage) -> None:
    """Without 29 reports the witnesses wait Δ, and beside a dead witness the stations wait Δ more."""
    # The witness that has died is then no longer awaited.
    stage.hold(2, expect=SIGNED)
    signing_ms = stage.time_signing_ms()
    require(signing_ms >= 2 * LONGER_DELTA_MS, f"signed after {signing_ms:.0f} ms, by the old Δ")


def _change_address(stage: Stage, signer: str) -> None:
    """Another witness then dies, so that the one that moved is needed."""
    mover, *_, other = stage.witnesses()
    stage.faults.move(mover, f"127.0.0.1:{stage.basin.plan.base_port + SPARE_PORT}", signer)
    stage.recover()
    stage.faults.kill([other])
    stage.hold(1, expect=SIGNED)


def _change_tolerance(stage: Stage, signer: str) -> None:
    """The gauges differ by centimetres, so with no tolerance no level has enough support."""
    stage.faults.set_tolerance(0, signer)
    stage.hold(1, expect=MISSED)
    stage.faults.set_tolerance(stage.basin.plan.tolerance_mm, signer)
