# Bug 1122: the duty officer heard of a real flood only as a test

**Found by** an independent test of the manual's procedures in the field.

**How it showed.** `status` went from `Test` to `Actual` in a flood. The public warning was issued again, and the standing `notify_only` stage was not. A restart also held a lowered stage against the past, and a stage that was mistyped too high was posted as fallen below.

**Cause.** The outbox remembered the stage's name, and not the settings by which it had told of it.

**Fix.** It keeps each notice's status and level, and the time from which the present stages apply. A stage's id now ends in a checksum of its status and stage, so one id is one notice.

**Tests.** `a_stage_that_was_told_as_a_test_is_told_again_when_the_notices_become_real`, `a_stage_that_is_moved_is_neither_held_against_the_past_nor_called_fallen_below`.

**Cost.** While relays of two releases run side by side, a change of stage has two ids.
