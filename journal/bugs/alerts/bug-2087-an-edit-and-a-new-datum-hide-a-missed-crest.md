# Bug 2087: an edit and a new datum together hide a missed crest from the duty officer

**Found by** an independent test of the fix of bug 1924.

**How it shows.** A relay is down during a crest above a `notify_only` stage. The datum changes, and `hysteresis_mm` is edited. After its start the relay posts the public alerts, and nothing of that stage. After either change alone it posts the stage too. The old datum's stages are still in the file.

**Cause.** The edit moves `ladder_from_ms` past the crest, so only `Ledger::former` can judge it. `Teller::new` drops that at a change of datum, and `on_another_datum` sets `former_place` aside.

**Fix.** [Each epoch is judged by the settings of its time](../../relays/settings-in-force.md). The saved settings hold the stages of every datum.

**Test.** `test_a_missed_duty_crest_is_told_after_an_edit_and_a_new_datum`.
