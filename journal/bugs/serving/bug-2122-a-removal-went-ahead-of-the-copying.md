# Bug 2122: a removal went ahead of the copying of spare reports

**Found by** a reading of the code against the promises. It is what bugs 1820 and 2010 left.

**How it would show.** While the relays are away, witnesses are replaced one after another. A newcomer says that it has the reports when it has not, and the last witness that has them leaves.

**Cause.** A witness called the copying finished after an hour, whatever it had got, or once every peer had failed four times, even if it had got nothing at all. A reach of under three pages did not wait for that word.

**Fix.** No time and no failure ends the copying until the witness has everything that a quorum holds. So each removal leaves three witnesses with the reports, and the next leaver holds no last copy, dead or alive.
For the other peers the hour now counts from the last 1,000 new reports, and a try that brought reports is no failure. Every founded reach waits for the word.

| Option | Verdict |
|---|---|
| Wait for the leaver without a limit | A dead or lying witness could not be removed |
| Any new report renews the hour | A liar hands over one an hour |
| A longer limit | It moves the loss, and delays the removal of a stolen witness |
| **A quorum without a limit, and the rest while they bring much** | Built |

**Cost.** A young reach's removal of a dead witness takes four more periods. A removal now needs the witnesses to reach each other's HTTP ports, as the manual demands anyway. A lying witness with lying stations can forge 1,000 reports an hour, and then only `despite-lacking-history` ends the wait.

**Left, with no cure.** A report that only the leaver has ever held is lost if the leaver is cut off for four tries. The others see the same when it is dead and holds nothing, and then the removal must go ahead.

**Tests.** The three in `crates/basin/src/upkeep/spares/tally.rs`, and `r4_a_removal_waits_until_two_that_stay_hold_the_history`, which now has a reach without a page too.
