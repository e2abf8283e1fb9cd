"""The scenarios. Small reaches have 10 stations (4 may lie, 6 sign), a period of 2 s and Δ = 60 ms.
Those named `real_*` have 30 stations, and the default period and Δ."""

import asyncio
import re

from scenes import (REAL, STOPS, check_alerts, check_erasure, check_shares, churn, end, gang, listed_alerts, scenario,
                    sign_alone, upset)

# No faults


@scenario
async def calm(rig):
    """Two reaches behind a firewall that lets nobody call a station; a swap, and the authority's other orders."""
    await rig.up(reaches=2)
    ports = ", ".join(str(it.port) for it in rig.stations())
    rig.standing_rules = [f"udp sport {{ {ports} }} udp dport {{ {ports} }} drop",
                          f"ip saddr 127.0.0.1 tcp dport {{ {ports} }} reject with tcp reset"]
    rig.firewall()
    rig.tests(35)
    await rig.epochs(12)
    leaver = rig.stations()[0]
    newcomer = await rig.swap(leaver)
    rig.check(38, (await rig.keys(newcomer)).get("holds_share"), "swap returned before the newcomer had a share")
    await check_erasure(rig, leaver)
    rig.standing_rules = []
    rig.firewall()
    rig.tests(47)
    status, _, errors = await rig.basin("set", rig.dir, "--delta-ms", 70)
    rig.check(47, status == 0, "set failed", errors)
    rig.check(47, (await rig.basin("set", rig.dir, "--delta-ms", 1000))[0] != 0, "set took a Δ that is too long")
    rig.tests()
    await rig.basin("keygen", rig.scratch / "other.key")
    rig.check(75, (await rig.basin("keygen", rig.scratch / "other.key"))[0] != 0, "keygen overwrote a key")
    status, _, _ = await rig.basin("set", rig.dir, "--delta-ms", 80, "--authority", rig.scratch / "other.key")
    rig.check(46, status != 0, "a stranger changed the roster")
    await rig.clients.get(rig.witnesses()[0], "/v1/reaches/r01/orders", body=b"not an order", is_bad=True)
    for path in [*rig.dir.rglob("*.key"), rig.scratch / "other.key"]:
        rig.check(75, path.stat().st_mode & 0o077 == 0, "others can read a secret", path.name)
    await rig.until(68)
    await end(rig)
    for relay in rig.relays():
        await check_alerts(rig, relay)
    await rig.epochs(1)
    one, other = [await listed_alerts(rig, it) for it in rig.relays()]
    rig.check(97, one == other, "relays with the same readings give different messages", f"{one} {other}")


# Crashes, pauses, partitions and disks


@scenario
async def crashes(rig):
    """Random faults of every kind, within the documents' bounds; then a rolling restart."""
    await rig.up()
    await churn(rig, 80, stations=4, rest=6)
    await rig.epochs(3)
    rig.tests(77)
    for node in rig.stations()[:3] + rig.witnesses():
        rig.kill(node)
        rig.start(node)
        await rig.epochs(3)
    await end(rig)


@scenario
async def storm(rig):
    """Random faults on any number of stations and witnesses."""
    await rig.up()
    await churn(rig, 100, stations=9, witnesses=3, rest=3)
    await end(rig)


@scenario
async def disks(rig):
    """Old and empty disks, several at once, across a swap; and such nodes cut off as they return."""
    await rig.up()
    await rig.epochs(3)
    rig.back_up(*rig.nodes.values())
    leaver = rig.stations()[0]
    await rig.swap(leaver)
    await check_erasure(rig, leaver)
    stations, witnesses, relays = rig.stations(), rig.witnesses(), rig.relays()
    for how, some in (("emptied", stations[:4]), ("emptied", stations)):
        rig.lose_disk(how, *some)
        rig.start(*some)
        await check_shares(rig, some)
        await rig.epochs(3)
    for how, witness in zip(("rolled back", "emptied"), witnesses):
        some = [*stations[2:6], witness, *relays]
        rig.lose_disk(how, *some)
        rig.start(*some)
        await rig.epochs(8)
    for how, witness in zip(("rolled back", "emptied"), witnesses[2:]):
        some = [*stations[:2], witness, *relays]
        rig.lose_disk(how, *some)
        rig.cut(*some)
        rig.start(*some)
        await rig.epochs(4)
        await rig.heal()
        await rig.epochs(8)
    await end(rig)


@scenario
async def blackouts(rig):
    """Everything is killed as a client gets a reading, and comes back in different orders."""
    await rig.up()
    nodes, (stations, witnesses, relays) = list(rig.nodes.values()), (rig.stations(), rig.witnesses(), rig.relays())
    for first in (nodes, stations, relays, witnesses, nodes, stations + witnesses[2:], nodes):
        epoch = await rig.at_next_reading(lambda: rig.kill(*reversed(nodes)))
        await asyncio.sleep(rig.random.choice([0, 1, 5]))
        rig.start(*first)
        for _ in range(5):
            await rig.epochs(1)
            await asyncio.gather(*(rig.clients.get(it, f"/v1/reaches/r01/epochs/{epoch}") for it in first if epoch))
        await rig.heal()
        await rig.epochs(5)
    await end(rig)
    await check_alerts(rig, relays[0])


@scenario
async def two_witness_disks(rig):
    """No liars. One witness is down; then the power fails, and two others lose their disks. Three
    witnesses are started before the stations, as the manual says."""
    await rig.up(witnesses=4)
    w1, w2, w3, w4 = rig.witnesses()
    await rig.epochs(5)
    rig.kill(w4)
    await rig.epochs(8)
    rig.kill(*rig.nodes.values())
    rig.lose_disk("emptied", w1, w2)
    rig.start(w1, w2, w4)
    await rig.epochs(8)
    await rig.heal()
    await rig.until(76)
    await end(rig)


@scenario
async def all_witness_disks(rig):
    """No liars. The witnesses' disks are all rolled back, and they are started before the stations."""
    await rig.up()
    await rig.epochs(5)
    rig.back_up(*rig.witnesses())
    await rig.epochs(8)
    rig.kill(*rig.nodes.values())
    rig.lose_disk("rolled back", *rig.witnesses())
    rig.start(*rig.witnesses())
    await rig.epochs(8)
    await rig.heal()
    await rig.until(76)
    await end(rig)


@scenario
async def witness_disks_while_running(rig):
    """No liars, and the stations stay up. Witnesses lose their disks two, three, four and five at a time."""
    await rig.up()
    witnesses = rig.witnesses()
    rig.back_up(*witnesses)
    await rig.swap(rig.stations()[0])
    for count, how in ((2, "emptied"), (3, "rolled back"), (4, "emptied"), (5, "rolled back"), (5, "emptied")):
        await rig.epochs(8)
        await rig.at_next_reading(lambda: rig.lose_disk(how, *witnesses[:count]))
        rig.start(*witnesses)
    await rig.epochs(8)
    await rig.swap(rig.stations()[0])
    await rig.until(76)
    await end(rig)


@scenario
async def half_the_disks(rig):
    """No liars. Half of the stations lose their disks together with two witnesses, then with three, and then with all."""
    await rig.up()
    await rig.epochs(5)
    for count in (2, 3, 5):
        rig.lose_disk("emptied", *rig.stations()[:5], *rig.witnesses()[:count])
        await rig.heal()
        await rig.epochs(15)
    await end(rig)


@scenario
async def clocks(rig):
    """One clock at a time steps forward and back. The dam has one source."""
    await rig.up(dam=["relay1"])
    nodes = [rig.relays()[0], rig.stations()[0], rig.witnesses()[0]]
    rig.give_own_clock(*nodes)
    await rig.epochs(5)
    for node in nodes:
        for by_s, rest in ((40, 21), (-40, 5)):
            await rig.step_clock(node, by_s)
            await rig.epochs(3)
            await rig.step_clock(node, 0)
            await rig.epochs(rest)
    await end(rig)


@scenario
async def clocks_an_hour_ahead(rig):
    """A relay's, a station's and a witness's clock in turn is an hour ahead for a few seconds."""
    await rig.up(dam=["relay1"])
    nodes = [rig.relays()[0], rig.stations()[0], rig.witnesses()[0]]
    rig.give_own_clock(*nodes)
    for node in nodes:
        await rig.epochs(8)
        await rig.step_clock(node, 3600)
        await rig.epochs(2)
        await rig.step_clock(node, 0)
    await rig.epochs(6)
    rig.tests(73)
    rig.kill(*rig.stations()[1:5], rig.witnesses()[1])
    await rig.epochs(10)
    await rig.heal()
    await rig.swap(rig.stations()[1])
    await rig.until(76)
    await end(rig)


# Swaps


@scenario
async def swaps(rig):
    """Stations and witnesses are swapped while random faults go on. Some leavers stay running."""
    await rig.up()
    faults = rig.spawn(churn(rig, 1000, stations=3, witnesses=1, rest=6))
    for role in ("station", "witness", "station", "station", "witness", "station", "station"):
        leaver = rig.stations()[0] if role == "station" else rig.witnesses()[0]
        if await rig.swap(leaver, tries=3) and role == "witness":
            rig.switch_off(leaver)
        await rig.epochs(6)
    await rig.until(70)
    faults.cancel()
    await end(rig)


@scenario
async def swaps_in_a_storm(rig):
    """The same past every bound, with two liars, while one station's clock keeps stepping."""
    async def wander(node):
        while True:
            await rig.step_clock(node, rig.random.choice([-600, -30, -3, -1, 1, 3, 30, 600, 0, 0, 0]))
            await asyncio.sleep(rig.random.uniform(1, 12))

    await rig.up(liars=gang("mixed", stations=2, witness=False))
    rig.give_own_clock(rig.stations()[-1])
    await rig.epochs(2)
    faults = [rig.spawn(churn(rig, 1000, stations=6, witnesses=2, rest=5)), rig.spawn(wander(rig.stations()[-1]))]
    for role in ("station", "station", "witness", "station", "witness", "station"):
        leaver = rig.stations()[0] if role == "station" else rig.witnesses()[0]
        if await rig.swap(leaver, tries=3) and role == "witness":
            rig.switch_off(leaver)
        await rig.epochs(2)
    await rig.until(70)
    for task in faults:
        task.cancel()
    await sign_alone(rig)
    await end(rig)


@scenario
async def replace_everybody(rig):
    """Every witness is swapped and switched off, and every station but one. That one and a relay sleep
    through it all. At the end a node of each kind loses its disk."""
    await rig.up(stations=6)
    *stations, sleeper = rig.stations()
    rig.pause(sleeper, rig.relays()[1])
    for leaver in rig.witnesses() + stations:
        if await rig.swap(leaver):
            await rig.epochs(3)
            rig.switch_off(leaver)
    rig.lose_disk("emptied", rig.relays()[0], rig.stations()[-1], rig.witnesses()[0])
    await rig.heal()
    await rig.until(76)
    await end(rig)


@scenario
async def retire(rig):
    """A dead station holds up the erasure, until it is ordered. Then the reach must sign with none to spare."""
    await rig.up()
    leaver, dead, *others = rig.stations()
    rig.kill(dead)
    await rig.swap(leaver)
    await rig.epochs(3)
    keys = await rig.keys(rig.witnesses()[0])
    rig.check(41, len(keys["sharings"]) > 1, "old shares were erased before all had confirmed", keys)
    status, output, errors = await rig.basin("retire", rig.dir, "--reach", "r01", "--timeout-s", 70)
    rig.check(42, status != 0, "retire did not refuse", errors)
    rig.check(42, dead.name in output + errors, "retire did not print who is missing", errors)
    status, _, errors = await rig.basin("retire", rig.dir, "--reach", "r01", "--without", others[0].name,
                                        "--timeout-s", 10)
    rig.check(42, status != 0, "retire went ahead though somebody else was named", errors)
    status, _, errors = await rig.basin("retire", rig.dir, "--reach", "r01", "--without", dead.name)
    rig.check(42, status == 0, "retire failed", errors)
    await check_erasure(rig, leaver)
    await rig.until(76)
    rig.start(dead)
    await rig.epochs(2)
    rig.tests(42)
    rig.kill(*others[:4])
    await rig.epochs(6)
    await end(rig)


async def leave_epochs_open(rig, rounds):
    """Again and again, stops most of the reach in the middle of an epoch, and swaps a station away as it returns."""
    for _ in range(rounds):
        stations = rig.stations()
        await rig.epochs(1, into=rig.random.choice([0.003, 0.006, 0.01, 0.02, 0.04, 0.07]))
        struck = stations[:rig.most_faulty + 1] + rig.witnesses()[:2]
        rig.cut(*struck) if rig.random.random() < 0.5 else rig.kill(*struck)
        swap = rig.spawn(rig.swap(stations[0], tries=2))
        await rig.epochs(2)
        back = [it for it in struck if it is not stations[0] or rig.liars()]
        rig.join(*back)
        rig.start(*back)
        if await swap:
            rig.switch_off(stations[0])
        await rig.heal()


@scenario
async def open_epochs(rig):
    """Among hoarders, epochs are left open while every honest station is swapped away."""
    await rig.up(liars=gang("hoard", stations=2))
    await leave_epochs_open(rig, 9)
    await rig.until(76)
    await end(rig)


# Liars


def among_liars(strategy):
    """As many stations as may, the leading witness and a relay lie. A lost disk, a swap, a blackout, random faults."""
    async def play(rig):
        await rig.up(liars=gang(strategy) | {"relay2": "false-history"}, dam=["relay2", "w1", "relay1"])
        rig.tests(*{"flood": [76], "plead": [44], "bad-dealer": [44]}.get(strategy, []))
        await rig.epochs(20)
        victim = rig.stations()[-1]
        rig.lose_disk("emptied", victim)
        rig.start(victim)
        await rig.epochs(6)
        await rig.swap(rig.stations()[0], tries=2)
        await rig.epochs(5)
        await rig.at_next_reading(lambda: rig.kill(*rig.nodes.values()))
        await rig.heal()
        await rig.epochs(6)
        await churn(rig, 35, stations=2, witnesses=1, rest=6)
        await sign_alone(rig)
        await end(rig)

    play.__name__ = f"liars_{strategy}"
    return scenario(play)


for strategy in ("plead", "hoard", "mixed", "false-history", "equivocate", "flood", "bad-dealer", "worst", "patient"):
    among_liars(strategy)


@scenario
async def hoard_and_one_disk(rig):
    """One witness lies and one is cut off. As a client gets a reading, all else is killed, and one
    honest witness loses its disk."""
    await rig.up(witnesses=4, liars=gang("hoard"))
    w2, w3, w4 = rig.witnesses()
    for _ in range(3):
        await rig.epochs(5)
        rig.cut(w4)
        await rig.epochs(3)
        await rig.at_next_reading(lambda: rig.kill(w2, w3, *rig.stations(), *rig.relays()))
        rig.lose_disk("emptied", w2)
        rig.start(w2)
        rig.join(w4)
        await rig.epochs(8)
        await rig.heal()
    await rig.until(76)
    await end(rig)


# What `init` writes


@scenario
async def provisioning(rig):
    """A basin without witnesses is refused. No host is given another's secrets. Three witnesses outlast a
    crash of each."""
    hosts, dealt = [f"127.0.3.{number}" for number in range(1, 6)], rig.scratch / "dealt"
    (rig.scratch / "hosts").write_text("\n".join(hosts))
    status, _, errors = await rig.basin("init", dealt, "--reaches", 2, "--stations", 6, "--hosts", rig.scratch / "hosts")
    rig.check(78, status == 0, "init --hosts failed", errors)
    owners = {(dealt / "authority.key").read_bytes(): "the authority"}
    for key in dealt.glob("nodes/*/identity.key"):
        owners[key.read_bytes()] = re.search(r'http = "(.*):', key.with_name("config.toml").read_text())[1]
    for host in hosts:
        copy = dealt / "for-hosts" / host if (dealt / "for-hosts").exists() else dealt
        files = b"".join(it.read_bytes() for it in copy.rglob("*") if it.is_file())
        held = sorted(owner for secret, owner in owners.items() if secret in files)
        rig.check(78, held == [host] * list(owners.values()).count(host) and held,
                  "a host is not given just its own secrets", f"{host} has those of {held}")
    refused = rig.scratch / "refused"
    status, _, errors = await rig.basin("init", refused, "--reaches", 1, "--witnesses", 0)
    rig.check(37, status != 0 and "witness" in errors, "init did not refuse a basin without witnesses, with the reason", errors)
    rig.check(37, not refused.exists(), "a refused init left files")
    await rig.up(witnesses=3)
    rig.tests(88)
    for witness in rig.witnesses():
        await upset(rig, [witness], 5, kinds=("kill",))
        await rig.epochs(4)
    await end(rig)


# The real size


@scenario
async def real_faults(rig):
    """No liars. Every kind of fault on 14 and 15 stations, a blackout, and both kinds of swap."""
    await rig.up(**REAL)
    rig.back_up(*rig.nodes.values())
    stations, witnesses = rig.stations(), rig.witnesses()
    for nodes in (stations[:14] + witnesses[:1], stations[10:25], stations[16:] + witnesses[1:2]):
        await upset(rig, nodes, 3)
        await rig.epochs(4)
    swap = rig.spawn(rig.swap(stations[0], tries=2))
    await upset(rig, stations[5:15] + witnesses[2:3], 2, kinds=STOPS)
    await swap
    await rig.epochs(3)
    await rig.at_next_reading(lambda: rig.kill(*reversed(rig.nodes.values())))
    await rig.heal()
    await rig.epochs(4)
    swap = rig.spawn(rig.swap(witnesses[0], tries=2))
    await upset(rig, stations[1:14], 2)
    if await swap:
        rig.switch_off(witnesses[0])
    await churn(rig, 24, stations=14)
    await rig.until(72)
    await end(rig)


@scenario
async def real_liars(rig):
    """Fourteen `mixed` stations, a lying witness and a lying relay."""
    await rig.up(**REAL, liars=gang("mixed", 14) | {"relay2": "false-history"}, dam=["relay2", "w1", "relay1"])
    await rig.epochs(22)
    await rig.swap(rig.stations()[0], tries=2)
    await rig.epochs(3)
    await rig.at_next_reading(lambda: rig.kill(*rig.nodes.values()))
    await rig.heal()
    await rig.epochs(6)
    await churn(rig, 25, stations=3, rest=6)
    await rig.until(70)
    await sign_alone(rig)
    await end(rig)


@scenario
async def real_past_the_bound(rig):
    """Fourteen gauges are false, and their stations follow the protocol. One to six honest stations
    are killed, for six epochs each time. Meanwhile the river is 400 mm higher for four epochs. The
    false gauges of r01 do not show that, and those of r02 are always 450 mm high."""
    def rise(epochs):
        return 400 if 10 <= epochs < 70 and 2 <= epochs % 10 < 6 else 0

    liars = gang("trace", 14, witness=False) | gang("trace", 14, witness=False, reach="r02")
    await rig.up(**REAL, reaches=2, liars=liars, river=lambda reach, epochs: 3000 + rise(epochs),
                 lie=lambda reach, epochs, level: level - rise(epochs) if reach == "r01" else level + 450)
    for out in range(1, 7):
        await rig.until(10 * out - 1, into=0.3)
        rig.kill(*rig.stations("r01")[:out], *rig.stations("r02")[:out])
        await rig.until(10 * out + 6, into=0.3)
        await rig.heal()
    await rig.until(72)
    await end(rig)
