# Bug 1308: the runbook's record of a newcomer's gauge stayed empty

**Found by** an independent test of use in the field.

**How it showed.** `basin gauge --csv --every-ms 60000` said that a rising river had not moved.

**Cause.** A change is dated by the sample before, which was older than `max_age_s`.

**Fix.** `basin gauge` asks such a gauge at least every 5 s, whatever it prints.

**Tests.** `test_a_record_may_be_slower_than_the_gauges_maximum_age`.

**Cost.** As many reads as a station makes.
