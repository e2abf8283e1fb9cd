"""Stations behind a carrier's NAT, which nobody can call. Clients see only the relays."""

import socket

from ..rig import disks
from .stage import Stage, require
from .swaps import next_spare

PROBE_S = 0.5


def no_way_in(stage: Stage) -> None:
    """None of this is logged as a fault of a station, so no epoch is excused."""
    carrier, founders = stage.basin.network, stage.honest()
    _require_no_way_in(stage, founders[0])
    signing_ms = stage.time_signing_ms()
    for moment_ms in (stage.draw.uniform(0, signing_ms), stage.reach.period_ms / 2):
        stage.until(moment_ms)
        carrier.change_address()
        stage.hold(1)

    stage.faults.swap(founders[0], next_spare(stage))
    stage.between_epochs()
    stage.faults.kill(founders[:1], may_have_stopped=True)
    stage.faults.kill(founders[-stage.quorum.max_faulty :])

    with stage.faults.killed(stage.relays()[:1]):
        stage.faults.damage(stage.relays()[0], disks.empty)
    stage.recover()
    stage.expect_all_signed()


def _require_no_way_in(stage: Stage, name: str) -> None:
    host, _, port = stage.process(name).peer.rpartition(":")
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.sendto(b"probe", (host, int(port)))
    with socket.socket() as probe:
        probe.settimeout(PROBE_S)
        require(probe.connect_ex((host, int(port))), f"{name} can be reached by TCP")
    require(stage.basin.network.refused_packets() >= 2, "the probes did not meet the NAT")
