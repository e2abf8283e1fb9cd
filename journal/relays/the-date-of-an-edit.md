# The feed and the notices share the date of an edit, and the end of a warning

## The problem

Bugs 2348, 2350 and 2460 to 2463 crossed an edit of the stages with a datum, a clock, an outage or an old disk. The feed and the notices each had a date of the edit, corrected by different rules. Three places each decided whether a former stage still stood, and only one could cross a datum.

## The options

| Option | Outcome |
|---|---|
| One list of editions for both | Not built. The feed judges by the present settings alone, so it needs only the last date. The list is saved with the notices, which a relay without `[notify]` lacks, and either file may be lost alone |
| **One rule for the date, which both apply to their own copy** | Chosen: `alerts/dating.rs`. It says from when an edit applies, and how that follows a clock which is put right |
| **One rule for the end of a former warning** | Chosen: `Alert::is_over_at` and `Place::carry` replace three tests |
| Leave a warning on a former datum to expire | Only where no stage links the datums. Otherwise every all clear after a calibration in a flood would be up to 90 minutes late |
| Date an edit by the file's time of modification | Not built. `cp -p` and `rsync -a` keep a time from before the absence, and the edit would hide a missed crest again. The inode's time of change cannot be set back |
| Ask the peers for their editions after a restore | Not built. A lying peer could then choose the stages by which a relay tells the agency of the past |
| Mark as superseded what only former settings make of the present level | Not built. A mistyped stage would then wake nobody for a real flood, which is bug 2342 |

## The test

`alerts/tests/random_edits.rs` now also starts the relay with a slow clock, once or twice, after 40% of its absences. It allows no all clear while the river has stayed at a warning's stage, and no stage in the feed that no reading has reached since the edit. It found bugs 2520 and 2521.
It fails within its usual 100 rivers if the carried stage, the feed's corrected date, the saved doubt or the rule for equally severe stages is taken out.

River 1920 shows a difference that stays. If a reading comes between an edit and the feed's first look, the feed begins with that reading, and the notices with the one before. After a further edit, the agency can then be told late of a stage that only the hysteresis held.

## What it costs

- A stage that is renamed in the same edit that drops the old datum can delay the all clear by up to 90 minutes.

## The file's time was removed

The commit "Date edits and end former warnings by one rule in feed and notices" dated an edit after an absence by the inode's time of change, to mend bug 2348. An independent test then hid real floods in three ways: a file that was saved and not reloaded (2741), a switched directory (2742) and a fast clock (2743). A rename or a `chmod` also brought 2348 back (2747).
A file's time says when it was written, and not when the operator meant it to apply. A hidden flood after a crash is worse than a false warning after a restore, so an edit applies from its loading again.
