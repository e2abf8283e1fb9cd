# Complaints about the monitors that led to no change

| Complaint | Finding |
|---|---|
| `fleet` shows killed flooding liars as `late` for over four epochs | It no longer does. Four of nine stations flooded for 45 s, and were `offline` 12 s after their kill, at a period of 5 s |
| `fleet` lags a restart by up to three epochs | The contract allows four. One lost report must not count as a fault, and witnesses report once an epoch. `may-restart` waits for newer reports |
| `/healthz` is 200 with a failed gauge, or beside a charter that cannot be used | The contract has it say whether the server has caught up. A 503 would take sound reaches out of a load balancer. The body and `basin_warnings` show both faults |
| `status --json` returns 0 for a stopped reach | Programs poll it and read the state from the JSON. `status` without `--json`, and `fleet --check`, return 1 |
| `/healthz` is 200 at an emptied witness with `backfill_bytes_per_s = 0` | It is documented, and such a witness fetches any epoch on request. A 503 would be for ever. It stays a known issue, and `it lacks old history` is now its first warning |
