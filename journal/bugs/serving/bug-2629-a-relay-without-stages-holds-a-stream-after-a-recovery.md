# Bug 2629: after a recovery, a relay that lacks flood stages holds up a Python stream

**Found by** an independent test of the Python client across orders and faults.

**How it shows.** The only source is an honest relay, which has no flood stages for the reach's datum. After a recovery, the stream waits for the next page, which takes up to 72 epochs. The README promises 20 s. A witness, a station, or a relay of a reach without a datum takes that long.

**Cause.** `left_by_a_recovery` demands `caught_up` in `status`. That is `is_healthy`, which is false beside any fault, such as `cannot_warn`.

**Fix.** Faults of the alerts no longer count in `caught_up` of `status`, whose `warnings` name them. `/healthz` and `basin_caught_up` still fail for them.
To let the client go by `latest` and `roster` was rejected. A relay answers those while it still copies its history, so the stream could skip a reading.

**Test.** `test_a_relay_that_lacks_flood_stages_has_still_caught_up`.
