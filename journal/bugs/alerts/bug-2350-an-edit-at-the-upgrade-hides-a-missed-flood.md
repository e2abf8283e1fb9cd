# Bug 2350: an edit at the upgrade hides a missed public flood

**Found by** an independent test of the notices.

**How it shows.** A relay of 0.3.0 is stopped, and a flood comes and goes. The relay is started with the new program, and with `hysteresis_mm` changed from 100 to 90. The agency hears of the `notify_only` crest, but gets no alert of the public flood. Without the edit it gets both. That breaks P131. The runbook's new rule names no such exception.

**Cause.** Data format 10 has no edition, so `unknown_until_ms` hides every public change before the start, whatever was edited.

**Fix.** That release did save the stages that were last in force, in `stages.json`, and the digest of its settings with its alerts. If those stages give that digest, under any `status`, they become the first edition. To judge the absence by the new settings instead would have made a flood of a lowered stage.

**Left.** An edit of `title`, or of `[alerts]` other than `status`, in the same stop. No digest then matches, so nothing shows whether the missed flood was real or an exercise.

**Test.** `an_edit_at_the_upgrade_neither_hides_a_missed_flood_nor_makes_one`. The scene was also run once with the program of 0.3.0. That showed a first fix to be too narrow: a relay of that release which has never posted a notice has saved no `judged_ms`.
