# Bug 2040: a link that was lossy but not full made idle witnesses park for good

**Found by** an independent test of the load.

**How it showed.** Every path lost 7 to 10% of its packets, and every epoch was on time. Then most reaches were late for ten epochs, by a blackout or by two dead witnesses. All witnesses parked, and one or two of 12 reaches were on time for over 100 epochs.

**Causes.** Any loss of over 3% got the blame for late reaches. At two places a review has few packets, so the loss seemed to rise again and again. And the way out compared the traffic with a peak that was itself reset to the traffic of two places.

**Fix.** The witness learns the loss that is usual while all are on time, or while it has parked and far fewer packets come (`parking/usual.rs`). Only loss well beyond that counts, with a margin for few packets. If the loss that it has parked for turns out to be usual, it serves every reach at once.
The peak is never lowered. The link's respite and the search for the least loss are gone.

**Rejected.** To leave out reaches that hear no stations would not do. For its first two periods a blackout looks like a full link, and the witness must decide within one.

**Wrong guesses.** The least of six means of one period was too low under loss that swings. And a witness with only one mean took the draining of a full link for its usual loss.
The worst was that any loss while parked is usual. That passed every model, but a real full link took so long to empty that the witnesses gave up parking. They signed 4% of its capacity, and nothing in the 20 epochs after it.

**On real processes.** After the blackout no epoch was late in two runs, of 432 and 240, and no witness parked. A lasting full link still carried 14% of its capacity, in one run.
After two witnesses' absence, none of 240 epochs was late at 7% loss, with the rule before the last wrong guess was mended. At 10% loss and the kept rule, 62 were. A witness has no usual figure after its start, so both parked, for under eight epochs.
A first run of that second scene never recovered, though no witness parked. Two other basins were late on the same four cores then.

**Tests.** `l3_the_loss_of_a_link_that_is_slow_to_empty_is_not_taken_for_usual`, `l3_loss_that_did_no_harm_is_not_blamed_for_a_blackout` and `l3_the_places_come_back_if_parking_does_not_end_the_loss`.

**What is left.** Two witnesses that restart on a lossy link can cost five epochs, as above. No test shows that. Loss that begins within eight periods of such a spell still parks reaches, for six periods or more. A link that fills on top of 30% usual loss is noticed only at 63%.
