# Bug 2349: a relay does not get the reports that its peer regains without a restart

**Found by** an independent test of the fix of bug 2067.

**How it shows.** The second relay is cut off from the witnesses, and follows its peer. The peer is paused, or cut off too, for 60 epochs, and then copies all their reports. The second relay still lacks those of 35 epochs 195 epochs later. If the peer is killed and started instead, it gets them all. That breaks P110.

**Cause.** By reading: `fill` asks the peer for each old epoch once, before the peer has copied it. A relay's edition changes only with a start or another disk.

**Fix.** None yet. To try: let a relay name a new edition when it has filled a gap in old reports, or refuse such an epoch with 503 until it has asked its own sources.

**Test.** None yet. It needs a firewall between one relay and the witnesses.
