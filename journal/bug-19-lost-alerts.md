# Bug 19: no flood alert, or one that never ends, after a relay restarts or pauses

**Found by** the reviews of the last release.

**How it showed.** A consumer of the feed was left with no warning at 6.5 m, or with "Major flood" at 1 m, in five ways: restarts behind the cache, an old disk, an empty disk and a pause.

**Cause.** Alerts came from `latest` alone, so they and their identifiers depended on when the relay was up.

**Fix.** Alerts follow from every reading since the first, in order (`residents/src/alerts/book.rs`). While there are gaps, the relay goes by what it holds after 4 s.
Once it has all, it shows the common alerts and cancels those that it misnamed. It keeps its own if it has already spent the identifier of the true warning.
A first fix looked back a week and skipped gaps for good, so a slow fetch still left a warning standing, and lower stages replayed the past.
A reviewer of the second found that a misnamed warning outlasted its flood if the relay's data directory was emptied. The alerts are now kept in `pin_dir`, and readings older than those end none.

**Tests.** `interop/test_alert_faults.py` (the five cases), `crates/residents/src/alerts/tests.rs`, and `a_relay_remembers_its_warnings_without_its_data_directory` (`crates/relay/tests/relay/catching_up.rs`).

**Cost.** The feed can hold a CAP `Cancel`. A warning may wait 4 s behind a gap. A relay without its `alerts-r07.json` reads its whole history once. That file has a new form, and the old one is still read.

**Left.** If a relay is lost with its `pin_dir` before it has cancelled a misnamed warning, nothing ends that one (`a_warning_that_was_misnamed_ends_…`, expected to fail).
The true name is the flood's first reading, which that relay did not hold, and an all clear cannot reference every epoch. To wait for the name would hold back the warning, which is worse.
No fix exists within CAP, where a message ends only those that it names. The relay that survives sees the same whichever of the flood's readings the lost one held, so it would have to name them all:
1 MB for each day of flood, in a message for every phone. Two ways round that were weighed, and each can leave a flood with no warning.
A warning that expires unless it is renewed lapses when its relay is cut off. A name that is shared by a whole hour is spent by that hour's first all clear, so a second flood in it is dropped as a copy.
An emptied relay sends the all clear for a flood that ended while it was down only once it has fetched the history. A `Cancel` reaches only those who read that relay again.
Relays whose stages are changed during a flood may name that one warning differently, and each cancels its own ([bug 77](bug-77-restaged-alerts.md)).
