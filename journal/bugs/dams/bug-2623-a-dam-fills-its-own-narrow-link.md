# Bug 2623: a dam fills its own narrow link with vouchers that it gives up

**Found by** an independent test of dams on slow links.

**How it showed.** The reach has 30 stations. A dam with one source needs under 20 kbit/s. The links had a round trip of 100 ms, and a queue of 2 s.

| Sources | Rate | The dam |
|--:|--:|---|
| 1 | 32 kbit/s | Fills the link, and has quality 4 for all of 100 s |
| 1 | 64 kbit/s | Has quality 1 after 9 s |
| 2 | 64 kbit/s | Fills the link, and has its first level after 46 s |
| 1, narrowed after the start | 32 kbit/s | Has quality 1 until its next minute's question. It then shows 2 or 6 again and again, and skips 10 epochs in two minutes, a few of them in an earlier cut of 8 s |

The dam of 0.3.0 does as the last row. That breaks P57 and P114.
A second source that gives 500 KB for every request also fills the link. At 128 kbit/s that delayed the first level by 7 to 17 s in two runs. In one of them it cost three epochs, also at 256 kbit/s.

**Cause.** The voucher has 7.8 KB, and must come within the 2 s of [bug 2622](bug-2622-no-level-over-tls-and-a-satellite.md). `keep_asking` fetches it from every source each minute, and again half a second after each failure. The bytes of the abandoned answers delay the stream.

**Fix.** The longer timeout of that bug. In one run of 100 s, a dam at 32 kbit/s had quality 1 after 12 s, kept it, and used 15 kbit/s. With two sources at 64 kbit/s that took 10 s.

**Not chosen.** To fetch a voucher only when the witnesses name another roster. Endorsements and late vouchers would each need a case of their own.

**Left.** A lying source can still fill a narrow link with long answers, or with its stream. Beside the source of 500 KB answers, at 128 to 1,000 kbit/s, the fix seems to cost more: 18 dams had no level for 25% of 110 s and skipped 42 epochs, and 18 of the old program beside them 16% and 35. Single dams vary widely, and at 1,000 kbit/s none lost its level once it had one.
In 18 further starts of each, the median wait for a level was 11.5 s, and the old program's 10.5 s. One of the 18 had none within 35 s, at 128 kbit/s.
The likely cause is that the liar's `voucher` and `latest` now flow for 10 s and not 2. To try: give a source only 2 s for those while its own stream is down and another's is up. A cap on their size would have to allow for 64 stations and an endorsement.

**Test.** That of bug 2622 covers the timeout. None has a narrow link, which takes a reach of 30 stations and a link that drops packets beyond a rate.
