# Bug 722: a shed epoch cost a busy witness more than a signed one

**Found by** an independent test of epochs and load, whose script still failed after the fix of [bug 560](bug-560-witnesses-stayed-overloaded.md).

**How it showed.** Witnesses of 16 reaches needed three quarters of their processor in calm. After a cut of 15 s, only four or five reaches were on time in each epoch.

**Cause.** A count of messages and time showed about 54 ms for a signed epoch, 73 for a shed one, and 22 for one that is missed in round 0.
A witness could prevote `missed` only within 3Δ of the deadline, and bug 560's fix lets a stuck reach wait a second for its turn. So round 0 failed.
The epoch then took rounds with a leader, and stayed `unknown` meanwhile. That made all nodes ask for the time and the present, and each witness ask all 30 stations for the outcome.

**Fix.** A witness that reaches the deadline late still prevotes `missed` in round 0 (C1). To the others that is a slow link, and it still votes once in the round, and never after a later one. The late precommit of C2 then settles the epoch.
A witness that has postponed an epoch asks for recent outcomes once a period (L7).

| Build, with the counters | Reaches on time, of 16, in the epochs after the cut |
|---|---|
| Before | 0 4 5 5 4 4 5 |
| After, two runs | 5 16 16 16 16 16 16, and 11 16 16 16 16 16 16 |

The two changes were not measured apart. The finder's script itself then passed three runs, and a fourth ended in an error of the script. Every reach was on time from the first, second and fourth epoch after the cut.
So at this load the return can still take longer than the two epochs that are promised. What is left is the burst: resent packets, and handshakes for a fifth of the connections, whose fetches were under way as they fell silent.

**Tests.** `c1_a_busy_witness_prevotes_…` and `l7_a_busy_witness_asks_…`.

**Cost.** A busy witness that has lost the news of a reading may fetch it a period later.
