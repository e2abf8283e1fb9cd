"""Scenarios that strike where Basin saves bytes, syncs or work."""

import asyncio
import re
from pathlib import Path

from record import Past, now
from rig import Node, Rig
from scenes import (
    DISKS,
    STOPS,
    end,
    export_and_audit,
    gang,
    scenario,
    sign_alone,
    upset,
)

NAT_IDLE_S = 7  # The documents ask for 6.
NEW_SHARE_MS = 60_000
RADIO = {"delay_ms": (8, 20), "loss": 0.01}


async def newest_sharing(rig: Rig) -> int:
    return int((await rig.keys(rig.witnesses()[0]))["sharings"][-1]["id"]["slot"])


async def check_new_share(rig: Rig, node: Node, started: float, loss: int) -> bool:
    while not (holds := (await rig.keys(node)).get("holds_share")):
        if now() > started + NEW_SHARE_MS:
            break
        await asyncio.sleep(0.2)
    evidence = f"{node.name}, after loss {loss}"
    rig.check(43, holds, "a share that was never held did not come in 60 s", evidence)
    return bool(holds)


@scenario
async def witnesses_restart_behind_nat(rig: Rig) -> None:
    """A station hears only those to whom it has lately spoken. One witness is silent, and so are
    all the stations that may be, so each restarted witness and each honest station is needed."""
    await rig.up(liars=gang("silent"), link=RADIO)
    ports = ", ".join(str(it.port) for it in rig.stations())
    rig.standing_rules = [f"udp dport {{ {ports} }} ct state new drop"]
    rig.firewall()
    for path in Path("/proc/sys/net/netfilter").glob("nf_conntrack_udp_timeout*"):
        path.write_text(str(NAT_IDLE_S))
    rig.tests(32, 35, 104)
    for epochs in (0, 0.3, 1, 5) * 3:
        some = rig.random.sample(rig.witnesses(), rig.random.choice([1, 1, 4]))
        await upset(rig, some, epochs, kinds=("kill", *STOPS))
        await rig.epochs(5)
    await end(rig)


@scenario
async def signers_restart_in_mid_attempt(rig: Rig) -> None:
    """Liars spoil attempt after attempt. Honest signers come back at once, on any disk, and so are
    called on for nonces that they offered before."""
    await rig.up(liars=gang("stall-signing", stations=2), link=RADIO)
    for _ in range(24):
        rig.back_up(*rig.stations())
        await rig.epochs(1, into=rig.random.uniform(0.03, 0.2))
        some, how = rig.random.sample(rig.stations(), 2), rig.random.choice(("kept", *DISKS))
        rig.lose_disk(how, *some) if how in DISKS else rig.kill(*some)
        rig.start(*some)
        await rig.epochs(3)
    await sign_alone(rig)
    await end(rig)


@scenario
async def disks_lost_among_pleas(rig: Rig) -> None:
    """While liars force sharing after sharing, one station loses its disk again and again, often
    beside another."""
    await rig.up(liars=gang("plead"))
    rig.tests(44)
    victim, *others = rig.stations()
    for turn in range(1, 25):
        held = await newest_sharing(rig)
        await rig.epochs(1, into=rig.random.random())
        some = [victim, *rig.random.sample(others, rig.random.randint(0, 1))]
        rig.lose_disk("emptied", *some)
        rig.start(*some)
        started = now()
        await rig.epochs(3, into=0)
        for node in some:
            keys = await rig.keys(node)
            is_back = keys.get("holds_share")
            # A sharing that was made meanwhile is one that the station has never held.
            is_back = is_back or keys.get("old_shares") and await newest_sharing(rig) > held
            rig.check(43, is_back, "a lost share was not back in two epochs", keys)
        for node in some:
            await check_new_share(rig, node, started, turn)
    await sign_alone(rig)
    await end(rig)


@scenario
async def sharings_missed_among_pleas(rig: Rig) -> None:
    """One station is without its disk during swap after swap, and liars plead before it can."""
    await rig.up(liars=gang("plead", stations=3, witness=False), per_s=30)
    victim = rig.stations()[-1]
    for turn in range(1, 10):
        rig.lose_disk("emptied", victim)
        leaver = next(it for it in rig.stations() if it is not victim)
        if await rig.swap(leaver):
            rig.switch_off(leaver)
        sharing, until = await newest_sharing(rig), now() + NEW_SHARE_MS / 2
        while now() < until and await newest_sharing(rig) == sharing:
            await asyncio.sleep(0.5)
        rig.start(victim)
        started = now()
        await rig.epochs(3)
        if not await check_new_share(rig, victim, started, turn):
            break
    await sign_alone(rig)
    await end(rig)


@scenario
async def long_copy_beside_a_forger(rig: Rig) -> None:
    """A relay, a witness and a station copy twenty pages beside a witness that forges history, and
    are killed while they do. Only the oldest and the newest pages have readings."""
    Past.seconds = 2 * 1440
    await rig.up(liars=gang("false-history", stations=2), per_s=30)
    await rig.epochs(6)
    rig.kill(rig.dam, *rig.nodes.values())
    await asyncio.sleep(8)
    Past.seconds = 0
    rig.start(rig.dam, *rig.nodes.values())
    await rig.epochs(20)
    rig.tests(110)
    for witness in rig.witnesses():
        some = [witness, rig.random.choice(rig.relays()), rig.random.choice(rig.stations())]
        rig.lose_disk("emptied", *some)
        for _ in range(4):
            rig.start(*some)
            await asyncio.sleep(rig.random.uniform(0.1, 1.5))
            rig.kill(*some)
        rig.start(*some)
        await rig.epochs(18)
    await rig.finish()
    await export_and_audit(rig)


@scenario
async def crowd_on_a_relay(rig: Rig) -> None:
    """A crowd keeps a relay's shared answers in use through floods, cuts, a new setting and swaps.
    No answer may be older than one that the relay gave before the question."""

    async def ask(relay: Node) -> None:
        while True:
            await asyncio.sleep(rig.random.uniform(0, 0.2))
            await rig.clients.get(relay, "/v1/reaches/r01/roster")
            status, latest, _ = await rig.clients.get(relay, "/v1/reaches/r01/latest")
            if status != 200:
                continue
            epoch = latest["epoch"]
            for path in ("/overview.json", f"/v1/reaches/r01/epochs/{epoch}"):
                status, body, _ = await rig.clients.get(relay, path)
                shown = max(map(int, re.findall(r"'epoch': (\d+)", str(body))), default=0)
                evidence = f"{path} gave {status} and epoch {shown}, after {epoch}"
                rig.check(106, status == 200 and shown >= epoch, "an answer was stale", evidence)

    await rig.up()
    crowd = [rig.spawn(ask(rig.relays()[0])) for _ in range(4)]
    sharing = await newest_sharing(rig)
    status, _, errors = await rig.basin("set", rig.dir, "--delta-ms", 70)
    rig.check(47, status == 0, "set failed", errors)
    await rig.epochs(8)
    rig.check(105, await newest_sharing(rig) == sharing, "a setting caused a new sharing")
    cuts: list[list[str]] = [rig.relays(), rig.witnesses()[:2], rig.relays(), []]
    for some in cuts:
        rig.cut(*some)
        await rig.epochs(4)
        await rig.heal()
        await rig.epochs(4)
        sharing = await newest_sharing(rig)
        await rig.swap(rig.stations()[0])
        rig.check(105, await newest_sharing(rig) > sharing, "a swap caused no new sharing")
    await rig.until(76)
    for task in crowd:
        task.cancel()
    await end(rig)
