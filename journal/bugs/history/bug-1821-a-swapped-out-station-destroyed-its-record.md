# Bug 1821: a station that was swapped out in an outage destroyed its record

**Found by** a reading of the code against the promises.

**How it showed.** A station was cut off through a crest, and swapped out for that. When its link came back it destroyed its identity, and no witness had the crest. That happened with or without `retire`.

**Cause.** It left as soon as it was shown the erasure. Witnesses also took no record from a station that they no longer admit.

**Fix.** It erases its shares at once, and keeps its identity until three witnesses have its record, or none has taken any for a day (`station/leaving.rs`). Witnesses take the record of a station that left within 60 days, for the epochs in which it had a seat.

**Test.** `a_station_that_was_swapped_out_in_an_outage…` and `a_leaver_whose_record_nobody_takes…` in `crates/adversary/tests/cut_off.rs`.

**Cost and what is left.** For 60 days, a thief of a leaver's identity can add a report to a past epoch in which that station had a seat and gave none. Before, that took one lying witness as well.
