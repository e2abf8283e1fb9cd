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
In CAP a message ends only those that it names, and a name that has been ended cannot warn again. Two relays that hold different stretches of readings cannot tell one flood from two, so they must choose different names.
The relay that survives sees the same whichever stretch the lost one held, so it would have to name them all.

**Tried, and undone.** Each of these passed that test, and left a flood with no warning, which is worse.

- Each message referenced every epoch since the warning that it replaced. After a day's flood the all clear had 1.1 MB. And it spent the name of a relay that had missed the lull before a second flood:
  `a_relay_that_has_missed_a_lull_still_warns_when_the_other_is_lost` failed.
- Warnings were named by their hour and stage, which every relay can derive. A second flood in that hour was dropped as a copy: `a_lull_that_a_relay_learns_of_late_…` failed, and five more.

The fix of [bug 126](bug-126-another-sender.md) does not carry over. There the unseen name is one reading, which every relay can work out. Here it may be any reading of the flood.
The same holds if the relay lives and the cache does not ask it again: its `Cancel` reaches nobody, and the other relay sees no difference.

A warning that expires unless it is renewed was only weighed. It lapses in a flood when its relay is lost, and silence must not be an all clear.

An emptied relay sends the all clear for a flood that ended while it was down only once it has fetched the history. A `Cancel` reaches only those who read that relay again.
Relays whose stages are changed during a flood may name that one warning differently, and each cancels its own ([bug 77](bug-77-restaged-alerts.md)).
