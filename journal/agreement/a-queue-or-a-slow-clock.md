# A queue, or a slow clock

**The problem.** A witness votes only while 15 stations' clocks bear its own out (T2). Positions that wait in a queue look just like a clock that has been set back, and so [left a blackout `unknown`](../bugs/clocks/bug-1162-slow-radios-left-a-blackout-unknown.md).
A witness must still notice a clock that really has been set back, or fast witnesses would go on settling the future.

| Option | Why it lost or won |
|---|---|
| Go back to a station's best time once it is silent | Stations that were ahead, were set right and then lost power would bear fast witnesses out again. Nor would it help while the queue lasts |
| Let the best time decay slowly | A queue that lasts long enough still wears it down |
| Have the position say how far the clock has been set back | It misses a witness whose own clock runs fast, and adds bytes to every epoch |
| **Ask, and add the whole round trip to the answer** | The answer is made after the question, so it bounds the station's clock from above on any network |

Only the last was built. The best time is kept less half a period, so it counts only while the last two positions are later than that, and the witness then asks. On a healthy link nothing changes, and nothing is sent but one question after a witness's restart.
We first asked after any position that was a tenth of a period late. A busy witness reads all positions late, and on a fiftieth of a processor 7 epochs of 12 were then late, where the test allows 3.
T3 and the witnesses' own clocks still go by the last two positions: a time that is too late there would let a report be early.

**What is left.** A witness that reboots while the queue lasts has no earlier time. If three do and the stations then go dark, epochs are `unknown` until the stations are back, as after any reboot in the dark.
