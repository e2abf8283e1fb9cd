# Bug 2095: `verify` refuses a dam's own MQTT messages once one has quality 6

**Found by** an independent test of the dam's MQTT messages.

**How it showed.** A subscriber saves a dam's messages while too few stations are left to sign, as in a flood. `basin verify` stops at the first message with a `bracketed` level: "malformed … it has a level, but is not marked signed". It returns 1, and checks no later reading. history.md says that it takes a dam's MQTT messages.

**Cause.** `check_plain` in `lines.rs` refuses any nested object that has `level_mm` without the status `signed`, and `bracketed` is one.

**Fix.** `verify` takes `bracketed` out of a dam's message, checks the rest, and says that no signature covers that level. A signature inside `bracketed` is still refused.

**Test.** `test_a_dams_messages_of_quality_6_are_verified`.
