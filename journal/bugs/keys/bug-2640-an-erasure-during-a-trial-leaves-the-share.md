# Bug 2640: a station confirms an erasure during a trial on a copy, and keeps its share

**Found by** an independent test of the operator's tools, with the packages under systemd.

**How it showed.** A running station was swapped out while it tried a release that converts its data. `send` said `the old shares are erased`, and the station logged `has left the reach, and holds no share`.
Its machine was then shut down, as step 4 of swap-stations.md allows. The share and its decryption key were still in its `data/`, byte for byte, beside a destroyed identity.
So a disk that counts as clean holds a share, which with 14 liars and one more such disk is the key (P9, P41). In a reach of odd size one disk is enough.
In a trial that converts nothing, no secret is left. Nor is any if the leaver runs on until the trial has failed, which takes four looks, or two minutes.

No such release exists yet. As in the packages' own test, the mark of format 10 stood for data that a repacked 0.4.0 would convert.

**Cause.** The fix of [bug 2143](../operating/bug-2143-a-trial-converts-the-data.md) binds a copy over `data/`, so the station erases only there. Its entry counts that as a delay, but the confirmation leaves at once, and the manual does not say so.
A power cut during such a trial also leaves the copy, with the share, until the script next runs.

**A fix to try.** A station on a marked copy confirms no sharing and no erasure, and the script ends the trial when one is due.

**Test.** None that is quick. It takes the packages, as in `convert_on_a_copy` in `interop/packages/test_updates.py`, with a swap after `begin_trial`.
