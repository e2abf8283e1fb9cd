# Bug 147: permits piled up, were fetched again and again, and drained slowly (partly open)

**Found by** a tester of the core, on real processes.

**How it showed.** Nobody lied. 15 of 30 stations were down, and one of them was swapped, so 16 agreed but 15 could sign. Each epoch got a permit, and stayed `unknown`.
After six minutes a station moved 195 KB an epoch, and had used up its ration at every witness. So one that was emptied had its share only after 14 s.
With 5 stations, 182 permits took 34 s to sign once a holder was back.

**Cause.** An epoch with a permit has no outcome, so every node kept asking for it (H1), and each answer held the same permits.
A station gave a coordinator a fixed number of shares an epoch, however many readings they completed (S3). And a coordinator took up the next permit only 2Δ after the last was signed.

**Fix.** A request names the permits that the asker holds, and the answer leaves them out. Not to ask at all would be simpler, but a node that missed the signature would never get it.
A share counts against the allowance only until its reading is signed. A lying coordinator so gains one allowance for each permit, which it has always had when each epoch has one.
A coordinator takes up the next old permit at once. It still works on four at a time, the newest first.

**Tests.** `adversary/tests/piled_permits.rs`, and two safeguards. On real processes, with 5 stations and a period of 1 s, 188 permits are now signed in 2 s.

**Cost.** One new message, `FetchMore`, in version 7 of the wire format. While a pile is signed, stations give shares as fast as their links answer.

**Left.** Each reading takes its own signing, of two round trips. So a pile takes time in proportion, and no pace brings every pile within 30 s.
`s4_a_pile_of_any_height_is_signed_in_thirty_seconds` is expected to fail, with 900 permits on cellular links.

A tester of the fix measured `lte-m` in the simulator, with 30 stations. Only about 8 permits are signed there in 30 s, with or without the faster pace.
