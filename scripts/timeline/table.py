"""Prints where the time went in a run of several groups. Each folder is one machine's record."""

import gzip
import json
import re
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path

folders, (warm_up, epochs) = sorted(Path(sys.argv[1]).iterdir(), key=lambda it: int(re.sub(r"\D", "", it.name))), map(int, sys.argv[2:4])
relays = [it for it in folders if (it / "arrivals.gz").exists()]
witnesses = [it for it in folders if (it / "probe.gz").exists()]


def spread(values, shares=(0.5, 0.9, 0.99, 1)):
    ranked = sorted(values)
    return " / ".join(f"{ranked[min(len(ranked) - 1, int(len(ranked) * it))]:.0f}" for it in shares) + f" (n={len(ranked)})" if ranked else "-"


def used(folder, start_ms, end_ms):
    rows = [it for it in map(json.loads, gzip.open(folder / "watch.jsonl.gz")) if start_ms <= it["ms"] <= end_ms]
    if len(rows) < 2 or rows[-1]["user"] <= rows[0]["user"]:
        return None
    a, b = rows[0], rows[-1]
    user, nice, system, idle, iowait, irq, soft, steal = (y - x for x, y in zip(a["cpu"], b["cpu"]))
    whole, ms = user + nice + system + idle + iowait + irq + soft + steal, b["ms"] - a["ms"]
    own_user, own_system = b["user"] - a["user"], b["system"] - a["system"]
    parts = {"compute": own_user, "kernel": own_system, "other": user + nice + system + irq + soft - own_user - own_system, "iowait": iowait, "stolen": steal, "idle": idle}
    return {k: 100 * v / whole for k, v in parts.items()} | {
        "disk_busy": max(100 * (v - a["disk_ms"].get(k, 0)) / ms for k, v in b["disk_ms"].items()),
        "queued_cores": (b["queued_ms"] - a["queued_ms"]) / ms,
        "kpps_in": (b["udp"][0] - a["udp"][0]) / ms, "kpps_out": (b["udp"][3] - a["udp"][3]) / ms, "drops": b["udp"][4] - a["udp"][4]}


def show(name, row):
    if row:
        print(f"    {name:8}", " ".join(f"{k} {v:.1f}" for k, v in row.items()))


keys, steps, totals, machines = [], defaultdict(list), defaultdict(lambda: [0, 0]), defaultdict(list)
for group, relay in enumerate(relays):
    run, began = json.load(gzip.open(relay / "arrivals.gz")), int((relay / "began").read_text())
    reaches, lying, beyond = {it["reach"]: it for it in run["reaches"]}, set(run["lying"]), set(run["lying"]) & set(run["honest_cut"])
    tick = lambda reach, epoch: epoch * 5000 + reaches[reach]["phase_ms"]
    firsts = [tick(name, it["first_epoch"]) for name, it in reaches.items()]
    keys += [(it - began) / 1000 for it in firsts]
    calm = max(firsts) + warm_up * 5000
    spans = {"calm": (calm, calm + (epochs - 2) * 5000), "faults": (calm + epochs * 5000, calm + 2 * epochs * 5000)}
    signed = {}
    for reach, epoch, status, ms in run["events"]:
        if status == "s":
            signed.setdefault((reach, epoch), ms)
    own, probed = witnesses[5 * group : 5 * group + 5], defaultdict(dict)
    for witness in own:
        for line in gzip.open(witness / "probe.gz", "rt"):
            reach, step, epoch = line.split()[-3:]
            probed[reach, int(epoch), step].setdefault(witness.name, datetime.fromisoformat(line.split()[0]).timestamp() * 1000)
    print(f"group {group}: keys s {spread([(it - began) / 1000 for it in firsts])}")
    for span, (start, end) in spans.items():
        counts, owed = defaultdict(int), 0
        for reach in reaches:
            if span == "faults" and reach in beyond:
                continue
            kind, owed = "lying" if reach in lying else "honest", owed + 1
            first = (start - reaches[reach]["phase_ms"]) // 5000 + 1
            for epoch in range(first, first + (end - start) // 5000):
                took = signed.get((reach, epoch), float("inf")) - tick(reach, epoch)
                counts[epoch - first] += took <= 5000
                totals[span, kind][0] += took <= 5000
                totals[span, kind][1] += 1
                steps[span, kind, "5 client"].append(took)
                if reach.endswith("7") and took <= 5000:
                    steps[span, kind, "5 client, sampled and on time"].append(took)
                    for number, (step, rank) in enumerate((("closed", 3), ("chosen", 3), ("called", 0), ("recorded", 0)), 1):
                        if len(times := sorted(probed[reach, epoch, step].values())) > rank:
                            steps[span, kind, f"{number} {step}"].append(times[rank] - tick(reach, epoch))
        print(f"  {span}: {sum(counts.values())} of {owed * len(counts)}; of {owed}:", *counts.values())
        for folder in [*own, relay]:
            show(folder.name, row := used(folder, start, end))
            machines[span, "relay" if folder is relay else "witness"].append(row)
        if group == 0:
            for folder in set(folders) - {*relays, *witnesses}:
                machines[span, "stations"].append(used(folder, start, end))
    for folder in own:
        machines["founding", "witness"].append(used(folder, began, sorted(firsts)[len(firsts) * 9 // 10]))
print("p50 / p90 / p99 / last\nkeys s", spread(keys))
for key, (good, count) in sorted(totals.items()):
    print(*key, good, "of", count, f"{good / count:.3%}")
for key, values in sorted(steps.items()):
    print(*key, spread(values))
for key, rows in sorted(machines.items()):
    if rows := [it for it in rows if it]:
        show(" ".join(key), {k: sum(it[k] for it in rows) / len(rows) for k in rows[0]})
