# Bug 2092: `/alerts.html` says for ever that an expired warning stands

**Found by** an independent test of the web pages.

**How it showed.** A reach closes in a major flood, or loses its stages and the river falls. Its warning is left to expire. Hours or days later the list still puts it first, in its colour, with "This warning stands." The overview has no warning. The list also errs the other way: if only the top stage is mistyped too high, it marks the lesser new warning as standing, and not the graver one that no message has ended.

**Cause.** `readable_list` in `alerts/feed.rs` takes a reach's last message for the standing one, and never looks at its expiry.

**Fix.** The list marks the warnings of `Given::in_force`, by which the pages go too. It is written anew each second, as the pages are, since a warning expires with no new message.

**Test.** `test_no_expired_warning_stands_in_a_reach_without_stages` and `test_the_list_keeps_a_warning_whose_stage_is_mistyped`.
