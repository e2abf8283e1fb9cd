# Bug 139: a page that was left open never learned of a new key

**Found by** the promise check, on real processes.

**How it showed.** A reach was commissioned anew, as after the theft of its key. 75 s into a flood, open pages called every reading FORGED, and showed no warning.

**Cause.** Bug 110's fix reloaded a page only if its stages had changed.

**Fix.** It reloads if anything has changed that the page says of a reach: the key and the schedule too. The key always came with the page, so nobody new is trusted.

**Tests.** `test_a_page_that_is_left_open_learns_of_a_new_key` in `interop/test_page_faults.py`.

**Cost.** None. A new key takes up to 30 s to show.
