# Bug 27: a welcome outgrew a message, and was dropped without a word

**Found by** the reviews of the last release.

**How it showed.** One witness was down for 18 minutes, while a liar prevoted and never precommitted. The other two took a lock in every epoch. All of those went into one `Welcome`,
which passed 256 KiB and was dropped. The witness never caught up, and the reach stopped for good.

**Fix** (B2).

- Locks go only to witnesses, by the same windows as outcomes, and only the newest on each epoch. Of the log's locks only the next slot's goes, to a greeter or a leader.
- Liars can pad a lock or a permit to 5 KB in the largest reach, and 72 of those do not fit. So a window is halved until it has at most 64 KiB, in a welcome and in an answer.
- A node that is about to send a longer message raises the alarm instead.

**Tests.** `c5_a_witness_catches_up_past_twenty_minutes_of_locks` in `adversary/tests/long_outages.rs`, which the review saw fail on 6cf2866.
`protocol/src/node/size_tests.rs` builds the longest message of each kind for 64 stations and 16 witnesses, with the longest names and everybody's signatures, and has a real node answer with 144 padded locks and permits.
So no charter needs refusing.

**Cost.** A greeting after such an outage takes several round trips. No message has a new form.

**Left.** A record lists every unerased sharing and barred dealer, and nothing bounds those. The test has 800 and 128. With many more the alarm is raised, and `retire` is the remedy.
