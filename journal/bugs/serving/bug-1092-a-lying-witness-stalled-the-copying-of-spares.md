# Bug 1092: a lying witness stalled the copying of spare reports

**Found by** an independent test of liars.

**How it showed.** A liar answered each question after 4.5 s, with nothing. After 60 s a new witness lacked the reports of four of six reaches.

**Cause.** One task asked one witness after another.

**Fix.** Each witness is asked by a task of its own. Once one has filled a gap, the others are asked for the seats that it left out. Witnesses that have left within a day are asked too, since they may have the only copies. That last part has no test.

**Tests.** `test_a_witness_that_stalls_holds_up_no_copying_from_the_others`.

**Cost.** Up to four answers are checked at once.
