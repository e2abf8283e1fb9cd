# Bug 2411: in a parked reach, a reading that is held back stays `unknown` until the next turn

**Found by** an independent test of the fix for bug 1850.

**How it showed.** A witness was down for one turn of a parked reach without a datum. After its restart it held the turn's readings, and called them `unknown` until the next turn, with all five witnesses up. Before the fix it gave them within 0.2 s.
A station that was paused over a turn did the same with the last reading, after one turn of two. It passed `/healthz` meanwhile, and gave the reading before that as `latest`.

**Cause.** Only a later proposal or a quorum's answer about the present lifts a doubt. A parked reach has no proposals, a parked witness drops `Event::Asked`, and it answers no `AskPresent`.

**A fix to try.** Let a parked witness ask and answer about the present, as it answers greetings. Or take a quorum's greetings as the proof, since they answer a nonce and name the newest roster.

**Test.** `test_a_witness_that_missed_a_turn_gives_its_readings`.

**Fix.** The gate that caused it [was removed](../../relays/proofs-of-a-datum.md#why-it-was-removed).
