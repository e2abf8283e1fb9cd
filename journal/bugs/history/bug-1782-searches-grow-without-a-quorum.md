# Bug 1782: without a quorum of witnesses, the searches grew

**Found by** an independent test of the limits, as a lead: with two witnesses dead, the others' CPU rose by two thirds over 2,000 epochs.

**How it showed.** One reach of four stations at a period of 120 ms, in one run. From the first 250 epochs to the eighth, its traffic rose from 54 to 125 KB an epoch, and a witness's workers from 12.8 to 16.0 ms.

**Cause.** Nobody has the outcomes of such a stop. The search for old history asked every peer for each page of it in turn, and rested only two periods after a pass.

**Fix** (H1, `history/search.rs`). That search ends two pages after the node's newest outcome. The search for recent epochs covers the other end, and whatever it finds opens the rest.

**Test.** `h1_nodes_ask_no_more_as_the_time_without_a_quorum_of_witnesses_grows`.

**Cost.** A node may lack outcomes that follow 144 undecided epochs and come before a stop. It fetches those unasked only once the stop is over.
