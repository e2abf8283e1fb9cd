# Bug 1824: a power cut at a crowded relay and its witnesses lost 16 epochs of reports

**Found by** a reading of the code against the promises.

**How it showed.** A relay of over 256 reaches served a reading, lost power, and had the reading without its reports.

**Cause.** It wrote reports only once in 16 epochs, and so do its witnesses.

**Fix.** The reports go into the commit that the outcome already has in the shared log, and leave it when their file is synced. That adds no sync, and nothing at a witness.

**Test.** `a_crowded_relay_that_loses_power…` in `crates/relay/tests/relay/handover.rs`.

**Cost and what is left.** By arithmetic, 2 KB more for each reach and epoch in the relay's log, and about 20 KB a reach in its copy at a change of files. That was not measured at 1,000 reaches. A crowded witness that is killed still loses its own newest spare copies, and copies them back from the others.
