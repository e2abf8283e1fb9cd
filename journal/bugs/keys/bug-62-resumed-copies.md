# Bug 62: a station resumed from a copy of its memory (partly fixed)

**Found by** the reviews of the last release.

**How it shows.** The copy holds a nonce that the original has used since. A lying witness asks it to sign beside other signers, and two shares under one nonce give the station's key share away.
It was only read before, and is now reproduced in a unit test.

**What was not forced.** The argument was that nothing inside the copy can know. But its clock can: a running station wakes at every tick. So one that finds that it has not run for two periods now drops
every nonce before it answers (`Station::note_awake`). That covers a snapshot that is restored later, on a machine that sets the clock before the process runs on.

**What is forced.** A copy that is resumed within two periods, or with the clock that it was saved with, has the same state and the same inputs as an original that has not signed yet, and that must sign.
Only something outside the copy could remember. The disk will not do, since a snapshot of a machine takes it along.

**Tests.** In `protocol/src/station/tests.rs`: `s3_a_copy_of_a_stations_memory_that_is_resumed_two_periods_later_has_no_nonce`, with the safeguard `s3-no-nonce-after-a-gap`.
`s3_a_copy_of_a_stations_memory_that_is_resumed_at_once_reuses_no_nonce` is expected to fail.

**Cost.** A station that was paused for over two periods must be invited to sign again, as after a restart. No format changed.
