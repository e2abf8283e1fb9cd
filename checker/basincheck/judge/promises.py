"""The five promises, and that liars cannot block. Each is judged wherever its conditions held."""

import math
from collections import defaultdict
from collections.abc import Iterator

from ..cluster import RELAY
from ..reading import MISSED, SIGNED, UNKNOWN, Malformed, Reach, key_from_pem, parse_json
from .conditions import Conditions
from .evidence import GRACE_MS, Evidence, Exchange, Sighting, due_ms
from .verdict import Rule, Verdict

NONCE_BYTES = 32


def check_unique(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    for (reach, epoch), sightings in evidence.signed.items():
        if conditions.situation(reach, epoch).unique:
            readings = {sighting.outcome.signed_text(): sighting for sighting in sightings}
            detail = ", and ".join(map(str, readings.values()))
            verdict.require(Rule.UNIQUE, len(readings) == 1, detail)


def check_in_range(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    for (reach, epoch), sightings in evidence.signed.items():
        situation = conditions.situation(reach, epoch)
        error_mm = situation.allowed_error_mm
        if error_mm is None:
            continue
        low_mm = min(situation.possible_reports_mm, default=math.inf)
        high_mm = max(situation.possible_reports_mm, default=-math.inf)
        for level_mm, sighting in {each.outcome.level_mm: each for each in sightings}.items():
            verdict.require(
                Rule.IN_TOLERANCE if error_mm else Rule.IN_RANGE,
                low_mm - error_mm <= level_mm <= high_mm + error_mm,
                f"{sighting}; honest reports were {low_mm} to {high_mm} mm",
            )


def check_saved(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    """A server that is not out returns each reading that any client already had when it asked."""
    for exchange in evidence.exchanges:
        if exchange.route not in ("epoch", "range", "latest") or exchange.answer.status is None:
            continue
        served = {outcome.epoch for outcome in exchange.outcomes if outcome.status == SIGNED}
        for epoch in _owed_readings(exchange, evidence, conditions):
            first = evidence.signed[exchange.reach, epoch][0]
            if exchange.route == "latest":
                holds = max(served, default=-1) >= epoch
            else:
                holds = epoch in served
            verdict.require(Rule.SAVED, holds, f"{first}, but {exchange}")
            if exchange.route == "latest":
                break


def _owed_readings(exchange: Exchange, evidence: Evidence, conditions: Conditions) -> Iterator[int]:
    """The epochs, newest first, whose readings this answer had to know of."""
    reach, answer = exchange.reach, exchange.answer
    if conditions.outages.may_be_out(answer.server, *exchange.span_ms):
        return
    past = range(reach.first_epoch, reach.epoch_at(answer.sent_ms))
    for epoch in reversed(past if exchange.route == "latest" else exchange.epochs):
        sightings = evidence.signed.get((reach, epoch), [])
        earlier = (each for each in sightings if each.received_ms <= answer.sent_ms)
        # What only liars held during a partition is owed after healing: see `check_settled`.
        is_out_there = due_ms(reach, epoch) <= answer.sent_ms and any(
            evidence.is_honest(each.server) or conditions.situation(reach, epoch).is_sound
            for each in earlier
        )
        if is_out_there and conditions.has_reading(reach, epoch, answer.server, exchange.span_ms):
            yield epoch


def check_no_false_miss(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    for (reach, epoch), sightings in evidence.said.items():
        miss = next((each for each in sightings if each.outcome.status == MISSED), None)
        if miss and conditions.situation(reach, epoch).saved:
            reading = next(iter(evidence.signed.get((reach, epoch), [])), None)
            verdict.require(Rule.NO_FALSE_MISS, reading is None, f"{miss}, but {reading}")


def check_final(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    """What a server has served is on its disk: with that disk intact, it never takes it back.

    Only a false `missed` may give way, to the reading. `check_no_false_miss` judges that.
    """
    for sightings in evidence.said.values():
        finals: dict[str, Sighting] = {}
        for later in sorted(sightings, key=lambda sighting: sighting.received_ms):
            first = finals.get(later.server)
            if first and _must_remember(first, later.asked_ms, later.received_ms, conditions):
                was, now = first.outcome, later.outcome
                if was.status == SIGNED:
                    holds = now.status == SIGNED and now.level_mm == was.level_mm
                else:
                    holds = now.status != UNKNOWN
                verdict.require(Rule.FINAL, holds, "" if holds else f"{first}, then {later}")
                if was.status == MISSED and now.status == SIGNED:
                    finals[later.server] = later
            elif later.outcome.status != UNKNOWN:
                finals[later.server] = later


def _must_remember(
    first: Sighting, asked_ms: float, received_ms: float, conditions: Conditions
) -> bool:
    losses = conditions.outages.disk_losses(first.server)
    return first.received_ms < asked_ms and not any(
        loss.touches(first.asked_ms, received_ms, 0) for loss in losses
    )


def check_held_is_served(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    """Even while it catches up, a server gives by epoch every outcome that it has given before."""
    for exchange in evidence.exchanges:
        answer = exchange.answer
        if exchange.route == "epoch" and answer.status is not None and not exchange.outcomes:
            for first in evidence.said.get((exchange.reach, exchange.epochs.start), []):
                is_held = first.server == answer.server and first.outcome.status != UNKNOWN
                if is_held and _must_remember(first, *exchange.span_ms, conditions):
                    verdict.require(Rule.FINAL, False, f"{first}, then {exchange}")
                    break


def check_caught_up_first(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    """A server that has started gives no `latest` or roster that was already old by then."""
    starts = [fault for fault in conditions.outages.faults if fault.action == "start"]
    rosters = [exchange for exchange in evidence.exchanges if exchange.roster]
    for exchange in evidence.exchanges:
        answer, reach = exchange.answer, exchange.reach
        if exchange.route not in ("latest", "roster") or answer.status != 200:
            continue
        own_ms = (start.began_ms for start in starts if answer.server in start.names)
        start_ms = max((each for each in own_ms if each < answer.sent_ms), default=None)
        if start_ms is None:
            continue
        if exchange.roster:
            older = (r for r in rosters if r.reach == reach and r.answer.received_ms < start_ms)
            newer = [str(r) for r in older if r.roster.generation > exchange.roster.generation]
        else:
            given = max((outcome.epoch for outcome in exchange.outcomes), default=reach.first_epoch)
            later = range(max(given + 1, reach.first_epoch), reach.epoch_at(start_ms - GRACE_MS))
            newer = [
                str(each)
                for epoch in later
                for each in evidence.signed.get((reach, epoch), [])
                if each.received_ms < start_ms and evidence.is_honest(each.server)
            ]
        verdict.require(Rule.SAVED, not newer, f"{newer[:1]} before it started, but {exchange}")


def check_settled(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    """Long enough after the last fault, every honest server has every earlier outcome."""
    for exchange in evidence.exchanges:
        reach, answer = exchange.reach, exchange.answer
        if not exchange.epochs or answer.status is None:
            continue
        if conditions.is_settled(reach, answer.server, *exchange.span_ms):
            end = reach.epoch_at(answer.sent_ms - conditions.limits.settle_ms) + 1
            old = {epoch for epoch in exchange.epochs if reach.first_epoch <= epoch < end}
            lacking = old - {each.epoch for each in exchange.outcomes if each.status != UNKNOWN}
            if old:
                verdict.require(Rule.SETTLED, not lacking, f"{sorted(lacking)[:3]} in {exchange}")


def check_marked_missed(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    """An epoch that too few stations can back is marked missed, though they never come back."""
    for exchange in evidence.exchanges:
        reach, server = exchange.reach, exchange.answer.server
        for outcome in exchange.outcomes:
            if conditions.must_be_marked_missed(reach, outcome.epoch, server, exchange.span_ms):
                verdict.require(Rule.SETTLED, outcome.status != UNKNOWN, str(exchange))


def check_never_guessed(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    """Nothing is signed for an epoch in which too few stations were in touch, or before its tick.

    This is also all that can be seen from outside of "no 15 stations can ever sign".
    """
    for reach, epoch in evidence.said.keys() | evidence.signed.keys():
        situation = conditions.situation(reach, epoch)
        reading = next(iter(evidence.signed.get((reach, epoch), [])), None)
        if situation.cannot_sign:
            detail = f"{reading}, with only {situation.most_in_touch} stations in touch"
            verdict.require(Rule.NEVER_GUESSED, reading is None, detail)
        elif reading and reading.received_ms < reach.tick_ms(epoch):
            verdict.require(Rule.NEVER_GUESSED, False, f"{reading}, before its tick")


def check_one_key(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    for exchange in evidence.exchanges:
        if exchange.route in ("reaches", "key") and exchange.answer.status == 200:
            try:
                holds = _names_pinned_keys(exchange, evidence)
            except Malformed as error:
                verdict.require(Rule.API, False, f"{error} in {exchange}")
            else:
                verdict.require(Rule.ONE_KEY, holds, f"not as first described: {exchange}")


def _names_pinned_keys(exchange: Exchange, evidence: Evidence) -> bool:
    if exchange.route == "key":
        return key_from_pem(exchange.answer.body) == exchange.reach.public_key
    described = map(Reach.parse, parse_json(exchange.answer.body, list))
    return all(reach == evidence.reaches.get(reach.reach) for reach in described)


def check_fresh_nonces(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    """Two texts signed with one nonce give the key away to anyone who has both."""
    uses = defaultdict(dict)
    for sightings in evidence.signed.values():
        for outcome, sighting in {each.outcome: each for each in sightings}.items():
            uses[outcome.reach, outcome.signature[:NONCE_BYTES]][outcome.signed_text()] = sighting
    for texts in uses.values():
        verdict.require(Rule.FRESH_NONCE, len(texts) == 1, ", and ".join(map(str, texts.values())))


def check_on_time(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    """Every owed epoch is signed; and, if a client was listening, heard before its deadline.

    Dams listen to relays. So if a relay was listened to, it is a relay that must be in time.
    """
    watched = _watched_epochs(evidence, conditions)
    relays = {relay.name for relay in evidence.cluster.with_role(RELAY)}
    for reach, epoch in sorted(watched.keys() | evidence.said.keys(), key=lambda key: key[1]):
        if epoch < reach.first_epoch or not conditions.situation(reach, epoch).on_time:
            continue
        readings = [s for s in evidence.said.get((reach, epoch), []) if s.outcome.status == SIGNED]
        name = f"{reach.reach}/{epoch} (epoch {epoch - reach.first_epoch} of its key)"
        if not readings:
            statuses = evidence.statuses(reach, epoch)
            if (reach, epoch) in watched or MISSED in statuses:
                verdict.require(Rule.ON_TIME, False, f"{name} was not signed: {sorted(statuses)}")
        elif (reach, epoch) in watched:
            if watched[reach, epoch] & relays:
                readings, name = [s for s in readings if s.server in relays], f"at a relay, {name}"
            heard_ms = min((each.received_ms for each in readings), default=math.inf)
            detail = f"{name} was first heard at +{heard_ms - reach.tick_ms(epoch):.0f} ms"
            verdict.require(Rule.ON_TIME, heard_ms < reach.deadline_ms(epoch), detail)


def _watched_epochs(evidence: Evidence, conditions: Conditions) -> dict[tuple[Reach, int], set]:
    """For each epoch, the servers that were not out and had a subscriber for the whole of it."""
    watched = defaultdict(set)
    for stream in evidence.streams.values():
        server, opened_ms = stream.opened.server, stream.opened.received_ms
        for reach in stream.reaches:
            for epoch in range(reach.epoch_at(opened_ms) + 1, reach.epoch_at(stream.closed_ms)):
                span_ms = reach.tick_ms(epoch), reach.deadline_ms(epoch)
                if not conditions.outages.may_be_out(server, *span_ms):
                    watched[reach, epoch].add(server)
    return dict(watched)


def check_time_limits(evidence: Evidence, conditions: Conditions, verdict: Verdict) -> None:
    for fault in conditions.outages.faults:
        if fault.action == "swap":
            took_ms = fault.done_ms - fault.began_ms
            # A witness belongs to no one reach, and is swapped in all.
            own = evidence.cluster.processes[fault.names[0]].reach
            reaches = [reach for name, reach in evidence.reaches.items() if own in (None, name)]
            suspended_ms = max((conditions.suspended_ms(it, fault) for it in reaches), default=0)
            allowed_ms = conditions.limits.ceremony_ms + suspended_ms
            detail = f"swapping {fault.names} took {took_ms:.0f} ms of {allowed_ms:.0f} allowed"
            verdict.require(Rule.TIME_LIMIT, took_ms <= allowed_ms, detail)
        elif fault.action == "up":
            for reach in evidence.reaches.values():
                took_ms = first_reading_ms(evidence, reach) - fault.began_ms
                detail = f"{reach.reach} first signed {took_ms:.0f} ms after the launch"
                verdict.require(Rule.TIME_LIMIT, took_ms <= conditions.limits.start_ms, detail)


def first_reading_ms(evidence: Evidence, reach: Reach) -> float:
    """When a client first held a reading of this reach."""
    times_ms = (seen[0].received_ms for (of, _), seen in evidence.signed.items() if of == reach)
    return min(times_ms, default=math.inf)


CHECKS = (
    check_unique,
    check_in_range,
    check_saved,
    check_no_false_miss,
    check_final,
    check_held_is_served,
    check_caught_up_first,
    check_settled,
    check_marked_missed,
    check_never_guessed,
    check_one_key,
    check_fresh_nonces,
    check_on_time,
    check_time_limits,
)
