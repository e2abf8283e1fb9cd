"""Requests from `wrk`, each client asking again as soon as it is answered."""

import json
import subprocess
import tempfile
from dataclasses import dataclass

SCRIPT = """
local paths, requests, turn = {%s}, {}, 0
function init() for i, path in ipairs(paths) do requests[i] = wrk.format("GET", path) end end
function request() turn = turn %% #requests + 1; return requests[turn] end
function done(summary, latency)
  local e = summary.errors
  io.write(string.format("[%%d, %%d, %%d, %%d, %%d, %%d, %%d]\\n", summary.requests, summary.bytes,
    summary.duration, latency:percentile(50), latency:percentile(99),
    e.connect + e.read + e.write + e.status, e.timeout))
end
"""


@dataclass(frozen=True)
class Load:
    requests: int
    received_bytes: int
    duration_us: int
    p50_us: int
    p99_us: int
    errors: int
    over_2_s: int
    """Answers this slow are not in the percentiles."""

    def __str__(self) -> str:
        return (
            f"{self.requests / self.duration_us * 1e6:,.0f} requests/s, "
            f"p50 {self.p50_us / 1000:.1f} ms, p99 {self.p99_us / 1000:.1f} ms, "
            f"{self.over_2_s} over 2 s, {self.errors} errors"
        )


def load(server: str, paths: list[str], clients: int, seconds: int, threads: int = 1) -> Load:
    """The paths are asked for in turn, so one that is listed often is popular."""
    with tempfile.NamedTemporaryFile("w", suffix=".lua") as script:
        script.write(SCRIPT % ",".join(map(json.dumps, paths)))
        script.flush()
        argv = ["wrk", f"-t{threads}", f"-c{clients}", f"-d{seconds}s", f"-s{script.name}"]
        done = subprocess.run([*argv, f"http://{server}"], capture_output=True, check=True)
    return Load(*json.loads(done.stdout.splitlines()[-1]))
