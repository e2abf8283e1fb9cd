# Bug 1601: history did not come back from a relay after a long outage

**Found by** an independent test of the fix for bug 1093, which leaves this case as it was.

**How it showed.** Every station and witness was emptied, and came back 300 epochs later. The relay had the old readings and their page. They stayed `unknown` at the witness, and no further page was signed. Without the outage, they came back.

**Cause.** `run` in `upkeep/lost_history.rs` asks the relays only if `newest_lacking` is the same at two looks. Once the last page is over 144 epochs old, that is the epoch 144 before the present, and it moves with the clock. By the code, a relay that is away for so long has the same effect.

**Fix.** A look counts as no progress if the epoch of the last look is still lacking, whatever has become due since.

**Test.** `test_history_comes_back_from_a_relay_after_a_long_outage` in `interop/test_lost_history_after_an_outage.py`.

**Cost.** While a reach signs no page, each witness asks its relays for every lacking page once in 120 periods. A new gap beside an old one that nobody can fill now waits up to 120 periods for the relays, where it waited 24.
