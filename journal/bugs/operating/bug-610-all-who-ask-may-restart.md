# Bug 610: all who asked `may-restart` at once got a yes

**Found by** a trial of the runbooks.

**How it showed.** Two witnesses that ask together would both restart, and stop the reach.

**Cause.** Each went by reports from before the other's restart.

**Fix.** Before a yes, the command tells the witnesses, and counts as away all whom they were told of since it began. It looks before it tells, or refused askers would hold each other up for ever. Questions that follow each other are judged as before. Making `--in-turn` the default was rejected, since that waits up to 11 minutes.

**Tests.** `the_desk_sees_who_is_out_and_why_and_who_may_restart`, in place of the expected failure.

**Cost.** A lying witness, or whoever can reach a witness's HTTP port, can cause a `not now`. `--in-turn` ignores such claims.
