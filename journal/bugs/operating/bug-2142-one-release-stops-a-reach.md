# Bug 2142: one release could stop a reach

**Found by** an earlier test, and listed as a known issue.

**How it showed.** Offered to `'*'`, a release was installed at every station within about an hour. One that failed after its trial, or gave no signature shares, stopped the reach.

**Cause.** Only the operator's steps bounded it, and no trial asked for a share.

**Fix.** Three things.

- `publish --fleet` refuses a step with more new stations than a reach's margin. The option cannot be required without breaking the manual's command, and the authority's machine cannot ask the witnesses.
- So each station also counts for itself: its reach must be able to sign without the stations that have run the release for under a day. That holds however the release was published.
- A restarted station is asked for a share ([bug 2146](bug-2146-a-station-without-shares-is-ok.md)), so a trial finds a release that gives none.

**Tests.** `test_publish_offers_a_release_to_no_more_new_stations_than_the_margin`, `test_no_reach_comes_to_depend_on_a_release_that_has_run_for_under_a_day`.

**Cost.** A rollout to 30 stations takes two days at least. A fault that shows after more than a day is found by no step: until it shows, that release and a sound one look the same.
