# Bug 48: pleading liars on shared processors (open)

**Found by** the reviews of the last release.

**How it shows.** `basin-plead` passes on 32 idle cores. On 8, the review found 43 of 1,036 epochs late or missed. The simulator now shows it too, with each message priced for a share of a processor.
Of 12 epochs among 14 liars and a lying witness:

| Share of a processor | Late or missed, `silent` | `plead` |
|---|--:|--:|
| A tenth | 0 | 3 |
| A twentieth | 0 | 9 |

**Cause,** by reading; no profile was taken. Liars can have a new sharing made every 10 s at first. Every node then checks up to 30 dealings as they come, and an epoch's messages wait behind them.

**Not fixed, and no fix was built.** Stations would have to ask for dealings only between the open epoch's signature and the next tick. That lengthens every swap, and takes from the time to complain (K4), so both need measuring with it.

**Test,** expected to fail: `k2_pleading_liars_make_no_epoch_late_on_shared_processors` in `adversary/tests/overload.rs`. The same run with silent liars passes.
