"""Scenarios for what the first fixes left open or no other scenario reaches, again by the journal's numbers."""

import asyncio
import base64
import re
import shutil

from record import Past, now
from scenes import DISKS, REAL, STOPS, check_standing_alert, end, export_and_audit, gang, scenario, sign_alone, upset

VOTE_BYTES = 65  # A witness's seat and its signature.

# Gauges


@scenario
async def bad_gauges(rig):
    """One gauge is stuck, one drifts, and one has no sensor. For a while five have none (23)."""
    def gap(epochs, level):
        return None if 100 <= epochs < 104 else level

    faults = {"r01-s01": "stuck", "r01-s02": "drifting", "r01-s03": "silent"}
    gauges = {"r01-s01": lambda epochs, level: 1000, "r01-s02": lambda epochs, level: level + 1500 + 5 * epochs,
              "r01-s03": lambda epochs, level: None} | {f"r01-s{number:02}": gap for number in range(4, 8)}
    await rig.up(liars=gang("trace", 2, witness=False), gauges=gauges, river=lambda reach, epochs: 3000 + 2 * epochs)
    for name, verdict in faults.items():
        rig.record.add("gauge", node=name, verdict=verdict)
    rig.fault(rig.nodes["r01-s03"], "sensorless", True)
    rig.record.add("gone", node="r01-s03")  # So that the run counts as quiet at its end.
    for epochs, is_on in ((99, True), (103, False)):
        await rig.until(epochs)
        for node in rig.stations()[1:5]:
            rig.fault(node, "sensorless", is_on)
    await rig.until(108)
    for epoch in (rig.trace_start_ms // rig.period_ms + it for it in (100, 101, 102)):
        _, outcome, _ = await rig.clients.get(rig.relays()[0], f"/v1/reaches/r01/epochs/{epoch}")
        rig.check(79, outcome.get("status") == "missed", "an epoch with too few levels was not missed", outcome)
    await rig.until(150)
    await end(rig)


@scenario
async def steep_flood(rig):
    """The liars are silent while a wave spreads the honest gauges over 1,300 mm (60)."""
    def at(place):
        return lambda epochs, level: level + 260 * place * (15 <= epochs < 25)

    await rig.up(liars=gang("silent", witness=False), gauges={f"r01-s{5 + place:02}": at(place) for place in range(6)})
    await rig.until(28)
    await end(rig)


# Links


@scenario
async def slow_stations(rig):
    """No liars, so every epoch is owed while up to four stations have slow links that lose packets (7, 53)."""
    await rig.up(link={})
    for longest_ms in (40, 60, 100, 200, 400, 800, 1500, 3000):
        some = rig.random.sample(rig.stations(), 4)
        await rig.epochs(1, into=rig.random.random())
        rig.slow(*some, delay_ms=(longest_ms / 4, longest_ms), loss=rig.random.choice([0, 0.1, 0.3]))
        await rig.epochs(4)
        rig.mend(*some)
        await rig.epochs(3)
    await end(rig)


# Witnesses


@scenario
async def two_lying_witnesses(rig):
    """Two of four witnesses equivocate with the liars, while the honest are parted in two (63).
    The dam follows both sides, and is restarted."""
    await rig.up(witnesses=4, liars=gang("equivocate") | {"w2": "equivocate"},
                 dam=[f"r01-s{number:02}" for number in range(5, 11)])
    stations, (w3, w4) = rig.stations(), rig.witnesses()
    await rig.epochs(8)
    rig.split([*stations[:3], w3], [*stations[3:], w4])
    await rig.epochs(15)
    await upset(rig, [rig.dam], 1, kinds=("kill",))
    await end(rig, "too many witnesses faulty")


@scenario
async def hoard_and_old_disks(rig):
    """One witness hoards and one is cut off. As a client gets a reading, all else is killed, and an honest
    witness comes back on a disk from before it (11)."""
    await rig.up(witnesses=4, liars=gang("hoard"))
    w2, w3, w4 = rig.witnesses()
    for _ in range(3):
        await rig.epochs(5)
        rig.back_up(w2)
        rig.cut(w4)
        await rig.epochs(3)
        await rig.at_next_reading(lambda: rig.kill(w2, w3, *rig.stations(), *rig.relays()))
        rig.lose_disk("rolled back", w2)
        rig.start(w2)
        rig.join(w4)
        await rig.epochs(8)
        await rig.heal()
    await rig.until(76)
    await end(rig)


@scenario
async def off_while_all_witnesses_left(rig):
    """Nobody copies the rosters to a station, which is off while every witness is swapped (38)."""
    await rig.up()
    station = rig.stations()[-1]
    rig.keep_rosters_from(station)
    await rig.epochs(3)
    rig.kill(station)
    for leaver in rig.witnesses():
        if await rig.swap(leaver):
            await rig.epochs(3)
            rig.switch_off(leaver)
    rig.fault(station, "stranded", True)
    rig.start(station)
    await rig.epochs(5)
    status, _, _ = await rig.clients.get(station, "/v1/reaches/r01/latest")
    rig.check(32, status == 200, "a station did not come back", station.name, "every witness that it knew has left")
    rig.kill(station)
    shutil.copy(rig.dir / "charters" / "r01.toml.rosters", station.home)
    rig.start(station)
    rig.fault(station, "stranded", False)
    await rig.epochs(4)
    rig.kill(*rig.stations()[:4])
    await rig.epochs(5)
    await end(rig)


# Founding


@scenario
async def founding_in_a_storm(rig):
    """No liars. From the moment that the last founder comes, founders and witnesses are killed, paused, cut
    off and emptied. Then the reach must sign with none to spare (10, 51)."""
    async def storm(founder):
        await asyncio.sleep(3)
        rig.join(founder)
        for _ in range(8):
            await asyncio.sleep(rig.random.uniform(0, 1.5))
            emptied, stopped = rig.random.sample(rig.stations(), 2), rig.random.choice(rig.witnesses())
            getattr(rig, rig.random.choice(STOPS))(stopped)
            rig.lose_disk("emptied", *emptied)
            await asyncio.sleep(rig.random.uniform(0, 1))
            await rig.heal()

    await rig.up(absent=("r01-s10", storm))
    await rig.epochs(30)  # A share that was never held may take 60 s.
    for some in (rig.stations()[:4], rig.stations()[-4:]):
        await upset(rig, some, 4, kinds=("kill",))
        await rig.epochs(4)
    await end(rig)


# Disks and outages


@scenario
async def full_disks(rig):
    """Disks fill up: some, then all in the middle of a swap, then the witnesses' as a page is due (42)."""
    await rig.up()
    nodes, stations, witnesses = list(rig.nodes.values()), rig.stations(), rig.witnesses()
    rig.give_small_disk(*nodes)
    await rig.epochs(4)
    for some, leaver in ((stations[:4] + witnesses[:1] + rig.relays()[:1], None), (nodes, stations[0]), (stations[1:], stations[1])):
        swap = leaver and rig.spawn(rig.swap(leaver, tries=3))
        await rig.epochs(1, into=rig.random.random())
        rig.fill_disk(*some)
        await rig.epochs(6)
        await rig.free_disk(*some)
        if swap:
            await swap
        await rig.epochs(6)
    await rig.until(72)
    rig.fill_disk(*witnesses, *rig.relays())
    await rig.until(80)
    await rig.free_disk(*witnesses, *rig.relays())
    await rig.epochs(4)
    await end(rig)


@scenario
async def disks_one_reading_old(rig):
    """A server of each kind comes back at once, on an empty disk or one that lacks only the newest reading, and is asked
    for `latest` as fast as it answers (15). Every third time it keeps its disk."""
    async def pester(node):
        until = now() + 400
        while now() < until:
            if not (await rig.clients.get(node, "/v1/reaches/r01/latest"))[0]:
                await asyncio.sleep(0.002)

    await rig.up(per_s=20)
    nodes = [*rig.relays(), rig.stations()[0], rig.witnesses()[0]]
    for turn in range(15):
        await rig.epochs(2)
        rig.back_up(*nodes)
        await rig.epochs(1, into=0.3)
        await asyncio.gather(*(rig.clients.get(it, "/v1/reaches/r01/latest") for it in nodes))
        rig.lose_disk(DISKS[turn % 3 - 1], *nodes) if turn % 3 else rig.kill(*nodes)
        rig.start(*nodes)
        await asyncio.gather(*map(pester, nodes * 2))
    await end(rig)


def blackout_of(epochs, name):
    """The power fails for so many epochs, which are skipped by ending a shift of every clock (37)."""
    async def play(rig):
        Past.seconds = 2 * epochs
        await rig.up()
        await rig.epochs(5)
        await rig.at_next_reading(lambda: rig.kill(rig.dam, *reversed(rig.nodes.values())))
        await asyncio.sleep(8)
        Past.seconds = 0
        rig.start(rig.dam)
        await rig.finish()
        await export_and_audit(rig)

    play.__name__ = name
    return scenario(play)


blackout_of(720, "short_outage")  # As many epochs as an hour has at the default period.
blackout_of(8640, "long_outage")


# Dams and residents


@scenario
async def dam_and_relay_faults(rig):
    """The dam is killed, paused and has its clock stepped (21). Relays sleep through the rise and the fall of floods (19)."""
    async def upset_dam():
        rig.give_own_clock(rig.dam)
        for by_s in (3600, -3600, 3, -3, 40, -40):
            await rig.epochs(5, into=rig.random.random())
            await rig.step_clock(rig.dam, by_s)
            await upset(rig, [rig.dam], rig.random.choice([0.1, 3]), kinds=("kill", "pause"))
            await rig.epochs(2, into=rig.random.random())
            await rig.step_clock(rig.dam, 0)
            await rig.epochs(5)
            await upset(rig, [rig.dam], 3, kinds=("kill", "pause"))

    async def upset_relay(relay):
        while not dam.done():
            await upset(rig, [relay], rig.random.randint(2, 14), kinds=("kill", "pause"))
            await rig.epochs(4, into=0.1)
            await check_standing_alert(rig, relay)

    await rig.up(river=lambda reach, epochs: (2800, 3300, 3800, 3300)[int(epochs // 7) % 4], dam=["relay1", "w1"])
    dam = rig.spawn(upset_dam())
    await asyncio.gather(dam, *map(upset_relay, rig.relays()))
    await end(rig)


# The operator


def without_votes(file):
    """Each line of a file of rosters, less the witnesses' votes and their round, since any quorum's will do.
    A line ends with that round, the record's hash of 32 bytes, the number of votes, and the votes."""
    rosters = []
    for line in map(base64.b64decode, file.split()):
        end = next(end for votes in (4, 5) if line[end := -1 - votes * VOTE_BYTES] == votes and all(
            seat < 5 for seat in line[end + 1::VOTE_BYTES]))
        rosters.append(line[:end - 33] + line[end - 32:end])
    return rosters


@scenario
async def operator_mishaps(rig):
    """Two `init`s at once (13), a station on another's data (18), a charter without a tolerance (25), an order of
    another reach (3), an old file of rosters (24), and a new key for the authority."""
    twin = rig.scratch / "twin"
    inits = await asyncio.gather(*(rig.basin("init", twin, "--reaches", 1, "--stations", 6) for _ in range(2)))
    rig.check(75, sum(status == 0 for status, _, _ in inits) == 1, "two inits at once did not leave just one basin", inits)
    await rig.up(reaches=2)
    (mine, other, *_), charter = rig.stations("r01"), rig.dir / "charters" / "r01.toml"

    async def check_refusal(promise, what):
        status, _, errors = await rig.basin(*mine.argv[1:], limit_s=3)
        rig.check(promise, status > 0, f"a station started {what}", errors)

    rig.kill(mine)
    rig.back_up(other)
    mine.data.rename(mine.home / "kept")
    shutil.copytree(rig.scratch / "backups" / other.name, mine.data)
    await check_refusal(45, "on another's data")
    shutil.rmtree(mine.data)
    (mine.home / "kept").rename(mine.data)
    text = charter.read_text()
    charter.write_text(re.sub(r"tolerance_mm = .*\n", "", text))
    await check_refusal(34, "on a charter without a tolerance")
    charter.write_text(text)
    rig.start(mine)

    leaver, dead, *_ = rig.stations("r02")
    rig.kill(dead)
    await rig.swap(leaver)
    await rig.epochs(3)
    order, foreign = rig.scratch / "order", charter.with_name("r02.toml")
    status, _, errors = await rig.basin("order", "retire", order, "--charter", foreign,
                                        "--authority", rig.dir / "authority.key", "--without", dead.name)
    rig.start(dead)
    rig.check(42, status == 0, "an order to keep a confirmed sharing was refused", errors)
    for witness in rig.witnesses() if status == 0 else []:
        await rig.clients.get(witness, "/v1/reaches/r01/orders", body=order.read_bytes(), is_bad=True)

    _, public, _ = await rig.basin("keygen", rig.scratch / "new.key")
    rig.tests(47)
    status, _, errors = await rig.basin("set", rig.dir, "--new-authority", public.strip())
    rig.check(47, status == 0, "the authority's key was not changed", errors)
    rig.check(46, (await rig.basin("set", rig.dir, "--delta-ms", 65, limit_s=20))[0] != 0, "the old key changed the roster")
    shutil.copy(rig.scratch / "new.key", rig.dir / "authority.key")
    rosters = charter.with_name("r01.toml.rosters")
    old = rosters.read_bytes()
    status, _, errors = await rig.basin("set", rig.dir, "--reach", "r01", "--delta-ms", 70)
    rig.check(47, status == 0, "set failed", errors)
    new = rosters.read_bytes()
    rosters.write_bytes(old)
    rig.pause(*rig.witnesses())
    command = rig.spawn(rig.basin("set", rig.dir, "--reach", "r01", "--delta-ms", 80, "--timeout-s", 30))
    await asyncio.sleep(3)
    rig.wake(*rig.witnesses())
    await command
    last, known = rosters.read_bytes(), without_votes(new)
    rig.record.add("rosters", before=new.decode(), after=last.decode())
    rig.check(46, last == old or without_votes(last)[:len(known)] == known, "a second roster of one number was signed")
    await rig.epochs(4)
    await rig.swap(mine, tries=2)
    await end(rig)


# The real size


@scenario
async def real_pleas(rig):
    """Fourteen stations and a witness plead for new sharings, across a swap (44, 48, 49)."""
    await rig.up(**REAL, liars=gang("plead", 14))
    rig.tests(44)
    await rig.epochs(12)
    await rig.swap(rig.stations()[0], tries=2)
    await rig.epochs(12)
    await sign_alone(rig)
    await end(rig)
