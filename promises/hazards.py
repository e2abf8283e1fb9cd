"""Scenarios with the faults behind particular bugs, whose numbers are those of the journal."""

import asyncio
import contextlib
import re
import shlex
import socket

from clients import BROKEN
from record import now
from rig import DAM_PORT
from scenes import REAL, STOPS, churn, end, gang, scenario, sign_alone, upset

FOUNDING_WAIT_S = 55  # Longer than any timer that once ended a founding.


# Links


@scenario
async def lossy_links(rig):
    """Every station's link has jitter and loses 3% of its packets. Two liars, faults and a swap."""
    await rig.up(liars=gang("equivocate", stations=2, witness=False), period_ms=4000, delta_ms=120,
                 link={"delay_ms": (10, 40), "loss": 0.03})
    await churn(rig, 12, stations=2, rest=4)
    await rig.epochs(3)
    await rig.swap(rig.stations()[0], tries=2)
    await churn(rig, 10, stations=2, rest=4)
    await end(rig)


@scenario
async def slow_links(rig):
    """Among liars and a lying witness, any stations and witnesses get links far slower than Δ, which
    reorder and lose packets (6, 53)."""
    await rig.up(liars=gang("late-reveal"), link={})
    for _ in range(9):
        some = rig.random.sample(rig.stations(), rig.random.randint(1, 4))
        some += rig.random.sample(rig.witnesses(), rig.random.randint(0, 2))
        await rig.epochs(1, into=rig.random.random())
        longest_ms = rig.random.choice([60, 200, 600, 1500])
        rig.slow(*some, delay_ms=(longest_ms / 4, longest_ms), loss=rig.random.choice([0, 0.1, 0.3]))
        await rig.epochs(rig.random.randint(1, 3))
        rig.mend(*some)
        await rig.epochs(4)
    await sign_alone(rig)
    await end(rig)


@scenario
async def real_stalls(rig):
    """Fourteen gauges miss each surge of 400 mm. Just then two to four honest radios stall, for up to
    1.5 s. All 16 honest reports come in good time, so nobody is out (7)."""
    def surge(epochs):
        return 400 * (int(epochs) % 3 == 0)

    await rig.up(**REAL, liars=gang("trace", 14, witness=False), link={},
                 river=lambda reach, epochs: 3000 + surge(epochs), lie=lambda reach, epochs, level: level - surge(epochs))
    first = (rig.epoch() - rig.trace_start_ms // rig.period_ms) // 3 * 3 + 6
    for place, stall_ms in enumerate([200, 200, 400, 700, 700, 1000, 1500, 1500]):
        await rig.until(first + 3 * place - 1)
        rig.stall(*rig.random.sample(rig.stations(), rig.random.randint(2, 4)), for_ms=stall_ms)
    await rig.epochs(2)
    await end(rig)


@scenario
async def real_stuck_gauges(rig):
    """Eight gauges are stuck while the river rises, and eight honest stations are dead (8)."""
    await rig.up(**REAL, liars=gang("trace", 8, witness=False),
                 river=lambda reach, epochs: 3000 + 25 * max(0, epochs - 8), lie=lambda reach, epochs, level: 3000)
    rig.kill(*rig.stations()[:8])
    await rig.until(26)
    await end(rig)


# Founding


@scenario
async def late_founder(rig):
    """Four liars help to found and fall silent, and one honest founder is cut off for a minute (10)."""
    async def wait_and_join(founder):
        await asyncio.sleep(FOUNDING_WAIT_S)
        rig.join(founder)

    await rig.up(liars=gang("silent", witness=False), absent=("r01-s10", wait_and_join))
    await rig.epochs(10)
    await sign_alone(rig)
    await end(rig)


@scenario
async def absent_founder(rig):
    """A founder is cut off. The founding waits, `status` says for whom, and its command ends the wait (10)."""
    async def name_it(founder):
        await asyncio.sleep(FOUNDING_WAIT_S)
        rig.check(33, not rig.clients.reaches, "a founder's silence counted as consent")
        _, said, _ = await rig.basin("status", rig.dir)
        command = re.search(rf"basin (found [^`\n]*{founder.name})", said)
        rig.check(33, command, "status does not name the absent founder, with the command", said)
        if command:
            words = [rig.dir if it in ("DIR", "./basin") else it for it in shlex.split(command[1])]
            status, _, errors = await rig.basin(*words, limit_s=90)
            rig.check(33, status == 0, "the command that status gave failed", f"{command[1]}: {errors}")

    await rig.up(absent=("r01-s10", name_it))
    founder = rig.nodes["r01-s10"]
    rig.join(founder)
    rig.fault(founder, "shareless", True)
    until = now() + 60_000
    while not (keys := await rig.keys(founder)).get("holds_share") and now() < until:
        await asyncio.sleep(1)
    rig.check(81, keys.get("holds_share"), "a late founder had no share after 60 s", keys)
    rig.fault(founder, "shareless", False)
    await rig.epochs(3)
    rig.tests(81)
    rig.kill(*rig.stations()[:4])
    await rig.epochs(5)
    await end(rig)


# Erasing


@scenario
async def retire_after_a_lost_share(rig):
    """Four dealers cheat. An honest station is emptied as a swap begins, and another is cut off. Whatever
    `retire` then erases, with only the liars named, the honest must sign alone afterwards (2)."""
    await rig.up(liars=gang("bad-dealer"))
    leaver, emptied, parted, *_ = rig.stations()
    swap = rig.spawn(rig.swap(leaver, tries=3))
    await rig.epochs(1, into=rig.random.choice([0.02, 0.1, 0.5]))
    rig.lose_disk("emptied", emptied)
    rig.start(emptied)
    await swap
    rig.cut(parted)
    liars = ",".join(it.name for it in rig.liars() if it.role == "station")
    await rig.basin("retire", rig.dir, "--reach", "r01", "--timeout-s", 70, "--without", liars)
    rig.join(parted)
    await rig.epochs(15)
    rig.switch_off(leaver)
    await sign_alone(rig)
    await end(rig)


# Disks


@scenario
async def damaged_disks(rig):
    """Epochs are missed, and a page covers them. Then bits flip in every file of a node of each kind,
    and files are cut short. One digit of a relay's saved `first_epoch` changes (12, 17, 41)."""
    await rig.up()
    await upset(rig, rig.stations()[:6], 4, kinds=("kill",))
    await rig.until(78)
    for how, place in (("flipped", 0), ("cut short", 1)):
        some = [rig.stations()[place], rig.stations()[place + 2], rig.witnesses()[place], rig.relays()[place]]
        rig.damage_disk(how, *some)
        for path in some[-1].home.rglob("*proof.json"):
            path.write_text(re.sub(r'(first_epoch"\s*:\s*)\d', r"\g<1>9", path.read_text()))
        rig.start(*some)
        await rig.epochs(6)
    await end(rig)


@scenario
async def emptied_after_all_witnesses_left(rig):
    """Nobody copies the rosters to a station and a relay. Every witness is swapped. Then the two are
    emptied, and the station is needed (38)."""
    await rig.up()
    station, relay = rig.stations()[-1], rig.relays()[0]
    rig.keep_rosters_from(station, relay)
    await rig.epochs(3)
    for leaver in rig.witnesses():
        if await rig.swap(leaver):
            await rig.epochs(3)
            rig.switch_off(leaver)
    rig.lose_disk("emptied", station, relay)
    await rig.heal()
    await rig.epochs(4)
    rig.kill(*rig.stations()[:4])
    await rig.epochs(5)
    await end(rig)


@scenario
async def new_relay_cut_off(rig):
    """The relays lose their pinned keys too, and start while they reach nobody (14)."""
    await rig.up()
    await rig.epochs(6)
    rig.lose_disk("emptied", *rig.relays())
    for path in [path for relay in rig.relays() for path in relay.home.glob("pins/*")]:
        path.unlink()
    rig.cut(*rig.relays())
    rig.start(*rig.relays())
    await rig.epochs(6)
    await end(rig)


# Clocks


@scenario
async def witness_clocks_ahead(rig):
    """Four witnesses' clocks, and then all five, are ahead together for a few seconds (5, 36)."""
    await rig.up()
    rig.give_own_clock(*rig.witnesses())
    for count, by_s, rest in ((4, 30, 20), (5, 86_400, 10)):
        await rig.epochs(5)
        for step_s, epochs in ((by_s, 4), (0, rest)):
            for witness in rig.witnesses()[:count]:
                await rig.step_clock(witness, step_s)
            await rig.epochs(epochs)
        rig.tests(73)
    for node in (rig.relays()[0], rig.stations()[0]):
        await rig.clients.stream(node, "/v1/reaches/r01/stream", rig.epoch() + 1000, 5 * rig.period_s)
    await end(rig)


@scenario
async def authority_mishaps(rig):
    """The authority's clock is a day ahead for one command (35). Swaps are killed, and run again (45).
    A dead witness is swapped just after epochs were left open (34)."""
    await rig.up()
    status, _, errors = await rig.basin("set", rig.dir, "--delta-ms", 70, "--timeout-s", 15, limit_s=20, clock="+1d")
    rig.check(73, status == 0 or "clock" in errors, "a command with a wrong clock neither worked nor said why", errors)
    for kill_after_s in (0.02, 0.2, 1.5):
        leaver = rig.stations()[0]
        if not await rig.swap(leaver, timeout_s=40, kill_after_s=kill_after_s):
            return await end(rig)
        await rig.epochs(4)
    status, _, _ = await rig.basin("swap", rig.dir, "--out", rig.stations()[0].name, "--in", leaver.name, limit_s=20)
    rig.check(82, status != 0, "a station that had left was taken back")
    away, *_, dead = rig.witnesses()
    rig.switch_off(dead)
    await upset(rig, [away], 2, kinds=STOPS)
    await rig.swap(dead, tries=2)
    await rig.until(76)
    await end(rig)


# Strangers


@scenario
async def strangers(rig):
    """For 20 s one host takes all the places and bytes that it can at a witness, a station and the dam,
    and sends the witnesses garbage (39, 43)."""
    async def squat(port, request):
        with contextlib.suppress(*BROKEN):
            reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=("127.0.2.1", 0))
            with contextlib.closing(writer):
                while True:
                    writer.write(request)
                    if not await reader.read(65536):
                        return
                    await asyncio.sleep(0.5)

    async def litter():
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.bind(("127.0.2.1", 0))
            while True:
                for witness in rig.witnesses() * 5:
                    sender.sendto(b"\xc3\0\0\0\1\x08" + rig.random.randbytes(1194), ("127.0.0.1", witness.port))
                await asyncio.sleep(0.02)

    await rig.up()
    rig.tests(76)
    victims, ask = [rig.witnesses()[0], rig.stations()[0]], "GET {} HTTP/1.1\r\nhost: basin\r\n\r\n".format
    requests = [b""] * 100 + [ask("/metrics").encode()] * 60 + [ask("/v1/reaches/r01/stream").encode()] * 120
    pests, losses = [rig.spawn(litter())], rig.clients.dam_losses
    for place, request in enumerate(requests):
        pests += [rig.spawn(squat(node.port, request)) for node in victims]
        pests += [rig.spawn(squat(DAM_PORT, b""))] if place < 64 else []
        await asyncio.sleep(0.005)
    for _ in range(10):
        await asyncio.sleep(2)
        for node in victims:
            rig.clients.forget_connections(node)
            sent = now()
            status, _, _ = await rig.clients.get(node, "/v1/reaches/r01/latest")
            rig.check(36, status == 200 and now() - sent < 2000, "a stranger kept a client waiting",
                      f"{node.name}: {status} after {now() - sent:.0f} ms")
    rig.check(61, rig.clients.dam_losses == losses, "the controller lost its connection")
    for pest in pests:
        pest.cancel()
    for path in ("/", "/reaches/r01", "/overview.json", "/alerts.atom", "/v1/reaches/r01/latest"):
        status, _, headers = await rig.clients.get(rig.relays()[0], path)
        is_shared = not {"set-cookie"} & set(headers) and not re.search("private|no-store", headers.get("cache-control", "private"))
        rig.check(69, status == 200 and is_shared, "a cache may not share a resident's answer", f"{path}: {headers}")
    await end(rig)
