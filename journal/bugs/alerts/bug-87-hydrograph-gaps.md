# Bug 87: an open page never filled a gap in its hydrograph

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A page was opened while its relay was cut off. It never showed the crest of 6.5 m that had been signed meanwhile, though a reload did.

**Cause.** The page took `unknown` for a gap like `missed`, and did not ask again.

**Fix.** While it shows a gap, it fetches the history again after 15 s, and then ever less often, down to every four minutes.

**Test.** `test_an_open_page_fills_a_gap_once_the_relay_has_its_readings` in `interop/test_page_faults.py`.

**Cost.** Up to 120 readings to fetch and check each time, also when the gap is a true one.
