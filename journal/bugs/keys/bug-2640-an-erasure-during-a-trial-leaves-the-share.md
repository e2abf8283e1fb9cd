# Bug 2640: a station confirms an erasure during a trial on a copy, and keeps its share

**Found by** an independent test of the operator's tools, with the packages under systemd.

**How it showed.** A running station was swapped out while it tried a release that converts its data. `send` said `the old shares are erased`, and the station logged `has left the reach, and holds no share`.
Its machine was then shut down, as step 4 of swap-stations.md allows. The share and its decryption key were still in its `data/`, byte for byte, beside a destroyed identity.
So a disk that counts as clean holds a share, which with 14 liars and one more such disk is the key (P9, P41). In a reach of odd size one disk is enough.
In a trial that converts nothing, no secret is left. Nor is any if the leaver runs on until the trial has failed, which takes four looks, or two minutes.

No such release exists yet. As in the packages' own test, the mark of format 10 stood for data that a repacked 0.4.0 would convert.

**Cause.** The fix of [bug 2143](../operating/bug-2143-a-trial-converts-the-data.md) binds a copy over `data/`, so the station erases only there. Its entry counts that as a delay, but the confirmation leaves at once, and the manual does not say so.
A power cut during such a trial also leaves the copy, with the share, until the script next runs.

**Fix.** The copy's secrets are hard links to the station's own. The station overwrites a secret before it deletes the file, so one erasure reaches both, and the station needs no change. The script shreds no file that is still linked.

| Other option, not built | Why not |
|---|---|
| Confirm nothing on a copy, and end the trial | A leaver's confirmation is not awaited, and the daily sharing would fail one ten-minute trial in 144 |
| Bind the station's own data in too, and erase twice | A second mount, and a rule that every later release must keep |

**Cost.** The copy must be on the file system of `data/`, or the station takes no such release and says so. That also keeps the share of an encrypted disk off a plain one. A release that rewrites its secrets on trial wipes the station's own, which then takes a repair.
**Left.** A share that is made during the trial stays in the copy after a power cut, until the script next runs.

**Tests.** `test_an_erasure_on_the_copy_reaches_the_stations_own_data` and `test_no_secret_is_copied_to_another_file_system` for the script. `test_erasures_on_the_copy_leave_no_secret_in_the_stations_own_data` for real stations on such links.
