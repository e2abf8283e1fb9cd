# Bug 83: a relay that had just started gave an old `latest` (partly fixed)

**Found by** the promise check, in `damaged-disks`, and with a slow clock by a tester of the fixes.

**How it showed.** For its first 0.1 s on an empty disk, a relay's `latest` was one older than it had given before. With its clock a minute behind it was ten older, for 2 s, and the relay was healthy.

**Cause.** It counted a witness as heard at that one's key, which comes before the outcomes, and went by its own clock for how many were due.

**Fix.** It asks the witness for its `latest`, and counts it as heard once it holds a reading as new.

**Test.** `a_relay_names_no_latest_that_is_older_than_its_witnesss_…` in `crates/relay/tests/relay/catching_up.rs`.

**Cost.** One more question to each witness at a start. With a clock that is far behind, a relay is not caught up before the next reading.

**Left.** A tester of this fix started a witness and a relay with a slow clock together. The witness named no `latest` yet, which counts as having none, and the relay's was old for 30 ms.
`nor_one_that_is_older_than_that_of_a_witness_that_is_starting_too` is expected to fail. No fix has been tried: a witness's two refusals of `latest` would have to differ.
