# Bug 464: a lying witness could pass on past keys without limit

**Found by** an independent test of the core.

**How it showed.** A lying witness passed on 1,400 keys a second, of 14 lying stations. An honest witness then used 100 times its processor time for that reach. No epoch was late.

**Cause.** A past key waited a period only if a station sent it (K1). Each was checked, saved, offered and erased.

**Fix.** A witness may hand over one key of an author in a period, unless the key is of the last five epochs. So that this cannot keep a leader behind the others for good, a witness holds a newer past key against a plan only after two more periods.

**Tests.** `k1_so_do_those_that_a_lying_witness_passes_on`.

**Cost.** For those two periods a lying leader can plan with an author's earlier key. That author then pleads.
