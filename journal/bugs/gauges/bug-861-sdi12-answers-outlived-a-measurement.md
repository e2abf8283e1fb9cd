# Bug 861: SDI-12 answers outlived the measurement that asked for them

**Found by** an independent test of the connectors.

**How it showed.** An adapter queued commands and was slow for a few of them. The temperature was then read as the level, with right CRCs: 14,500 mm for 3,412, in 24 of 60 timings.

**Cause.** Each measurement began with no answers owed. After one that had failed, the next took its answers, repeats included.

**Fix.** The port counts commands that are unanswered. After a failure that asked for values, the next measurement first waits for those answers, or for 8 s of silence. None of the 60 timings is now wrong.
The first version took a service request for an answer, and a second test had 19 of 60 wrong from a sensor that sends them.
Using `aI!` as a marker was rejected: its answers can be late too, and a sensor that ignores it would never be read again. Refusing two equal parts was rejected too, since a dropped line also shifts the parts.

**Tests.** `the_answers_to_a_measurement_that_failed_are_not_taken_for_the_next`, which fails without the wait.

**Cost.** A sensor that dies in the middle of a measurement is asked again 8 s later.
