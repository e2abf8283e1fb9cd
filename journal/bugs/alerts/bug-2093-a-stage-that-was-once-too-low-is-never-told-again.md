# Bug 2093: a duty stage that was once set too low is never told again

**Found by** an independent test of the notices.

**How it shows.** The river stands at its ordinary 1,000 mm. A `notify_only` stage is set to 600 mm, by a typing error or for a trial, and is told. It is put back to 6,000 mm. A later flood of 6,500 mm causes no notice of that stage, and neither does its end. A restart changes nothing, and nothing warns the operator. That lasts until the river falls below 500 mm, which it may never do. Stages that are stated too low for a new datum, and then mended, do the same. It breaks P131.

**Cause.** `Teller::observe` holds a stage that was set higher for as long as the river is at `Turn::said`'s old level, with no time limit. The real crossing then changes no stage.

**Fix.** A told stage is [remembered whole](../../relays/settings-in-force.md), with its level. The low stage stands only until the river reaches a stage at or above that level, which is then news. The hold needs no expiry, since it hides nothing.

**Test.** `test_a_flood_is_told_after_a_stage_was_once_too_low`.
