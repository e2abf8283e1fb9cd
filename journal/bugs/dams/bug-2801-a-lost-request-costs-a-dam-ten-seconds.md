# Bug 2801: a lost request costs a dam 10 s

**Found by** an independent test of the fixes of [bug 2622](bug-2622-no-level-over-tls-and-a-satellite.md) and [bug 2631](bug-2631-a-hung-relay-delays-a-dams-start.md), which caused it.

**How it showed.** The only source is behind a forwarder that takes connections while its far side is down, and never answers those.
If that lasts for the dam's first second, the dam has a level after 11 s, and the earlier dam after 4 s. That can break N33. After an outage of 13 s, the dam had its level 5.5 s later than the earlier one, and skipped one more epoch. A plain cut of the link costs both the same.

**Cause.** A stream's opening has 10 s and is not tried again meanwhile. `start_sources` sends no challenge and no question through a source until its first request has ended.

**Fix.** While a stream does not open, another try begins beside it every 2.5 s. If one of those wins, the dam also stops waiting for its first request for the voucher. In one run of both scenes, it had its level in the same poll as the earlier dam.

**Not chosen.** To ask every source after 4 s, whatever has become of its first request: "Open a dam's streams apart and again, give latest a head start, and demand less of a relay that has woken". A slow voucher is then fetched twice at once. With two sources at 48 kbit/s, one such dam had its first level after 20 s, and one without the change after 12 s.

**Left.** A lost request for a voucher still costs 10 s, if the stream's first try is not lost with it.
With this fix and those of bugs 2800 and 2802, six dams at 32 to 64 kbit/s had their first level 0 to 4 s later than six beside them without. None skipped an epoch.

**Test.** `test_a_dam_does_not_wait_out_requests_that_are_lost`.
