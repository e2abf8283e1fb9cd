# Bug 337: two signatures of one reading gave two alerts

**Found by** an independent test of the relay and its clients.

**How it showed.** After a failover, relay2's all clear did not name relay1's warning, which stood until it expired.

**Cause.** The identifier hashed a text that holds the signature, and relays may hold different valid ones.

**Fix.** The hash leaves the signature out, and alerts are compared by their headings.

**Tests.** `a_relay_ends_the_warning_of_one_that_holds_another_signature_of_its_reading`.

**Cost.** A relay that is upgraded in a flood writes messages of its own until that flood is over.
