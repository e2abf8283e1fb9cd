# A dam takes its time from the witnesses (bugs 21 and 115)

## The problem

A dam judged a reading's age by its own wall clock. A slow clock and a source that replayed as late made an old level good. Patches
had used the readings to prove that the clock was behind, but a reading proves only that a time has come. Four tests were still expected
to fail. A `period_ms` with one zero too many also kept a level good for 100 s, and an MQTT message that said `good` could arrive expired.

## Whose word, and how the dam learns it

| Option | Verdict |
|---|---|
| Pin the charter, and follow the rosters as a relay does | Every dam's configuration would change |
| Put the witnesses in each page | The first page comes six minutes after the founding, and old pages' text is frozen |
| Have the group key sign each nonce | A threshold signature for every dam, each minute |
| **A voucher for each roster, signed by the group key** | Built: one signature a roster, 96 bytes between nodes, 3,466 bytes of JSON for 30 stations |

The voucher names the stations and the charter's digest too, which is all that a client needs to check a signed report.

**An old voucher is the weak point.** Former witnesses' keys may be stolen. An expiry does not help, because the thief also tells the time.
So the dam goes by the newest voucher, saves it, and at a start waits up to 2 s for every source's. What remains is a limit, with its test:
a dam that has only ever heard the thief.

## What changed from the first design

- **Each witness's newest answer** was to give its bound. Then a source that holds a question back for two periods makes every level
  `missed`, beside an honest source. The dam keeps the tightest bound, until an answer disproves it.
- **Bounds were to last for ever.** Then two witnesses that were slow on different days count as two liars. A witness that is silent
  for 150 s is dropped, if a quorum is answering.
- **The boot clock** is slewed with the wall clock, by up to 8%. The dam counts by the raw clock, plus the time asleep.
- **Any jump of the wall clock** was to void the bounds. Only a jump ahead can mean a pause. A reading from after the bound voids them too.
- **Readings that came before the first bound** would have been lost, as would conflicts. They are judged again at each answer.
- **The voucher and the answers** were first taken one after the other. On real processes, a dam whose only witness had been swapped
  showed quality 4 for 53 to 102 ms. They are now taken together.

## Measured

On loopback, with the whole basin and the dam on two busy cores, three sources a reach, and three starts each:

| Basin | Start to quality 1 on every reach | The first reach's age is too high by (median) |
|---|--:|--:|
| 1 reach of 30 stations | 0.05 to 0.06 s | 2 to 4 ms |
| 32 reaches of 3 stations | 0.54 to 0.58 s | 22 to 97 ms |

## What went

Five rules of `guard.rs`, in about 75 lines: the proof by a reading that is taken, the lasting proof by one that is early, its fading,
the reading that was under way at a step, and the dating of the start by the wall clock. MQTT lost the `UNSUBSCRIBE` probe and its
expiry timer, about 25 lines. The dam as a whole grew, since it now asks for vouchers and the time.

## Tests that were replaced

| Gone | In its place |
|---|---|
| The four expected failures of bug 21, and the 17 other unit tests of the proofs and of the wall clock's steps, in `guard/tests.rs` and `registers.rs` | `time/tests.rs`, the last eight tests of `guard/tests.rs`, two in `registers.rs`, and `interop/test_dam_time.py`. Every guard test runs with the wall clock a day ahead |
| MQTT tests that waited for `good` or `missed`, and the expected failure of bug 115 | The same scenarios. The whole message must equal one that no delay makes false |
| `a_relay_that_lacks_nothing_asks_for_nothing`, whose witness had no voucher | The witness has one |
| The `dam` fixture's quality 0 at once | It waits for 0, since a dam shows 4 until the witnesses answer |

Two simulated tests failed once vouchers were signed, because any new message changes which packets are lost later. Each rested on one draw:

| Test | Other seeds that fail without vouchers | With them | It now demands |
|---|--:|--:|---|
| `a_full_radio_puts_nobody_out` | 13 of 40 | 10 of 40 | that over half the epochs of 16 seeds are owed, and that the flood is felt in all |
| `a11_the_worst_liars_lose_the_lead_and_then_cost_no_more_than_silent_ones` | 1 of 30 | 1 of 30 | that of six starts at most one is late, and that one is on time if its last epoch loses no packet |

No judge was changed.
