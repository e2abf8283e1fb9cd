# Reports outlast their keepers

**The problem.** Reports were lost in several ways that had one cause: whoever held the last copy went away, and nothing had asked whether another had it. That was a leaving witness, a swapped-out station, a relay's mounted disk, and the memory of a crowded relay.
The figures here are arithmetic. Only the options marked as built were run.

## A leaving witness (bug 1820)

| Option | Verdict |
|---|---|
| The removal waits for the relays' receipts | A dead witness could not be replaced while a relay is away, which is when both are likely |
| Relays go on asking former witnesses | The runbook wipes the leaver at once |
| Copy the late log into the hourly files | A witness never deletes its last file of that log. Each restart would make old files again, and warn that reports pile up |
| A new field in the word of readiness | The same wait as below, with a change of messages |
| **Copy log to log, and withhold the word on the history until then** | Built. The protocol is unchanged, and the existing waiver covers it |

The wait is for all other witnesses, since the machine's question names no leaver. One that fails to answer counts as done, and an hour ends the wait.

## A crowded relay (bug 1824)

| Option | Verdict |
|---|---|
| Witnesses put reports into their shared log | 2 KB for each reach and epoch in the log that every vote waits for, at all five |
| The relay syncs each reach's file in each epoch | 200 syncs a second at 1,000 reaches |
| **The relay adds them to the outcome's commit** | Built. A turn's reports take 35 KB, which is over the 32 KiB at which a reach folds its entries, so a relay's limit is 128 KiB |

## A wrong guess

A relay was thought to sign for old reports of a calibration that it had yet to learn. `old_reports_of_a_calibration_that_a_relay_learns_late…` passed without any change.
