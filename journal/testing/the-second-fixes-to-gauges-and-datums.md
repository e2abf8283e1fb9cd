# The second fixes to gauges and datums, tested

An independent test of the fixes of bugs 1420 to 1426 and 1440 to 1443, on real processes. It found bugs 1640 to 1644. The programs did not yet have the rule that believes a lag for 50 mm of bend.

## What held

- The tests of those bugs pass.
- A Modbus station of version 0.3 goes on reporting after an upgrade and a further restart, with its `data_dir` kept, emptied or removed.
- In six sequences of upgrades, renamings and rollbacks to the real version 0.3, a dam took no new datum and kept its own.
- Stations that were 6 s, 30 s or a day slow gave their crest under its true epoch. At 30 s they were also restarted.

## Leads

- Stations that were all 3 s slow, with a period of 500 ms, dated a crest 3 s early, as version 0.3 does. The manual says without a condition that a station found slow goes by the witnesses' time.
- On a recession alone, a straight gauge with a lag of 600 s got a table that was 153 mm off. On a rise, a bent gauge with that lag got one that was 260 mm off.
- A logger's header that is repeated in another spelling begins a new part, which forgets what `998.000` means. Version 0.3 read that file.
- By the code, a missed crest that is judged by a former ladder of status `test` is posted with the present status.
- The Python client's fix had only its own test.
