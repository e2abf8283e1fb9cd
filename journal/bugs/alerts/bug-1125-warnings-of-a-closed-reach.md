# Bug 1125: a closed reach got new warnings for ever

**Found by** an independent test of the clients and connectors.

**How it showed.** A relay renewed its own warning every 30 minutes after the closing, and issued it again after any edit. The page said that the warning stood until a newer reading lifted it.

**Cause.** Only the common renewals stopped at the closing.

**Fix.** The alerts' time stops at the closing, and settings that are changed afterwards cause no message. The page says that measuring has ended.

**Tests.** `a_closed_reach_gets_no_message_that_is_dated_after_its_closing`, `test_the_last_warning_of_a_closed_reach_expires`.

**Cost.** None.
