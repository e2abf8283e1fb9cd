# Bug 2780: an old span's `history` fails at a relay that refuses `latest`

**Found by** an independent test of the Python client's datums.

**How it shows.** A reach has a datum, and the span's reports have expired, as they do after a week. `history` raises `Incomplete` from an honest relay in two cases, and its `frame` has no datums:

- Three witnesses are down, and the relay restarts. It lasts until they return.
- The stations are dark, an order such as a witness's swap has been enacted since, and the servers restart. All five witnesses are up.

Before the restart the same call succeeds. The clients of b8391fd2 and of 0.3.0 give the readings and their true datum in both cases, so the fix of [bug 2620](bug-2620-a-withheld-roster-renames-readings.md) brought this.

**Cause.** Without the witnesses' word, `ProvedDatums` needs the reports of the span's last epoch or a later one. It learns of a later epoch only from `latest`, which a relay refuses until it has caught up. The relay does hold the last reading's reports, since their age counts from that reading.

**Fix.** When `history` looks for a later epoch, a source that refuses `latest` is asked for the reading in its `status`. That reading's signature is checked, and it only says which epoch's reports to ask for, so the proof is as before. It need not be the very newest, since any later epoch's reports prove the span. `Reach.latest` does not use it.

**Test.** `test_a_restarted_relay_proves_an_old_span_without_witnesses`, and `test_a_status_leads_to_later_reports_and_proves_nothing_itself`.
