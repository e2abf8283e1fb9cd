# When the leader dies

**The problem.** A leader that was killed at a flood's peak cost its reach the whole slow agreement:
3.1 s, where an epoch takes 23 ms. That is the commonest way to a slow epoch, and it needs no liar.

**The constraint.** The forced worst epoch is [already late](signing-attempts.md), so nothing may move the
slow agreement's start. Any certificate has to exist by 5Δ.

**Options.** Only the last was built.

1. *A second view after the first has failed,* as in Sync HotStuff. It works against any bad leader, and
   puts the slow agreement back by 4Δ.
2. *Stop the flood early when it is quiet.* Whoever decides early makes a certificate that liars may hide,
   and that needs 15 more rounds. Counting convicted liars as signatures would pay for those, but a
   silent leader is only one conviction.
3. *No leader: each station echoes its own statistic at 3Δ.* One liar anywhere spoils it.
4. *A deputy* (chosen). The next term's leader proposes at 2Δ if the leader has not. A station that has
   seen nothing signed by the leader at 3Δ echoes that. The Δ that it then waits before voting also covers
   any earlier echo of the leader's, so the check costs no time, and votes are in by 5Δ.

**Measured.** The leader of each of 32 reaches is killed at the peak of the Llano flood of 2018. Commits
`301be48` and `f32332a` ran in turn on 32 idle cores, and every answer was checked:

```sh
scripts/bench --epochs 10 --warm-up 4 --kill leader --flood GAUGE.csv --flood-at peak
```

| | p99 ms | p50 ms | CPU ms | KB sent |
|---|---|---|---|---|
| Without | 3,095; 3,098; 3,097 | 23.2; 22.7; 22.7 | 13.9; 13.9; 13.7 | 24.8; 24.9; 24.9 |
| With | 521; 512; 513 | 23.9; 22.8; 22.6 | 15.2; 13.4; 13.2 | 21.4; 21.3; 21.4 |

On simulated cellular links that epoch takes 0.71 s, and 0.86 s with 14 stations dead.

**What it does not do.** A lying leader that shows any signed level to the honest stations keeps them from
the deputy, and still gets its one slow epoch. So does a dead leader with a dead or lying deputy.

**A wrong guess.** Stations first complained of the leader as they echoed the deputy. The next term then
began before their votes were due, and nobody votes in an old term. With 29 stations up the echoes alone
hid that; with 16 the epoch took 3.2 s. They now complain once they have the certificate.

**Beside it.** Two witnesses used to attach the 16 decides to all 30 stamps, which fills a 5 Mbit/s uplink
for 60 ms. Now all four attach them to 15. On simulated cellular links (six seeds of 30 healthy epochs) p50
went from 463 to 442 ms, and p99 from 620 to 589.
