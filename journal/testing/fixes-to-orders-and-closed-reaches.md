# An independent test of the fixes to orders and closed reaches

All of it ran on real processes with five witnesses. It found bugs 1460 to 1465. The 19 cases that first showed the mended bugs all pass.

## What held

- Growth with a new datum, growth after a recovery, and a shrink with a witness down.
- `recover --despite-lost-stations` and the rebuild: with no station left or half of them, on a datum, with the witnesses restarted before or after, beside a sound reach, and with the stations returning after all. No signed reading changed.
- Orders that the earlier release had signed, sent after the upgrade. A datum and a shrink were enacted, and tables of the old datum were refused.
- The upgrade from wire format 12 at joined sites, beside a closed reach and two new witnesses, by the runbook.
- A witness, a station and a relay that missed a closing, with their disks or empty. Each got the whole history.
- `swap`, `set`, `fleet`, `may-restart`, `recover`, `vouch`, `status`, `check`, `backup`, `enrol`, `down` and `up` beside a closed reach.

## Leads

- After `recover --despite-lost-stations` with no station left, a closing was not adopted in 25 s, and the command said that the order had expired. Only a rebuild's list seems to let the log resume. It was seen once.
- The same recovery succeeds with only two witnesses that hold parts, and still says to rebuild.
- Any rebuild row turns off a calibration's wait for gauges, even in a reach that signs. Not run.
- A new authority's key follows every step, and so also one that waits for a gauge. Not run.
