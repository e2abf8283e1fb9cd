"""Scenarios of a flood's worst: calibrated reaches, too few stations, and stations that drown."""

import asyncio
import re
from collections.abc import Callable
from typing import Any

from orders import check_seats, order
from record import now
from rig import DATUM, DATUM_MM, STAGES, Rig
from scenes import (
    check_alerts,
    check_standing_alert,
    churn,
    end,
    gang,
    listed_alerts,
    scenario,
    sign_alone,
)

NAMES = [f"r01-s{number:02}" for number in range(1, 31)]
# Each gauge has its zero at another height, so only its own table makes it agree with the rest.
LOWER_ZERO_MM = {name: 37 * place % 300 for place, name in enumerate(NAMES)}
MINUTE_MS = 60_000


def shown_by(name: str) -> Callable[[float, float], float]:
    return lambda epochs, level: level + LOWER_ZERO_MM[name]


def floods(reach: str, epochs: float) -> float:
    return (2800, 3300, 3800, 3300)[int(epochs // 7) % 4]


async def calibrate(rig: Rig) -> None:
    rig.zeros_mm = {name: DATUM_MM - lower_mm for name, lower_mm in LOWER_ZERO_MM.items()}
    rows = [f"calibrate,r01,{it},{rig.write_table(it)}\n" for it in NAMES if it in rig.nodes]
    path = rig.scratch / "tables.csv"
    path.write_text(f"action,reach,name,value\nset,r01,datum,{DATUM}\n" + "".join(rows))
    status, _, errors = await rig.basin("swap", rig.dir, "--list", path)
    dated = re.search(r"in force from epoch (\d+)", errors)
    assert status == 0, errors
    assert dated, errors
    scale = {"datum": DATUM, "zeros_mm": rig.zeros_mm, "from_epoch": int(dated[1])}
    rig.record.add("calibration", reach="r01", **scale)
    await rig.epochs(2)


async def up_calibrated(rig: Rig, liars: dict[str, str], **more: Any) -> None:
    gauges = {name: shown_by(name) for name in NAMES}
    await rig.up(liars=liars, gauges=gauges, before_the_dam=calibrate, **{"river": floods} | more)


@scenario
async def calibrated_swaps_in_floods(rig: Rig) -> None:
    """Four gauges are 450 mm high, so no honest report can be spared. Honest stations are swapped
    while the river floods, and then there are random faults."""
    await up_calibrated(rig, gang("trace", witness=False))
    rig.tests(121)
    for _ in range(3):
        await rig.swap(rig.stations()[0])
        await check_standing_alert(rig, rig.relays()[0])
    rig.tests()
    await churn(rig, 25, stations=2)
    await rig.until(76)
    await end(rig)


@scenario
async def flood_without_readings(rig: Rig) -> None:
    """Half of the stations and a witness are dead, so only brackets tell of the floods."""
    await rig.up(river=floods)
    rig.kill(*rig.stations()[:5], rig.witnesses()[0])
    began = rig.epoch()
    first = (began - rig.trace_start_ms // rig.period_ms) // 7 + 2
    for place in range(first, first + 5):
        await rig.until(7 * place + 3)
        stages = [it for _, mm, it in STAGES if floods("r01", 7 * place) >= mm]
        for relay in rig.relays():
            path = ["/", *await listed_alerts(rig, relay)][-1]
            alert = str((await rig.clients.get(relay, path))[1])
            stands = [] if "AllClear" in alert else re.findall(r"<severity>(\w+)", alert)
            is_right = stands == stages[-1:]
            rig.check(116, is_right, "no warning follows the brackets", f"{stages}: {path}")
    for epoch in range(began + 2, began + 12):
        _, outcome, _ = await rig.clients.get(rig.relays()[0], f"/v1/reaches/r01/epochs/{epoch}")
        rig.check(118, outcome.get("status") == "missed", "a blackout was not missed", outcome)
    await end(rig)
    await check_alerts(rig, rig.relays()[0])


@scenario
async def two_of_five_witnesses_lie(rig: Rig) -> None:
    """They equivocate with the liars, while the honest are parted in two, and again otherwise."""
    await rig.up(liars=gang("equivocate") | {"w2": "equivocate"})
    stations, witnesses = rig.stations(), rig.witnesses()
    for few, kept in ((3, 1), (2, 2)):
        await rig.epochs(8)
        rig.split([*stations[:few], *witnesses[:kept]], [*stations[few:], *witnesses[kept:]])
        await rig.epochs(10)
        await rig.heal()
    await end(rig)


@scenario
async def towers_down(rig: Rig) -> None:
    """Every station is cut off through a crest, and half of them lose power meanwhile."""
    await rig.up(per_s=30)
    stations, relay = rig.stations(), rig.relays()[0]
    rig.cut(*stations)
    minute = int(now() // MINUTE_MS) + 1
    minute += minute * MINUTE_MS < now() + 3 * rig.period_ms
    await asyncio.sleep(((minute + 1) * MINUTE_MS - now()) / 1000 + 3 * rig.period_s)
    rig.kill(*stations[:5])
    rig.start(*stations)
    await rig.epochs(3)
    await end(rig)
    ticks = range(minute * MINUTE_MS, (minute + 1) * MINUTE_MS, rig.period_ms)
    epochs = [tick // rig.period_ms for tick in ticks]
    kept: dict[str, list[int]] = {it.name: [] for it in stations}
    for epoch in epochs:
        status, body, _ = await rig.clients.get(relay, f"/v1/reaches/r01/epochs/{epoch}/reports")
        for it in body["reports"] if status == 200 else []:
            kept[it["station"]].append(it["level_mm"])
    rig.record.add("crests", reach="r01", epochs=epochs, kept=kept)


@scenario
async def drowned_stations_are_rebuilt(rig: Rig) -> None:
    """A calibrated reach loses six of its honest stations for good, beside two liars. Heirs take
    their seats, and the honest must then sign alone under the same key."""
    await up_calibrated(rig, gang("equivocate", stations=2, witness=False))
    heirs = dict(zip(rig.stations()[:6], NAMES[10:], strict=False))
    rig.switch_off(*heirs)
    await rig.epochs(13)
    rows = (
        f"rebuild,{lost.name},{name},,despite-lost-disk\ncalibrate,,,{name},{rig.write_table(name)}\n"
        for lost, name in heirs.items()
    )
    path = rig.scratch / "rebuild.csv"
    path.write_text("action,out,in,name,value\n" + "".join(rows))
    sent, without = now(), ",".join(it.name for it in rig.liars())
    if await order(rig, 120, "swap", rig.dir, "--list", path, "--without", without):
        await check_seats(rig, sent, heirs)
    await sign_alone(rig)
    rig.tests(120)
    await end(rig)
