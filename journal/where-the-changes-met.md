# Where the changes of 0.3.0 met

A dozen changes were built side by side, each with its nearest tests. These faults showed only when every test ran on all of them together.

| Seen | Cause | Mended by |
|---|---|---|
| **A false `missed`,** in the attack on the bridge between two rosters, with one liar and one emptied disk | A new rule let three answers restore a forgotten epoch, so that two reinstalled witnesses of five would not wait for each other. It counted them in the epoch's roster alone. The lost lock was of the roster before, and none of the three was an honest member of its quorum | Counting in both rosters that R3 allows. The price is the old wait, until the next roster after a change of witnesses |
| A witness with a mark of format 5 could vote for a level over a lost lock on `missed` | That mark has no verdict, and its test had been given another round | Reading a later round as unknown, and restoring the test. Marking it as `missed` was the first idea, and would have let the witness swear over a lost level |
| `fleet` never said `basin vouch` beside slow radios | Vitals carry one warning, and advice came first | Ranking them |
| A relay that refused its charter had already written its key | The order of its start | Making the key last |
| A new bound on a crowd's harm failed now and then | It was set at 240 stations from a wrong figure. Fifteen runs served 239 to 256 | A bound of 200 |

**The judges** gained two demands and two excuses. Two faulty witnesses of five may cause no second reading, false `missed` or fork, and no reading may come to exist after a later one.
A keeper vouches for a witness that asks, but only where a liar's silence can leave too few that are sure. And an epoch may stay undecided beside a faulty witness, if an honest one had locked its level.
That excuse should go when the case is mended. At first it covered any epoch with a proposal, until the check of the replaced tests narrowed it.

**A lead that was not confirmed.** A relay might drop old reports on a scale whose calibration has no voucher, if it copies them before it learns that roster, and still sign a receipt.
With recent reports a test passed on the unchanged code, since the gap is asked for again. Reports that are over a day old were not tried.

**The cost.** The shipped code grew by about 8,000 lines, tests inside its files included, though the conversion of stages, the deputy, the counters of C6 and the guesses about disks and traces went.
Most of the growth is the rebuild, the bracket, the challenge, receipts and the record of an outage.
