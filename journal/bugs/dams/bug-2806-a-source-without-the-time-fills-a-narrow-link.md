# Bug 2806: a source that cannot tell the time fills a dam's narrow link

**Found by** an independent test of the fix of [bug 2623](bug-2623-a-dam-fills-its-own-narrow-link.md). The earlier dam fills such a link with or without that source.

**How it showed.** The reach has 30 stations, and the link 48 kbit/s. Of two relays, one fails every request for `present` at once. In two runs of 90 s, the dam used 43 and 44 kbit/s, and showed quality 6 or 2 for 11 and 14 s. In one it skipped two epochs. With two sound relays it used 28 and 30 kbit/s, and showed 6 in one poll of each run. That breaks P57 and P114.

**Cause.** `keep_asking` tries again 0.5 s after any failure, and each try fetches the whole voucher.

**Open.** No fix has been tried.

**To try.** Pause longer after each failure while the dam has the time and no doubt, or repeat only the request that failed.

**Test.** None yet.
