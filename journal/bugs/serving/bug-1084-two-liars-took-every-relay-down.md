# Bug 1084: two liars took every relay down

**Found by** an independent test of liars.

**How it showed.** A witness's log of late reports held a station's reports of each hour before the founding. Each relay made two files for each, ran out of inodes in a minute, and did not start again.

**Cause.** Reports came in by three paths with three sets of checks, and this one had no lower limit. The reserve for readings counted only blocks.

**Fix.** All paths use `crates/relay/src/door.rs`, which takes no epoch outside the life of the reach. The reserve counts inodes too. A peer can no longer have hours before the founding noted as floods.

**Tests.** `a_lying_log_of_late_reports_makes_no_file_outside_the_life_of_the_reach`.

**Cost.** None. Liars can still make a relay keep a file for each hour of the reach's life in which it lacks a reading, as an honest outage would.
