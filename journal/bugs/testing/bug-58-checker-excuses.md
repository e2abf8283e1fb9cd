# Bug 58: the checker's judge excused what was promised

**Found by** the reviews of the last release.

**How it showed.** A review read the judge in `checker/basincheck/judge` against the brief, and found eight excuses, C1 to C8.
Six histories in `checker/tests/test_excuses.py` break a promise, and the judge passed them all.

**The cause.** Most rules shared one question, "may this server have been out?", and a yes excused everything. A fault may excuse silence. It cannot excuse a false answer.

| | The excuse | What is demanded now |
|---|---|---|
| C1 | `signed` could become `missed` | A server with its disk intact never takes back or changes a reading, whatever the witnesses do |
| C2 | An impaired, paused or restarted server was free of every rule | It may be silent or late. Each answer that it gives must follow the API, and keep what it has served |
| C3 | So was a station that was swapped out, for ever | The same |
| C4 | On time at any honest server was enough | If a client listened to a relay that was not out, a relay must have the reading by the deadline |
| C5 | On time was never owed past the limit | It is owed after a link's stall of up to 2 s, if all witnesses work. Only among liars that spoil signing is the stall's own epoch let off |
| C6 | With 15 stations dead, `unknown` could last for ever | It must be `missed` 30 s after the deadline, if a quorum of witnesses has worked since the reach was last sound |
| C7 | A restarted server could say `unknown` before `first_epoch` | It cannot |
| C8 | The audit without excuses ran only in the ordeals | It runs after every scenario that ends healed |

The judge also holds servers to bugs 14 and 15. Only one that has started, and has not yet been in a sound reach for an epoch, may put a question off with 503.
Such a server gives no 404 or `[]` for an epoch that has ended, and no `latest` or roster that was old when it started. It still serves by epoch what it has served before.

**Tests.** `checker/tests/test_excuses.py`, whose six tests failed before, and the end of `checker/tests/test_api.py`. One test there allowed C7, and now forbids it.

**Cost.** None to the product. The campaign is harder to pass on a starved machine, by the way from a witness to a relay.

**What the judge still does not demand, and why.**

- Any fault restarts the 30 s after which nothing may be `unknown`, except under C6. The contract says "within 30 s of the last fault", so that stays.
- The time limits grow with the period, and a swap's 60 s stop while too few are in reach to carry it out. Both cost only time.
- Outside the ordeals, the audit lets a level be out of range in an epoch where the first judge allows the tolerance. That is bug 59.
- This rig still has no fault for clocks. `scripts/promises '*clock*'` and `interop/test_clock_steps.py` have. Neither rig can cut the power, so only the simulator sees a missing sync.
- No scenario of the campaign aims at C5, and few last long enough for C6. `scripts/promises real-stalls` demands C5 of real processes.
