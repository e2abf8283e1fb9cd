# Bug 156: a slow clock cut the greeting short

**Found by** a tester of the core, on real processes. Nobody lied, and every station kept its disk.

**How it showed.** A reading was signed over 72 epochs after the last page. Three witnesses then started on empty disks, with clocks that were a day behind for 8 s.
Once the clocks were right they called that epoch `missed`. The stations refused the page, so no page came again.

**Cause.** An answer to a greeting comes in parts. A node stops asking once the next part is over 72 epochs ahead of its clock, since clocks that were ahead may have settled years to come.
It then counted the peer as wholly heard, for good. By a slow clock, that is after the first part.

**Fix** (C5, `Greeting::take_up`). The node remembers where it stopped. Before each event a witness looks whether its clock has come near, and if so the peer is unheard until it has told the rest.
It also moves the date of its own loss on before each event, and no longer after it has voted.

**Test.** `c5_a_witness_whose_clock_was_behind_hears_the_rest_of_each_answer`, with a safeguard. The tester's two cases pass.

**Cost.** None while clocks are right. After such a step, votes on old epochs wait for the rest of the answers. No format changes.
