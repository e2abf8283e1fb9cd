# Bug 2801: a lost request costs a dam 10 s

**Found by** an independent test of the fixes of [bug 2622](bug-2622-no-level-over-tls-and-a-satellite.md) and [bug 2631](bug-2631-a-hung-relay-delays-a-dams-start.md), which caused it.

**How it showed.** The only source is behind a forwarder that takes connections while its far side is down, and never answers those.
If that lasts for the dam's first second, the dam has a level after 11 s, and the earlier dam after 4 s. That can break N33. After an outage of 13 s, the dam had its level 5.5 s later than the earlier one, and skipped one more epoch. A plain cut of the link costs both the same.

**Cause.** A stream's opening has 10 s and is not tried again meanwhile. `start_sources` sends no challenge and no question through a source until its first request has ended.

**To try.** After 2 s, begin a second try beside the first, and take whichever answers.

**Test.** None yet.
