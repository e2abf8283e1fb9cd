# Bug 560: after a cut of 15 s, busy witnesses stayed overloaded

**Found by** an independent test of epochs and load, on real processes.

**How it showed.** Four witnesses of 16 reaches needed three quarters of their processor in calm. After the stations had been cut off for 15 s, no reach was on time for five epochs or more, and in some runs for all 14.

**Cause.** A count of the witnesses' processor time, by kind of message, showed a burst and a lasting load. In that run they had about 1,250 ms an epoch, and calm took 930.

1. *The burst.* All 1,920 connections had been given up. Their handshakes came in 10,000 packets, with 10,000 questions about the present and as many fetches.
2. *The lasting load.* A stuck epoch cost 1,200 ms. Turns were 450 ms apart, so `missed` was not settled in round 0, and four rounds with a leader failed in each period: 480 ms of votes and wakes, against 175 in calm.
   Each station asked all four witnesses for the outcome, in each period.
3. All of that but the fetches is urgent work, which goes ahead of beginning an epoch. So none was begun, and only a reading would have ended that work.

**Fix.** A connection that falls silent keeps its keys, and wakes without a handshake. Leaders' proposals wait with a postponed epoch. A reach that has shed an epoch, and whose turns were late, gives way to beginnings for up to a second (L1).
A station without recent readings asks for outcomes once a period (L7). A server's unasked round about the present has one try, and is not repeated until there is news (P3).

| Changes, one run each | Reaches on time, of 16, in the epochs after the cut |
|---|---|
| None, two runs | 0 0 0 0 0 1 7 15 16, and 0 0 9 16 |
| Dormant connections alone | None in nine epochs |
| Also postponed proposals, and no repeated round without news | 0 1 3 4 6 16 |
| Also giving way | 1 4 10 12 16 |
| Also fewer fetches, and one try | 4 8 13 16 |

The first guess was the words and proofs of the time that follow a miss. They take about 50 ms, and T1's argument rests on them, so they stay.
In three more runs a build shared the witnesses' core, so they had less than their share, and next to nothing was on time.
Behind narrow links, with stations 60 ms away, four reaches lost one or two epochs each in one run.

**Tests.** `transport/tests/simulated/cuts.rs`, `l1_the_urgent_work_of_stuck_reaches_…`, `l1_a_leaders_proposal_waits_…`, `l7_a_station_whose_reach_has_stopped_…` and `p3_witnesses_that_have_fallen_silent_…`.

**Cost.** A dead station's connection stays in a witness's memory. Where only one end has kept a connection, the dial takes a round trip more. An overloaded witness leaves an epoch `unknown` until it next begins one of that reach. At this load the return still takes three or four epochs, where two are promised.

**Still open.** The finder's script failed three runs of three on the fixed code, on a busy machine. In two, most reaches were still late after 14 epochs. [Bug 722](bug-722-shed-epochs-were-not-missed-in-time.md) found the cause of that.
