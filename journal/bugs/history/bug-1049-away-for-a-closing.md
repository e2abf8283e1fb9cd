# Bug 1049: a node that missed a closing never got the last readings

**Found by** an earlier test, and listed as a known issue.

**How it showed.** A node that came back over a day later said `unknown` of them. One with an empty disk got nothing, and a station kept its identity.

**Cause.** After a day a node rested as soon as it learned of the closing. Witnesses at rest answered no greeting, so an empty node never learned where the history begins.

**Fix.** Erasing and resting are two steps. The secrets go when they did, and the node rests once it has the history or has tried for 24 epochs. Witnesses at rest answer a member's greeting, with their locks. A station that has destroyed its identity goes on fetching over HTTP, even if it has the last page.

**Tests.** `o16_nodes_that_were_away_for_two_days_get_the_last_readings_too`, `o16_nodes_that_come_back_empty_after_the_closing_get_its_history`, `nodes_that_missed_the_closing_and_lost_their_disks_get_the_history`.

**Cost.** In a reach that never got its last page, a witness dials the others for 24 epochs after each start.
