# Bug 2347: the cache's `/v1/stream` still calls signed epochs `unknown` after a pause

**Found by** an independent test of the cache.

**How it shows.** The first relay is paused for 4 s. `/v1/stream` through the cache then gives two epochs as `unknown` that the second relay has signed. A reach's own stream no longer does. It is the rest of bug 2064, and serving.md now says that a relay ends the cache's streams in place of such an `unknown`.

**Cause.** `merge_reaches` makes its cursors without a `demand`, so `must_give_way` is never true for them.

**Fix.** A cursor no longer ends its own stream. It marks its events with the reason to doubt an `unknown` in them, and both kinds of stream end there if the subscriber is a cache. The mark travels with the events, so nobody can subscribe between the two.

**Cost.** `/v1/stream` does not resume, so its client fills the gap from `epochs`, as after any other end.

**Test.** `test_nor_does_the_stream_of_all_reaches_say_unknown` failed before the fix.
