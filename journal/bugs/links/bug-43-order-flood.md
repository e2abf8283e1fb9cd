# Bug 43: one host kept the operator out of every witness

**Found by** the reviews of the last release.

**How it showed.** A stranger posted orders with a name of 60 KB, on 115 connections to each witness. `swap` gave up with no witness answering.

**Cause.** The refusal quoted the name as 420 KB, and the pacer charged a whole answer in one turn, which was nearly as long as the commands wait.

**Fix.** A turn pays for 6 KB at most, and an order has 2 KB at most.

**Test.** `an_answer_that_comes_in_one_piece_takes_turns_too` in `archive/src/http/pacer.rs`. Under the first attack, a swap took 10 s.

**Cost.** None.
