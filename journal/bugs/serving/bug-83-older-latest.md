# Bug 83: a relay that had just started gave an old `latest`

**Found by** the promise check, in `damaged-disks`, and with a slow clock by a tester of the fixes.

**How it showed.** For its first 0.1 s on an empty disk, a relay's `latest` was one older than it had given before. With its clock a minute behind it was ten older, for 2 s, and the relay was healthy.

**Cause.** It counted a witness as heard at that one's key, which comes before the outcomes, and went by its own clock for how many were due.

**Fix.** It takes the witness's `latest` into its archive, and only then counts it as heard. A tester of a first fix started a witness and a relay with a slow clock together.
The witness named no `latest` yet, which counted as having none. The promise check met the same with a right clock, and a disk that was one reading old.
A witness that has not caught up is now asked again. And since the first to answer may lie, the others get a second to answer too.

**Tests.** `a_relay_names_no_latest_that_is_older_than_its_witnesss_…` and `nor_one_that_is_older_…` in `crates/relay/tests/relay/catching_up.rs`, and `a_relay_gives_the_others_a_second_…` and `a_relay_that_is_one_reading_behind_…` in `present.rs`.

**Cost.** One more question to each witness at a start, and one a second until it has caught up. A relay that reaches one witness only is caught up a second later.
A relay that reaches no honest witness has only its clock to tell it how many readings are due.
