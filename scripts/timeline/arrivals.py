"""Prints a relay's arrivals for table.py. Give it the run's directory, and a copy of /v1/reaches."""

import json
import sys
from pathlib import Path

run, reaches = Path(sys.argv[1]), json.loads(Path(sys.argv[2]).read_text())
events = []
for record in map(json.loads, (run / "history.jsonl").open()):
    if record["kind"] == "event":
        it = json.loads(record["data"])
        events.append([it["reach"], it["epoch"], it["status"][0], round(record["received_ms"])])
liars = set(json.loads((run / "basin/strategies.json").read_text()))
cut = {name for line in (run / "faults.jsonl").open() for name in json.loads(line)["names"]}
lying, honest_cut = (sorted({it.split("-")[0] for it in names}) for names in (liars, cut - liars))
print(json.dumps({"reaches": reaches, "events": events, "lying": lying, "honest_cut": honest_cut}))
