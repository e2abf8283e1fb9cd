# Bug 85: a reach that was commissioned anew kept the stolen key, and made no other

**Found by** a tester of the operator's tools.

**How it showed.** After the steps for a theft, every process started, no founding began, and nothing said why. The sites' `identity.r01.pem` all agreed, and were the stolen key.

**Cause.** [Bug 18](../disks/bug-18-foreign-data.md) tied `data/` to a charter, but not a node's pinned key. A node that has a pin takes no part in a founding, and the steps did not name the file.

**Fix.** A node writes its charter's digest to `identity.r01.charter`. It refuses to start with a pin that is marked as another charter's, and names the files. The steps name them too.
A pin that has no mark is taken, since a newcomer is given one by hand. A member that has a pin and has heard of no founding in 30 s warns of that.

**Tests.** `a_reach_that_is_commissioned_anew_refuses_the_old_pin_and_makes_a_new_key`, `k4_a_node_with_a_pinned_key_and_no_word_of_its_founding_says_so`.

**Cost.** One small file for each reach, beside the identity.

**A tester of the fixes** emptied the mark. The node then refused to start, and advised deleting a good pin. A mark that is no digest now counts as none, and is written again.
The test is `a_damaged_mark_does_not_make_a_pin_another_charters`.
