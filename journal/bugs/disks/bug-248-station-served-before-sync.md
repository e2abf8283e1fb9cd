# Bug 248: a power cut took a reading that a station had served

**Found by** a review of the known issues.

**How it showed.** The station said `unknown` of that reading for up to two epochs.

**Cause.** It served a reading at once, and let the journal's copy share its next sync.

**Fix.** A station syncs its journal before it serves the reading, as a witness does.

**Tests.** `d3_a_power_cut_leaves_every_reading_that_was_served`. `interop/test_power_cuts.py` no longer excuses a station's newest reading.

**Cost.** Two syncs an epoch instead of one. A card gets 103,000 write requests a day instead of 64,000, and 374 MB instead of 265. Relays and dams get readings from witnesses, and wait no longer.
