# Bug 2041: witnesses with a harmless slow disk parked for others' stalls, and stayed parked

**Found by** an independent test of the load.

**How it showed.** Syncs took 6% of a period at all witnesses, and every epoch was on time. Two witnesses' disks then stalled for 15 epochs. The other three parked, and one of 16 reaches was on time for the next 57 epochs.

**Causes.** Any late reach beside a commit of over a tenth of a period counted against the disk. A trial ended at the first review with most reaches late, which a waking causes on such a disk. Each failed trial added 24 periods.

**Fixes.** A commit counts only if it takes half as long again as usual, by the rule of [bug 2040](../links/bug-2040-a-lossy-link-parked-for-good.md). A trial passes over its first three periods, unless the commits alone make the epochs late. A witness with under four places tries again after six periods.

**A wrong guess.** The longest commit of a review was first taken as its figure. One slow reach then doubled the usual, which would hide a full disk. It is now the upper quartile.

**On real processes,** one run each. Where the disks had been slow for ten periods before the stall, no witness parked, and all 16 reaches were on time in the fifth epoch after it. After only five such periods the three witnesses parked, and all reaches were on time in the fourth.
With syncs of an eighth of a period and a stall at all five, no witness parked, but only half of the reaches were on time 22 epochs after the stall. The cause of that is not known.

**Tests.** `l3_a_disk_is_blamed_only_if_it_is_slower_than_while_all_were_on_time` and `l3_a_trial_passes_over_the_late_epochs_of_the_waking`.

**Cost.** A trial that fails on a full disk now lasts three periods. A disk that makes epochs late by slowing down by under a half is not parked for.
