# Bug 110: a page that was left open never learned of new flood stages

**Found by** a tester of the clients and connectors, in Chromium.

**How it showed.** The authority lowered a stage, and the river rose above it. The feed said "Flood", and open pages "Below flood stages", for good.

**Cause.** The stages come with the page, which was read once.

**Fix.** Every 30 s a page that is on show fetches its own address, and reloads if any of its reaches has other stages there. So stages still come only with a page, and no JSON can change them.

**Test.** `test_a_page_that_is_left_open_learns_of_new_stages` in `interop/test_page_faults.py`.

**Cost.** One more request that a cache can answer, beside the 6 to 12 that a page makes in that time. New stages take up to 30 s to show.
