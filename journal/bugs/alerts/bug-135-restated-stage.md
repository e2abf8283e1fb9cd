# Bug 135: a change of a stage's severity or words reached nobody who was already warned

**Found by** a reader of the code, and then reproduced.

**How it showed.** In a flood, its stage was made `Extreme`, with another instruction. The warning that stood kept the old ones until the river reached another stage.

**Cause.** Only a change of the stages' levels was noticed.

**Fix.** A warning whose stage is now described otherwise is given again, under the first name that is free, as after a change of sender ([bug 126](bug-126-another-sender.md)).

**Test.** `a_warning_that_stands_is_given_again_when_its_stage_is_described_otherwise` in `crates/residents/src/alerts/tests.rs`.

**Cost.** One more warning and one more `Cancel`, even for a corrected spelling. Only relays that were given the change in that flood know the new name ([bug 19](bug-19-lost-alerts.md)).
