# Bug 594: a killed command's steps stayed live beside earlier orders

**Found by** an independent test of keys and membership.

**How it showed.** With a planned swap waiting, `basin swap` was killed. Its own swap was enacted hours later.

**Cause.** A list has one expiry, and must last as long as the earlier orders that it repeats. Only a command that lived to fail took its steps back.

**Fix.** Such a command signs its withdrawal beforehand and gives it to a second process, which sends it if the command's lock comes free first. Three other ways were rejected. An expiry for each step changes the signed format. A short list that is renewed at the end loses the earlier orders, such as an eviction, at a kill. Catching signals misses SIGKILL.

**Still open.** If the whole machine dies, nobody sends the withdrawal: `known_issue_a_step_beside_earlier_orders_lasts_as_long_as_those`.

**Tests.** `a_killed_command_leaves_only_the_earlier_orders`.

**Cost.** One more list number and one idle process, for each reach that has earlier orders.
