# Bug 2349: a relay does not get the reports that its peer regains without a restart

**Found by** an independent test of the fix of bug 2067.

**How it shows.** The second relay is cut off from the witnesses, and follows its peer. The peer is paused, or cut off too, for 60 epochs, and then copies all their reports. The second relay still lacks those of 35 epochs 195 epochs later. If the peer is killed and started instead, it gets them all. That breaks P110.

**Cause.** By reading: `fill` asks the peer for each old epoch once, before the peer has copied it. A relay's edition changes only with a start or another disk.

**Fix.** A relay counts each answer that brings reports for an epoch of which it had none, and that count is part of `reports_edition` in `/v1/notices`. Its peers then begin again, with the pauses of bug 2067.

**Not chosen.** A new edition of the files would void what the relay has copied from the witnesses. Counting every report that is fetched would have peers look through their files after each wide bracket.

**Left.** An epoch that only gains further reports, or gains them from the witnesses' logs of late reports, is not counted. The peer gets those when it reaches a witness again.

**Test.** `a_peer_is_asked_again_once_it_has_a_disk_with_more_reports` also demands that the relay which has filled the gap names another edition. The whole scene needs a firewall between one relay and the witnesses.
