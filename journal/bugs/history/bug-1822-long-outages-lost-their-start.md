# Bug 1822: an outage of months lost its oldest reports

**Found by** a reading of the code against the promises.

**How it showed.** After 61 days the witnesses answered for a crest and dropped it. The station itself kept only 45 days.

**Cause.** Both limits were bounds on disks, and made no exception for epochs that have no other record.

**Fix.** A station keeps 400 days. A witness drops an old report only if its epoch has a reading. Liars still get one message an epoch, and no epoch twice.

**Test.** `a_crest_without_a_reading_is_taken_months_later…` in `crates/adversary/tests/cut_off.rs`. No test fills the 400 days.

**Cost and what is left.** Liars can store what an honest station could for 60 days and for the reach's outages. By arithmetic, a full record takes 14 MB on disk and about 40 MB in memory.
