# A cut-off station's record

With the UDP of all 30 stations dropped through a flood of 7 m, the highest level in any report afterwards was 1,030 mm. It is now 7,030 mm in the same trial.

The first guess was that a station signs its reports anyway, and only needs to keep them. That was wrong. After a few periods without a witness it is held (T1, T3), and does not even read its gauge.

| Option | Verdict |
|---|---|
| A local CSV file | Nobody can reach a station behind NAT, and the file proves nothing |
| Sign at the tick, though held | A clock that is ahead signs epochs that come again, and the station then convicts itself. It also takes 76 bytes an entry |
| Sign under another text, which cannot convict | Every verifier would need a second kind of report |
| Save the gauge's level unsigned, and sign it on sending | Built. An entry takes about 12 bytes, and a calibration that the station has missed is still applied |

An entry's level is fixed on disk before its report leaves. A live report replaces an unsigned entry of its epoch. A station drops unsigned entries up to the last report that its mark or a witness shows it to have forgotten.
`tests/cut_off.rs` tries slow and fast clocks, an old disk and a snapshot. One case is left: a whole-machine snapshot that was taken while the station was cut off with a clock that was ahead, and is put back after it has reported those epochs.

The first and the highest of each minute are kept. The highest alone can leave 115 s between two reports, and every local maximum of a noisy gauge is about every third sample.

## From the witnesses to the relays

A relay asks for each epoch's reports once, so it must be told of late ones.

| Option | Verdict |
|---|---|
| List the stretches that have changed, and fetch them again | A stretch of 40 epochs is 180 KB. Fourteen liars could change over 100 of them each epoch |
| Write them only into the hourly files | Those are sparse, so a liar's 12 reports could take 12 blocks, and the files are not synced |
| A log, which each relay reads with a cursor | Built. A report costs about 150 bytes, once |

The witness answers a station only when the log is synced. That sync is the server's, so no vote waits for it, and a full disk does not stop the witness.
A liar gets one message an epoch, two reports a minute in it, no epoch twice in one run of the witness, and nothing older than 60 days. So it can store about what an honest station could after an outage of 60 days.
