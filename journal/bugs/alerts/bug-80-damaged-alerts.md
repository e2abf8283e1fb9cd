# Bug 80: one flipped bit was served as an alert with a forged reading

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** `6500` became `2500` in a relay's `alerts-r01.json`. The standing warning then carried a reading whose signature failed.

**Cause.** The file had no checksum.

**Fix.** It has one, on a second line. A file that fails it is forgotten, and the alerts are reckoned anew from the readings.

**Test.** `a_damaged_digit_on_the_disk_forges_no_alert` in `crates/residents/src/alerts/tests.rs`.

**Cost.** The file's form changes. One without a checksum is still read.
