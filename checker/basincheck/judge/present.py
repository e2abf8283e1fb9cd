"""What servers say of the present: the roster in force, and that an epoch is still open.

Either is owed while a quorum of witnesses works, and forbidden while no quorum can answer.
"""

from ..client.survey import MAX_RANGE_EPOCHS
from ..cluster import RELAY, WITNESS, WitnessQuorum
from .conditions import Conditions
from .evidence import GRACE_MS, Evidence, Exchange, Roster
from .verdict import Rule, Verdict


def must_confirm(exchange: Exchange, conditions: Conditions) -> bool:
    """Whether the server was in touch with a quorum of honest witnesses throughout."""
    assert exchange.reach is not None
    situations = conditions.during(exchange.reach, *exchange.span_ms)
    is_out = conditions.outages.may_be_out(exchange.answer.server, *exchange.span_ms)
    return not is_out and all(situation.witnesses_work for situation in situations)


def _cannot_confirm(exchange: Exchange, evidence: Evidence, conditions: Conditions) -> bool:
    """Whether too many witnesses were surely stopped, or cut off from the server, throughout."""
    assert exchange.reach is not None
    outages, server, span_ms = conditions.outages, exchange.answer.server, exchange.span_ms
    # A cut leaves HTTP alone, over which relays and members that have left ask.
    has_left = any(f.action == "swap" and f.names[0] == server for f in outages.faults)
    uses_http = has_left or evidence.cluster.processes[server].role == RELAY

    def is_cut(near: str, far: str) -> bool:
        return not uses_http and any(far in cut.others for cut in outages.sure_cuts(near, *span_ms))

    def is_gone(name: str) -> bool:
        return outages.surely_halted(name, *span_ms) or is_cut(name, server) or is_cut(server, name)

    witnesses = evidence.cluster.with_role(WITNESS)
    answering = sum(bool(each.liar) or not is_gone(each.name) for each in witnesses)
    fewest = min(s.witnesses - s.is_changing for s in conditions.during(exchange.reach, *span_ms))
    return bool(answering < WitnessQuorum(fewest).settling)


def _calls_an_epoch_open(exchange: Exchange) -> bool:
    if exchange.reach is None or not exchange.epochs:
        return False
    first = max(exchange.epochs.start, exchange.reach.first_epoch)
    if exchange.route == "epoch":
        return exchange.answer.status == 404 and first in exchange.epochs
    owed = min(exchange.epochs.stop - first, MAX_RANGE_EPOCHS)
    return exchange.answer.status == 200 and len(exchange.outcomes) < owed


def check_confirmed(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    """A server that no quorum can have answered gives no roster, and calls no epoch open."""
    for exchange in evidence.exchanges:
        if exchange.roster or _calls_an_epoch_open(exchange):
            holds = not _cannot_confirm(exchange, evidence, conditions)
            verdict.require(
                Rule.API, holds, f"no quorum of witnesses can have confirmed {exchange}"
            )


def check_roster_in_force(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    """No fault excuses a roster before its date, or after a newer one has been given."""
    first_given_ms: dict[tuple[str, Roster], float] = {}
    for exchange in sorted(evidence.exchanges, key=lambda each: each.answer.received_ms):
        reach, roster, (sent_ms, received_ms) = exchange.reach, exchange.roster, exchange.span_ms
        if reach is None or roster is None:
            continue
        first_given_ms.setdefault((reach.reach, roster), received_ms)
        latest_epoch = max(reach.first_epoch, reach.epoch_at(received_ms + GRACE_MS))
        verdict.require(Rule.API, roster.from_epoch <= latest_epoch, f"too early: {exchange}")
        is_superseded = any(
            name == reach.reach and newer.generation > roster.generation and given_ms < sent_ms
            for (name, newer), given_ms in first_given_ms.items()
        )
        verdict.require(Rule.SAVED, not is_superseded, f"no longer in force: {exchange}")


CHECKS = (check_confirmed, check_roster_in_force)
