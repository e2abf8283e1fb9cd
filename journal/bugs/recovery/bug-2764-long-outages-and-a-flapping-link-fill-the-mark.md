# Bug 2764: four long outages and a flapping link still push a record out of the mark (open)

**Found by** an independent test of the core. It is what the fix of [bug 2602](bug-2602-old-spans-fill-a-stations-mark.md) left.

**How it shows.** A station has had four outages of 26 epochs. It records a crest in a shorter one, and runs on an empty `data/` through six more outages of eight epochs. Its own disk then returns, and the crest never reaches the relay.
It arrives without the four long outages, and also without the six short ones. That breaks P123 and P13.

**Cause.** `shorten` in `crates/protocol/src/restart/sampled.rs` drops the shortest of the oldest five spans. The four longest outages of a station's life so keep their places for good, and any other goes after four newer spans.

**Fix to try.** Remove a span once the witnesses have saved its entries.

**Test.** None is committed, since the scene takes over two minutes. It is `interop/test_record_after_many_outages.py` with those outages.
