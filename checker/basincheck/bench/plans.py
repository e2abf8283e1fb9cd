"""Founds a basin on each kind of link, healthy and among 14 liars, swaps a station in each reach,
and prints a table of what that took. Exits with 1 if a run failed or any answer was wrong."""

import argparse
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SETTINGS_MS = {
    "wired": (50, 2000),
    "cellular": (150, 5000),
    "field": (150, 5000),
    "lte-m": (600, 30_000),
    "satellite": (750, 25_000),
}
"""Δ and the period."""
LIARS = 14
MONTH_MS = 30 * 24 * 3600 * 1000
HEADING = """\
| Links | Δ ms | Period s | Liars | On time | p50 s | Slowest s | KB an epoch | GB a month \
| Founding s | Swap s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|"""


def measure(links: str, liars: int, options: argparse.Namespace) -> dict | None:
    delta_ms, period_ms = SETTINGS_MS[links]
    with tempfile.NamedTemporaryFile() as results:
        argv = [sys.executable, "-m", __package__, f"--links={links}", f"--liars={liars}"]
        argv += [f"--delta-ms={delta_ms}", f"--period-ms={period_ms}", f"--json={results.name}"]
        argv += [f"--reaches={options.reaches}", f"--seed={options.seed}"]
        argv += [f"--epochs={max(2, options.seconds * 1000 // period_ms)}"]
        argv += ["--strategy=mixed", "--relays=1", "--warm-up=0", "--nat", "--swap"]
        done = subprocess.run(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        print(done.stdout, file=sys.stderr)
        return json.loads(Path(results.name).read_text()) if done.returncode == 0 else None


def row(links: str, liars: int, results: dict | None) -> str:
    delta_ms, period_ms = SETTINGS_MS[links]
    cells = [f"`{links}`", delta_ms, f"{period_ms / 1000:g}", liars]
    cells += figures(results, period_ms) if results else ["failed"]
    return f"| {' | '.join(map(str, cells))} |"


def figures(results: dict, period_ms: int) -> list[str]:
    """Every epoch since the founding counts. The bytes are those before the swap."""
    spans = results["warm_up"], results["measured"]
    epochs, missed = (sum(span[name] for span in spans) for name in ("epochs", "missed"))
    waits_ms = sorted(wait_ms for span in spans for wait_ms in span["latencies_ms"])
    each_bytes = results["swap"]["station_bytes_before"]["mean"]
    return [
        f"{epochs - missed} of {epochs}",
        f"{waits_ms[len(waits_ms) // 2] / 1000:.1f}",
        f"{waits_ms[-1] / 1000:.1f}",
        f"{each_bytes / 1000:.1f}",
        f"{each_bytes * MONTH_MS / period_ms / 1e9:.1f}",
        f"{results['keys_s']:.0f}",
        f"{results['swap']['longest_s']:.0f}",
    ]


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="scripts/bench-plans",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--links", nargs="+", choices=SETTINGS_MS, default=list(SETTINGS_MS), help="which kinds")
    add("--reaches", type=int, default=4, help="in each run")
    add("--seconds", type=int, default=300, help="the length of each run")
    add("--jobs", type=int, default=2, help="runs at once; each needs four cores")
    add("--seed", type=int, default=1, help="for the traces and the radios")
    options = parser.parse_args()
    runs = [(links, liars) for links in options.links for liars in (0, LIARS)]
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda run: measure(*run, options), runs))
    print(HEADING, *(row(*run, got) for run, got in zip(runs, results, strict=True)), sep="\n")
    return int(None in results)


if __name__ == "__main__":
    sys.exit(main())
