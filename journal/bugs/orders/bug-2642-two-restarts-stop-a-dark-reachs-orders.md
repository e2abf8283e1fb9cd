# Bug 2642: after two witnesses have restarted, a dark reach takes no order

**Found by** an independent test of the operator's tools.

**How it showed.** All stations of a reach were off. Two of five witnesses restarted, one at a time and many epochs apart, as in any upgrade. A `close` and a `set` then ended with `gave up waiting for the witnesses to adopt its orders, with 5 witnesses answering`. After one restart both work.
So a reach that a flood has destroyed cannot be closed. One restart and one dead witness do the same, and the dead one is then replaced in every reach but the dark one (P40). The order of [bug 2152](../operating/bug-2152-a-dark-reach-held-up-a-change-of-format.md) needs the same log, and was not tried.
`fleet` shows all five as `votes`, and after two pages advises `basin recover`. Neither `basin vouch` nor a recovery with `--despite-lost-stations` helped.
The known issues list this only for three restarts and ordinary swaps. keys.md says that a restarted witness is sure after two epochs.

**Cause.** By rule 3 of C5, a restarted witness votes on the log only once 16 stations have answered. Only a `rebuild` lifts that (K9), so two restarts leave no quorum.

**Why it stays.** The cure is to lift that wait for some lists, which changes who may vote on the log. The stations' answers are what shows a witness that was put back from a copy the records that it has lost. So the change needs a model first, and it has not been tried.

**The way out.** Close the reach before the restarts, or rebuild it after them. keys.md has the steps, and `may-restart` points there. `send` and `fleet` still do not name the cause.

**Tests.** `test_known_issue_a_dark_reach_takes_orders_after_two_restarts`, and `test_a_dark_reach_is_closed_after_restarts_by_way_of_a_rebuild` for the way out.
