# Bug 1721: a slow witness was sent each report several times

**Found by** an independent study of overload.

**How it showed.** A saturated witness received 70 repeated packets for an epoch of a reach, against one in calm.

**Cause.** A sender's first retry went by the round trip that a third of the last eight lay below. That ignores a radio's stalls, as it should, but it took six slow answers to notice a slow witness.

**Fix.** The sender tells a slow answer from a loss by the time since the latest copy, and waits longer after one slow answer, or after two over a radio. The first slow epoch still brings its copies.

**Test.** `a_witness_that_stays_slow_to_answer_is_soon_sent_each_report_once` in `crates/transport/tests/simulated/datagrams.rs`.
