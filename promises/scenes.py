"""The list of scenarios, and the parts that they share."""

import asyncio
import json
import re
from datetime import datetime

from brackets import GOOD_BOUND_MM, parameters
from record import is_genuine, now, outcomes_in
from rig import DATUM_MM, HYSTERESIS_MM, STAGES

SCENARIOS = {}
STOPS, DISKS = ("kill", "pause", "cut"), ("emptied", "rolled back")
ALERT = r"/alerts/r01/(\d+)-\w+"
RENEWAL_S, EXPIRY_S = 30 * 60, 90 * 60
GAP_S = 4  # So long may an alert wait for an epoch that its relay lacks.
REAL = {"stations": 30, "period_ms": 5000, "delta_ms": 150}


def scenario(function):
    SCENARIOS[function.__name__.replace("_", "-")] = function
    return function


def gang(strategy, stations=4, witness=True, reach="r01"):
    """The first stations, and the witness that leads first."""
    liars = {f"{reach}-s{number:02}": strategy for number in range(1, stations + 1)}
    return liars | ({"w1": strategy} if witness else {})


async def upset(rig, nodes, epochs, kinds=STOPS + DISKS):
    """One fault on each node, at a random moment of an epoch or just as a reading arrives."""
    fates = {node: rig.random.choice(kinds) for node in nodes}
    fates |= {node: "kill" for node in nodes if node.role == "relay" and fates[node] == "cut"}

    def strike():
        for kind in kinds:
            struck = [node for node in nodes if fates[node] == kind]
            if kind in DISKS:
                rig.lose_disk(kind, *struck)
            elif struck:
                getattr(rig, kind)(*struck)

    if rig.random.random() < 0.7 or await rig.at_next_reading(strike, 3) is None:
        await rig.epochs(1, into=rig.random.choice([0.002, 0.005, 0.01, 0.03, 0.06, 0.1, rig.random.random()]))
        strike()
    await asyncio.sleep(epochs * rig.period_s)
    rig.wake(*nodes)
    rig.join(*nodes)
    rig.start(*nodes)


async def churn(rig, epochs, stations, witnesses=1, rest=4, **options):
    """Faults on up to so many honest stations and witnesses at once, and on a relay. One witness at
    most loses its disk, and none while a witness lies."""
    last = rig.epoch() + epochs
    while rig.epoch() < last:
        pick, length = rig.random.sample, rig.random.choice([0.05, 0.5, 1, 2, 4])
        others = pick(rig.stations(), rig.random.randint(min(1, stations), stations))
        others += pick(rig.relays(), rig.random.randint(0, 1))
        keepers = pick(rig.witnesses(), rig.random.randint(0, witnesses))
        is_spotless = len(keepers) == 1 and not any(it.role == "witness" for it in rig.liars())
        await asyncio.gather(upset(rig, others, length, **options),
                             upset(rig, keepers, length, **({} if is_spotless else {"kinds": STOPS})))
        await rig.epochs(rig.random.randint(rest // 2, rest))
        rig.back_up(*pick(list(rig.nodes.values()), 3))


async def export_and_audit(rig, excuse=None):
    for reach in rig.reaches:
        sent, key = now(), rig.scratch / f"{reach}.pem"
        status, text, errors = await rig.basin("export", rig.dir, "--reach", reach)
        lines = [json.loads(line) for line in text.splitlines()]
        rig.record.add("export", sent=sent, reach=reach, status=status, errors=errors[-300:], lines=lines)

        async def audit(lines):
            return await rig.basin("audit", "--key", key, "-", text="".join(json.dumps(it) + "\n" for it in lines))

        if rig.epoch(reach) < rig.clients.reaches[reach]["first_epoch"] + 75:
            rig.check(52, (await audit([it for it in lines if "page" not in it]))[0] != 0, "audit passed a file without a page")
            continue
        status, output, errors = await audit(lines)
        rig.check(52, status == 0, "audit refused the export", output + errors, excuse)
        for epoch in (epoch for it in lines for epoch in it.get("page", {}).get("undecided", [])):
            rig.check(52, str(epoch) in output + errors, "audit did not name an undecided epoch", output)
        at = rig.random.choice([place for place, it in enumerate(lines[:70]) if it.get("status") == "signed"])
        line, (head, tail) = lines[at], (lines[:at], lines[at + 1:])
        missed = {name: line[name] for name in ("reach", "epoch", "time_ms")} | {"status": "missed"}
        forgeries = {
            "a line left out": head + tail, "a line twice": head + [line, line] + tail,
            "a changed level": head + [line | {"level_mm": line["level_mm"] + 1}] + tail,
            "a false missed": head + [missed] + tail, "a false unknown": head + [missed | {"status": "unknown"}] + tail,
            "lines out of order": head + [tail[0], line] + tail[1:], "no page": [it for it in lines if "page" not in it],
            "the beginning cut off": lines[73:],
        }
        for what, forged in forgeries.items():
            rig.check(52, (await audit(forged))[0] != 0, f"audit passed a file with {what}")
        for is_true in (True, False):
            reading = line | {"level_mm": line["level_mm"] + (not is_true)}
            status, _, _ = await rig.basin("verify", "--key", key, text=json.dumps(reading))
            rig.check(53, (status == 0) == is_true, "verify was wrong", reading)


async def listed_alerts(rig, relay):
    """The epoch of each address in the feed, oldest first."""
    _, feed, _ = await rig.clients.get(relay, "/alerts.atom")
    return {it[0]: int(it[1]) for it in reversed(list(re.finditer(ALERT, str(feed))))}


def seconds_of(alert, field):
    found = re.search(f"<{field}>([^<]*)", alert)
    return datetime.fromisoformat(found[1]).timestamp() if found else 0


async def check_alerts(rig, relay):
    """The alerts of a relay that has kept its disk."""
    before, since, key = None, 0, rig.clients.reaches["r01"]["public_key"]
    listed = await listed_alerts(rig, relay)
    rig.check(67, listed, "a flood raised no alert")
    for path in listed:
        _, alert, _ = await rig.clients.get(relay, path)
        reading = parameters(alert) | {"status": "signed"}
        severity = re.search(r"<severity>(\w+)", alert)[1], "AllClear" in alert
        is_bracket = {"low_mm", "high_mm"} <= set(reading) and "level_mm" not in reading  # The judge holds it to the gauges.
        rig.check(67, is_bracket or is_genuine(key, reading), "an alert carries neither a signed reading nor a bracket", reading)
        had_gap = any((relay.name, "r01", it) in rig.clients.lacked for it in range(since + 1, listed[path])) if since else False
        rig.check(68, severity != before, "an alert was repeated", f"{relay.name}: {path}",
                  "the relay lacked epochs of the flood" if had_gap and "AllClear" not in alert else None)
        rig.check(97, seconds_of(alert, "expires") == seconds_of(alert, "sent") + EXPIRY_S, "a message has the wrong expiry", path)
        before, since = severity, listed[path]
    _, table, _ = await rig.clients.get(relay, "/reaches/r01/csv/10m")
    names, *rows = [line.split(",") for line in table.splitlines()]
    for row in ({"reach": "r01", **dict(zip(names, it))} for it in rows):
        if row.get("signature"):
            rig.check(66, is_genuine(key, row | {"status": "signed"}), "the CSV has a false reading", row)


async def check_standing_alert(rig, relay):
    """Whatever the relay has been through, its newest alert fits its newest reading."""
    status, latest, _ = await rig.clients.get(relay, "/v1/reaches/r01/latest")
    has_gap = status == 200 and any((relay.name, "r01", latest["epoch"] - back) in rig.clients.lacked for back in (1, 2))
    await asyncio.sleep(1.2 + GAP_S * has_gap)
    *_, (path, epoch) = (None, 0), *(await listed_alerts(rig, relay)).items()
    if status != 200 or epoch > latest["epoch"] or latest["epoch"] < rig.epoch() - 3:
        return
    alert = (await rig.clients.get(relay, path))[1] if epoch else "AllClear"
    stands = None if "AllClear" in alert else re.search(r"<severity>(\w+)", alert)[1]
    rank = [None, *(severity for _, _, severity in STAGES)].index(stands)
    # The bracket is within the bound of the level. It may add to a warning, and overrules a level with a wide bound.
    level, bound = latest["level_mm"] - DATUM_MM * ("datum" in latest), latest.get("bound_mm", 0)
    ends = level - bound * (bound > GOOD_BOUND_MM), level + bound + HYSTERESIS_MM
    least, most = (sum(it >= mm for _, mm, _ in STAGES) for it in ends)
    rig.check(87, least <= rank <= most, "the standing alert does not fit the river",
              f"{relay.name}: {stands} since epoch {epoch}, at {latest['level_mm']} mm")
    if stands:
        age_s = now() / 1000 - seconds_of(alert, "sent")
        rig.check(97, -1 <= age_s <= RENEWAL_S + 2, "a warning is not renewed, or is dated ahead", f"{relay.name}: {path}, {age_s:.0f} s")


async def check_status(rig):
    """`status` and `/metrics` against what a relay serves."""
    relay, first = rig.relays()[0], rig.clients.reaches["r01"]["first_epoch"]

    async def count_missed():
        _, outcomes, _ = await rig.clients.get(relay, f"/v1/reaches/r01/epochs?from={first}&to={first + 999}")
        return sum(it["status"] == "missed" for it in outcomes_in(outcomes)), outcomes_in(outcomes)[-4:]

    least, last = await count_missed()
    _, metrics, _ = await rig.clients.get(relay, "/metrics")
    _, output, errors = await rig.basin("status", rig.dir, "--json")
    most, _ = await count_missed()
    shown = re.search(r'(?m)^basin_recent_missed_epochs\{reach="r01"\} (\d+)', str(metrics))
    rig.check(74, shown and least <= int(shown[1]) <= most, "/metrics miscounts the missed epochs", f"{shown}, of {least}")
    report = json.loads(output)[0] if output else {}
    row = next((it for it in report.get("servers", []) if it["name"] == relay.name), {})
    rig.check(74, least <= (row.get("recent_missed") or 0) <= most, "status miscounts the missed epochs", f"{row}, of {least}")
    if len(statuses := {it["status"] == "signed" for it in last}) == 1:
        rig.check(74, (report.get("state") == "signing") in statuses, "status is wrong about signing",
                  f"{report.get('state')} {errors}")


async def check_shares(rig, nodes):
    await rig.epochs(3, into=0)
    for node in nodes:
        keys = await rig.keys(node)
        rig.check(43, keys.get("holds_share"), "a lost share was not back in two epochs", f"{node.name}: {keys}")


async def check_erasure(rig, leaver):
    await rig.epochs(8)
    keys = await rig.keys(rig.witnesses()[0])
    rig.check(41, len(keys.get("sharings", [])) == 1, "old shares were not erased", keys)
    rig.check(41, "PRIVATE KEY" not in (leaver.home / "identity.key").read_text(), "the leaver kept its identity", leaver.name)


async def sign_alone(rig):
    """The liars go, and the honest must hold the key by themselves."""
    await rig.heal()
    await rig.epochs(4)
    rig.switch_off(*rig.liars())
    rig.tests(44)


async def end(rig, excuse=None):
    await rig.finish()
    await check_status(rig)
    await asyncio.gather(*(check_standing_alert(rig, it) for it in rig.relays()))
    await export_and_audit(rig, excuse)
