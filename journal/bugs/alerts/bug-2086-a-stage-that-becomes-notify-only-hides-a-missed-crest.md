# Bug 2086: a missed crest is untold if its stage has become `notify_only`

**Found by** an independent test of the notices.

**How it shows.** A relay is down during a crest above the public stage `Major`. That stage gets `notify_only = true`, as in step 6 of notify-the-agency.md, and the relay starts. The agency hears only of `Flood`, though both the former and the present settings tell of `Major`. The opposite edit works.

**Cause.** The public walk no longer has the stage, and `Ledger::former` holds only the stages that were `notify_only` before.

**Fix.** [Each epoch is judged by the settings of its time](../../relays/settings-in-force.md). The crest is told as the public alert that it was then.

**Test.** `test_a_missed_crest_is_told_though_its_stage_has_become_notify_only`.
