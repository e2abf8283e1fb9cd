# Bug 1331: one witness's hanging name stalled a relay

**Found by** an independent test of the programs beside failing name servers.

**How it showed.** Lookups of one witness's name got no answer. With 64 reaches, 773 of a relay's 826 events were late or `unknown`.

**Cause.** Each retry of each reach held one of the 128 blocking threads for 20 s, and the disk's writes need the same threads.

**Fix.** There is [one shared lookup for each name](../../relays/one-lookup-for-each-name.md), on a thread of its own.

**Tests.** `requests_that_give_up_leave_one_lookup_whose_answer_serves_the_next`, in `crates/api/src/names/tests.rs`.

**Cost.** None.
