# Bug 2802: a far dam shows quality 6 in a healthy reach after its stream opens

**Found by** an independent test of the fix of [bug 2622](bug-2622-no-level-over-tls-and-a-satellite.md), which caused it.

**How it showed.** The source is the shipped cache, over TLS and a round trip of 600 ms. After each of ten cuts of 12 to 18 s, the dam showed quality 6 for 0.5 to 2 s before it showed 1. The earlier dam went from 2 to 1 each time, but later. P114 says that a healthy reach always shows 1.
Behind a proxy that ends each stream after 0.1 s and delays `latest` by 0.3 s, the dam showed 6 most of the time, and skipped three epochs in 55 s. The earlier dam kept quality 1.

**Cause.** `listen` reads the stream while it fetches `latest`. A new stream carries the running epoch's reports, but not a reading that is already signed, and `latest` needs a connection of its own. `try_join!` also drops that request when the stream ends.

**Fix.** The stream is read only once `latest` has come, as before, or after 2.5 s. A slower answer is awaited beside the stream.
No dam showed 6 after any of 20 cuts, nor behind that proxy in two runs. One still may if `latest` takes longer than 2.5 s.

**Test.** None in the repository. The finder's two scenes were run by hand.
