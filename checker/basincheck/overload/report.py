"""What each span of a run signed on time, and what it cost."""

from collections import Counter
from dataclasses import dataclass
from statistics import mean

from ..cluster import STATION
from ..reading import Reach
from .arrivals import Arrivals
from .machine import Used
from .scene import Scene

TRAFFIC = [
    f"basin_{way}_{unit}_total" for unit in ("packets", "bytes") for way in ("sent", "received")
]


@dataclass(frozen=True)
class Span:
    title: str
    began_ms: float
    epochs: int
    used: tuple[Used, Used]
    times: float | None = None
    """The witnesses' need over their supply."""
    dead: frozenset[str] = frozenset()
    """Stations."""


def costs(span: Span, group_size: int, period_ms: int) -> str:
    """CPU in cores, and for each epoch of a reach."""
    before, after = span.used
    took_ms, lines = after.at_ms - before.at_ms, []
    shares = took_ms / period_ms * group_size
    for name in sorted(after.cpu_ms.keys() & before.cpu_ms.keys()):
        used_ms = after.cpu_ms[name] - before.cpu_ms[name]
        line = f"  {name}: {used_ms / took_ms:.2f} cores"
        if name != STATION:
            line += f", {used_ms / shares:.1f} ms"
        if name in before.witnesses.keys() & after.witnesses.keys():
            now, then = after.witnesses[name], before.witnesses[name]
            line += f", {_traffic([(now[it] - then[it]) / shares for it in TRAFFIC])}"
        lines.append(line)
    return "\n".join(lines)


def _traffic(amounts: list[float]) -> str:
    packets_out, packets_in, bytes_out, bytes_in = amounts
    packets = f"{packets_out:.0f} packets out and {packets_in:.0f} in"
    return f"{packets}, {bytes_out / 1000:.1f} KB out and {bytes_in / 1000:.1f} in"


def figures(span: Span, arrivals: Arrivals, reach: Reach) -> dict:
    """Its epochs, as `#` if on time and else `.`, and an honest station's traffic in an epoch."""
    before, after = span.used
    on_time = arrivals.are_on_time(reach, span.began_ms, span.epochs)
    now, then = (it.stations.get(reach.reach, Counter()) for it in (after, before))
    shares = now["stations"] * (after.at_ms - before.at_ms) / reach.period_ms
    return {
        "epochs": "".join("#" if it else "." for it in on_time),
        "traffic": [(now[it] - then[it]) / shares for it in TRAFFIC] if shares else None,
    }


def timeliness(span: Span, arrivals: Arrivals, reaches: list[Reach], scene: Scene) -> str:
    each = [figures(span, arrivals, reach) for reach in reaches]
    counts = [sum(it["epochs"][epoch] == "#" for it in each) for epoch in range(span.epochs)]
    lines = [f"{span.title}: {arrivals.describe(reaches, span.began_ms, span.epochs)}"]
    lines.append(f"  on time, of {len(reaches)}: {' '.join(map(str, counts))}")
    if span.times and span.times > 1:
        whole, late = (
            mean(it) * span.times / len(reaches) for it in (counts, counts[len(counts) // 2 :])
        )
        lines.append(f"  that is {whole:.0%} of the capacity, and {late:.0%} in the second half")
    owed = [it for it in reaches if scene.is_owed(it.reach, span.dead)]
    if 0 < len(owed) < len(reaches):
        lines.append(f"  owed: {arrivals.describe(owed, span.began_ms, span.epochs)}")
    kinds = {it.reach: scene.kind(it.reach, span.dead) for it in reaches}
    for kind in sorted(set(kinds.values())) if len(set(kinds.values())) > 1 else []:
        alike = [it for it in reaches if kinds[it.reach] == kind]
        lines.append(f"  {kind}: {arrivals.describe(alike, span.began_ms, span.epochs)}")
    for title, is_served in (("mostly on time", True), ("mostly not", False)):
        picked = [it for it in each if (2 * it["epochs"].count("#") > span.epochs) == is_served]
        if rows := [it["traffic"] for it in picked if it["traffic"]]:
            traffic = _traffic([mean(column) for column in zip(*rows, strict=True)])
            lines.append(f"  an honest station, in {len(rows)} reaches {title}: {traffic}")
    return "\n".join(lines)
