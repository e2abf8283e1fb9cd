# A station's share is its vote

**The problem.** A station used to echo, vote and decide before it gave a share. Its decide made the stations' guard last: a permit carried 16 decides, so any holder could sign it at any time.
With the decides gone, the share itself must be withheld whenever another level may have been signed. That must hold across restarts, emptied disks, rosters and late signing.

**The rule** is A6: check, echo, wait Δ, share. The design's model covered neither rosters, nor disks, nor clocks. Building it showed six gaps. Each has a test in `station/signing_tests.rs`.

| Gap in the design | How two levels would be signed | The rule now |
|---|---|---|
| "Only rosters that R3 allows count" | Three liars hide an enacted roster, and have a level signed under the roster two before it. They reveal the roster, which disallows that proposal, and ask for another level | A saved proposal counts for good. A new rival is ignored only if the roster that retires it was known Δ before the tick, or at the start |
| "R2 no longer bars echoes" | Liars show one station a roster and a proposal under it. The echo overtakes the roster, and the honest witness cannot check it | The echo waits until the roster has been known for Δ. To refuse the epoch, as before, would leave a permit unsigned and stop the reach (C6) |
| "Echoes never wait for a disk" | Every message waits for earlier writes, and a lying witness can cause one just before its proposal. A 50 ms sync would leave 100 ms of the wait | The wait begins at the first wake after the echo. A driver wakes a machine only once its messages have left |
| "Δ after the echo" | A wall clock steps ahead. Or a paused station reads a call before the rival that is queued behind it | The wait goes by the monotonic clock, and ends only at a wake, after the mail |
| A witness answers with the page's record | Three liars fork the log, and the station's log refuses that record | The station checks the record by itself, and remembers where its pages end |
| "K4 no longer bars echoes" | A station without the founding's record cannot check the reading with which a witness answers | It echoes nothing until it holds that record. The old wait of two rounds after it is gone |

**Two wrong guesses,** which a review of the code found (`attacks/old_rosters.rs`):

- "A saved proposal counts for good" could stop a reach. A station that was off during two swaps of witnesses saved a rival that the retired keys had signed. It refused that epoch, the witnesses ignored its reason, and C6 waited for ever.
  Now a refusal that any roster's quorum has signed ends that wait. To drop such rivals when the rosters come would reopen the first gap. So a node takes no proposal that is over two epochs ahead, where it took 72.
  The price: whoever holds a retired quorum's keys can let later readings overtake an epoch that is still unsigned.
- A station kept its reports for scoring under each roster that R3 allows, and scored the longest list. One lying witness could fill the list of the roster before, and so hide a gauge that was a metre off. Only the epoch's own roster counts now.

**Past epochs take turns.** Three liars could keep hundreds of epochs open, and then propose them all. Each echo has about 200 bytes for each witness, so the last would wait out its Δ in the radio's queue. A station now echoes one past epoch in 2Δ.

**Calls are kept.** A coordinator calls as soon as it has the permit, which is during the wait as a rule. To drop such a call would cost a round trip, so a station keeps 16 for each coordinator, until the tick after next.
That also covers a call that overtakes its proposal.

**Syncs.** `strace` on a station of six, over ten epochs, counts three syncs an epoch, before and after: the epoch that it will report, the proposal with the permit, and the reading.
The second now falls inside the wait. Two ways to save one were considered, and neither was built:

- To save the permit only if the reading is late would let a lying coordinator hold a signature that no station remembers.
- To save the next epoch's number with this epoch's permit is safe. But every restart would then cost the next epoch's report, where now only one in the last twentieth of a period does.

**What went.** The voter (496 lines), the decide, the belated station of T1, and the waits of K4 and H2 before voting. `station.rs` became nine files.
