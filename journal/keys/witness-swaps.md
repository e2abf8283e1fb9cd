# Why a witness's swap takes up to three periods

It is two rosters (R4), and the aim is 15 s. It took 16.1 to 20.4 s with 30 stations on loopback, in ten swaps ordered at even steps through the period.
The same ten now take 10.5 to 15.0 s, and miss no epoch.

| Where the time went | Before | Now | Why |
|---|---|---|---|
| Starting the newcomer | 0.1 s | up to 0.3 s | The command now waits until it is at work in the reach, since C5 counts from then |
| To the first roster's date | 5 to 10 s | the same | The newcomer sits out any epoch that begins within a period of its start (C5). If one of the four is faulty, the five need it at once |
| Seeing an epoch settled under it | 0.45 s | within the next row | R2. It was read from a report that a node renewed 2Δ after each tick, so a slow epoch was noticed a whole period late |
| To the second roster's date | 9.5 s | 5 s in all | Two ticks, counted from just after one. A removal has no newcomer, so 3 s of notice will do: a radio stalls for 2 |
| Seeing an epoch settled under that | 0.4 s | none | R4 frees the leaver on a record, which is settled before the date. The next command waits for the epoch |

**The floor.** The first date is a tick, and a period or more after the newcomer's start. The second is a later tick, since an epoch must be settled between them. So it is two to three periods
and the start of a process. Less would take C5's wait or R2's, on which uniqueness rests, or would let one faulty witness cost an epoch.
If the first epoch is not seen signed within 2 s, the second roster slips by a period.

So 15 s is missed by the newcomer's start, when a swap is ordered just before a tick. In a full basin the reaches' ticks are spread over the period, and one of them always is:
32 reaches of 4 stations, on four cores, took 15.7, 16.3 and 17.1 s, of which the newcomer's start was 1 to 2 s.
