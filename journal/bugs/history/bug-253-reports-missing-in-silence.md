# Bug 253: reports were missing, and nothing said so

**Found by** an independent test of the clients.

**How it showed.** A running relay's disk was nearly full for 40 epochs. It never fetched those reports from its peer. And `basin reports` left out a crest without a word, on a slow clock or with a relay down.

**Cause.** Reports that were only in memory closed a gap, and were then dropped. The command ended at its own clock, and passed over relays that failed.

**Fix.** The search for gaps waits while the disk refuses reports. The command goes on to the newest reading that a relay can prove. It warns of each relay that does not answer, and counts the epochs without reports.

**Tests.** In `crates/relay/tests/relay/kept_reports.rs`: `live_reports_that_the_disk_refused_are_fetched_once_it_takes_them`. In `interop/test_keeping.py`: `test_the_list_of_reports_names_a_relay_that_is_down`.

**Cost.** None.
