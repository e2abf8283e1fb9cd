# Bug 385: a command that had failed stayed live for days

**Found by** an independent test of keys and membership.

**How it showed.** `basin swap` ran out of time beside a waiting step. Its swap was enacted when the newcomer started.

**Cause.** A list has one expiry, which was that of the earlier orders.

**Fix.** After any failure the command signs a list with only the earlier orders, and waits for its adoption. If that fails too, it says until when its orders may be carried out.

**Tests.** In `authority/draft/tests.rs`: `a_failed_command_leaves_only_the_earlier_orders`.

**Cost.** A failure takes up to 10 s longer. A command that is killed takes nothing back.
