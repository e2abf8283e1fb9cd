# Bug 1784: after months, the first reading waits for the whole outage to be closed (open)

**Found by** independent tests of the epochs and of the limits. The first reading came after 47 s for an outage of 120 days, and after 130 s for 400.

**Cause.** No level is prevoted while an earlier epoch is open (C6). A round closes 16 runs of 4,096 epochs, which is under four days, and lasts 8Δ.

**Ways out.** These were worked out from the code. None was built or modelled.

| Way | Why not |
|---|---|
| Longer runs, or more in a round | No argument for safety depends on either number. But every node holds and writes an outcome for each epoch of a proof, so 60 days in a round is a million entries at once, at each station and for each of a witness's reaches |
| Close the outage as `undecided` in one proof, which writes nothing for each epoch, and swear to `missed` afterwards | After 24 readings a page may list undecided epochs for good (K8). Pages go oldest first and rounds newest first, so the start of the outage would never be `missed` |
| Let a level pass open epochs that are old | It gives up the order of readings |

The first way becomes sound once actions and the archive hold misses as runs. That is a change of the data format.

**Test.** `known_issue_the_first_reading_waits_no_longer_after_a_long_blackout_than_after_a_short_one` is expected to fail.
A blackout of two months took over 100 s to simulate, so the test has a longer Δ and an outage of eight days.
