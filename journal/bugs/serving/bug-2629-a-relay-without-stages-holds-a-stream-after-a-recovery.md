# Bug 2629: after a recovery, a relay that lacks flood stages holds up a Python stream

**Found by** an independent test of the Python client across orders and faults.

**How it shows.** The only source is an honest relay, which has no flood stages for the reach's datum. After a recovery, the stream waits for the next page, which takes up to 72 epochs. The README promises 20 s. A witness, a station, or a relay of a reach without a datum takes that long.

**Cause.** `left_by_a_recovery` demands `caught_up` in `status`. That is `is_healthy`, which is false beside any fault, such as `cannot_warn`.

**Fix.** None yet. To try: let the client go by `latest` and `roster`, which the relay refuses unless it is current, or keep faults of the alerts out of `caught_up`.

**Test.** None. It would take two minutes.
