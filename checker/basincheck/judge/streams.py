"""A stream carries exactly one event for each epoch, in order, at most 1 s after the deadline."""

import itertools
import math

from ..reading import Reach
from .conditions import Conditions
from .evidence import GRACE_MS, Evidence, Stream, due_ms
from .verdict import Rule, Verdict


def check_order(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    for stream in evidence.streams.values():
        for name, sightings in stream.sightings.items():
            first = sightings[0]
            holds = _may_start_at(first.outcome.epoch, stream, evidence.reaches[name], conditions)
            verdict.require(Rule.IN_ORDER, holds, f"{stream.opened} began where {first}")
            for before, after in itertools.pairwise(sightings):
                holds = after.outcome.epoch == before.outcome.epoch + 1
                verdict.require(Rule.IN_ORDER, holds, "" if holds else f"{before}, then {after}")


def _may_start_at(epoch: int, stream: Stream, reach: Reach, conditions: Conditions) -> bool:
    opened = stream.opened
    if opened.last_event_id is not None:
        return epoch == max(opened.last_event_id + 1, reach.first_epoch)
    if conditions.outages.may_be_halted(opened.server, opened.sent_ms, opened.received_ms):
        return True
    earliest = reach.epoch_at(opened.sent_ms - GRACE_MS)
    return earliest <= epoch <= max(reach.epoch_at(opened.received_ms) + 1, reach.first_epoch)


def check_promptness(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    for stream in evidence.streams.values():
        server = stream.opened.server
        for reach in stream.reaches:
            arrivals_ms = {s.outcome.epoch: s.received_ms for s in stream.sightings[reach.reach]}
            first = max(reach.first_epoch, reach.epoch_at(stream.opened.received_ms) + 1)
            for epoch in range(first, reach.epoch_at(stream.closed_ms - GRACE_MS)):
                span_ms = reach.tick_ms(epoch), due_ms(reach, epoch)
                if not conditions.outages.may_be_halted(server, *span_ms):
                    late_ms = arrivals_ms.get(epoch, math.inf) - due_ms(reach, epoch)
                    detail = f"{server} streamed {reach.reach}/{epoch} {late_ms:.0f} ms too late"
                    verdict.require(Rule.STREAM_PROMPT, late_ms <= 0, detail)


def check_drops(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    """Nothing is demanded of a stream once it has ended, so only a fault may end it."""
    for stream in evidence.streams.values():
        if stream.dropped:
            server = stream.opened.server
            events_ms = [each.received_ms for seen in stream.sightings.values() for each in seen]
            alive_ms = max(events_ms, default=stream.opened.sent_ms)
            excused = conditions.outages.may_be_halted(server, alive_ms, stream.closed_ms)
            detail = f"{server} dropped {stream.opened.path} at {stream.closed_ms:.0f}"
            verdict.require(Rule.AVAILABLE, excused, detail)


CHECKS = (check_order, check_promptness, check_drops)
