# Leaving a view out

## The problem

A first bid merges every view that its author holds. A lying witness can show each honest one another view, so that their bids differ, and then withhold its own.
The four honest witnesses then need a second turn, which begins 2Δ later. The liar can also keep them all waiting Δ/2 for its view. Together that is 400 ms in any epoch that it picks.

## The options

| Option | Result |
|---|---|
| Bid the median as soon as a quorum has bid | Not built. The liar shows its bid to some just before they do, and the medians differ again |
| A leader rules on the median | Not built. A witness that has chosen by the liar's bid can disagree with an honest leader that was shown another, and then the prevotes split |
| Bid one level for each quorum of views | Not built. The liar's vote can complete different entries at different witnesses |
| Blame the witness whose views differ | Not built. A view signs only its authors, and a view that is kept from some proves nothing |
| **Leave out one witness's view, and move on after a slow choice** | Chosen. It needs no proof, and stops by itself at the liar |

Any quorum of views already makes a valid bid, so the rule changes no condition of range or uniqueness. A reach with a view left out bids as one with a dead witness does.

## Keeping in step

Our first design adopted the second highest count that any witness claimed. On paper a liar could then have its own seat skipped: it makes two honest witnesses move, and the split makes the next epoch slow too.
So a witness joins a wish that two have, moves only with a quorum, and blames nothing on a move for two epochs.
The model in `agreement/left_out.rs` plays 2,000 random games, in which the liar chooses who is slow and what it wishes. It is always left out for good, after at most 20 slow epochs.

At first every slow choice counted, and each had a wish sent. On a fiftieth of a processor that made 5 epochs of 12 late, where the test allows 3. To count a missing view or differing bids made 6 late. Now a choice counts only if the first bids differed, which passes.
The figures below are from before that change. The gain beside `patient` liars came from not waiting for their view, so expect it to be lost.

## What it gains

These are single runs of `basin-sim measure --links field --warm-up 30 --first-seed 7000`, with the allowance and without the unanimous permit. "Before" is the same build with nobody left out.

| 14 stations and a witness | Epochs | p50, before and after | p90 | p99 | A witness's KB an epoch |
|---|--:|--:|--:|--:|--:|
| `worst`, which splits the bids | 600 | 954, 629 | 2,276, 1,777 | 2,882, 2,729 | 234, 162 |
| `patient` | 6,000 | 595, 517 | 1,662, 1,534 | 2,710, 2,540 | 153, 151 |
| `patient`, taking turns and reporting at 900 ms | 1,500 | 1,368, 1,295 | 2,310, 2,225 | 3,093, 3,050 | 152, 151 |
| `patient`, in a flood with a spread of 450 mm | 600 | 2,631, 2,631 | 3,427, 3,427 | 4,361, 4,361 | 237, 236 |
| Nobody lies | 1,500 | 461, 461 | 546, 546 | 1,307, 1,307 | 127, 127 |

Every epoch was on time, so these runs are too short to count late ones. In the flood this liar costs no time either way: the median was 2,641 ms in 120 epochs with no lying witness.
Among sleepers with ten times the stalls, 4,000 epochs had no reading out of range, before or after.

## What is left

- The liar is not left out until it has made up to 20 epochs slow, and it chooses which. A slow choice with another cause moves the rule on, and gives the liar those epochs again.
- A liar that is not left out can keep the others waiting Δ/2 for its view for ever, as long as it does not split their bids.
- Where bids often differ for other reasons, the rule keeps moving, and the liar is left out in one epoch of five.
- While a level is in doubt, a bid also takes reports that no view has. Lying stations can split those bids without a witness.
