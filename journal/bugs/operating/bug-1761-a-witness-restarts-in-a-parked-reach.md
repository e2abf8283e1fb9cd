# Bug 1761: a witness that restarted in a parked reach gave false advice, and forgot a flood

**Found by** an earlier test, and listed as a known issue.

**How it showed.** The witness warned that it might need `basin vouch`, `basin recover` or a rebuild. A flood that had shown only in brackets lost its place.

**Cause.** Parked witnesses answer no greeting, and parked stations knock only every 20 s, so the witness took both for lost. It rebuilt a flood's hold only from readings.

**Fix.** A witness holds back the three warnings that rest on silence while the reach is parked or waking, and for 30 s after a start if it has saved that the reach was parked. A notice of waking makes it greet that witness at once. It saves the end of a hold that no reading shows, at most once in four epochs.

**Tests.** `l2_a_witness_that_restarts_in_a_parked_reach_advises_nothing_and_votes_in_the_next_turn` and `l3_a_witness_that_restarts_holds_a_flood_that_only_brackets_have_shown`.

**Cost.** True advice of those kinds shows in a parked reach only after a turn's first epoch.

**What was left** is mended in [bug 2160](bug-2160-a-restart-beside-parked-reaches.md).
