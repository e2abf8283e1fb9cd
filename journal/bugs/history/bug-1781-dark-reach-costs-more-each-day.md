# Bug 1781: a dark reach cost more each day

**Found by** an independent test of the limits. After 90 days without pages, one reach took 0.2 to 0.3 cores at each relay, and 800 KB a second.

**Cause.** A relay asked every source for every window that lacked a page, and rested 15 s at most. It did the same for windows without outcomes while the witnesses settled nothing.

**Fix** (`relay/src/mend.rs`). A long sweep first asks for the source's newest page and newest reading, and asks for none beyond those.
While no outcome is new, the relay rests once more for each window of the gap, and stops resting when one comes.
Longer rests alone would not do for pages. Those arrive all the time while a backlog is signed, which would end each rest.

**Tests.** `it_asks_for_no_old_page_beyond_a_witnesss_newest_…` and `while_nothing_is_settled_it_asks_no_more_often_…`, in `relay/tests/relay/questions.rs`.
