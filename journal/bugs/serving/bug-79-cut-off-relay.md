# Bug 79: a relay that was cut off hid a flood from the cache

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The first relay could reach no witness. nginx went on giving its calm feed and its old `latest`, though the backup had "Major flood".

**Cause.** nginx goes to the backup only when a request fails, and the relay answered 200 with what it held.

**Fix.** The shipped nginx sends `Basin-Only-If-Current` for the pages, the feed and `latest`. A relay that is cut off, or has not caught up, answers that with 403, and the other is asked.
If none is current, nginx asks again without the header, so what the relays hold is still served. A 503 would have had nginx shun a relay that may be the only one.
A tester of that fix hid the flood again, by a relay that was cut off together with one witness, and by one that had no key yet. The first now counts as cut off, also for `/healthz` and `export`, and the second as behind.

**Tests.** `a_relay_that_is_cut_off_together_with_one_witness_…` and `a_relay_that_has_no_key_at_all_…` in `crates/relay/tests/relay/catching_up.rs`, and `test_a_relay_that_is_cut_off_hides_no_flood_while_its_backup_is_in_touch` in `interop/test_alert_faults.py`.

**Cost.** While no relay is current, each answer that is not cached takes three requests. A site must copy the configuration again.
With three witnesses down, relays are not healthy. If each relay is behind on some reach, the first answers for all of them.
