# Bug 190: the test of a witness that lies about the present failed by chance

**Found by** CI, and traced by an independent review.

**How it showed.** `test_a_witness_that_lies_about_the_present_changes_no_answer` failed 3 runs of 60: one of the three lies was never seen.

**Cause.** A round of questions ends at its third answer, and the liar tends to answer last. Twelve epochs gave each lie only a few samples.
The test also asked for `latest` without waiting for a first reading.

**Fix.** The test waits for the first reading. It keeps every assertion, runs for at least twelve epochs, and goes on until it has seen all three lies. It fails after 180 s.

**Test.** The same one, in `interop/test_the_present.py`. The product is unchanged.
