# Bug 1126: notices were dropped, or blocked by one that was refused

**Found by** an independent test of the manual's procedures in the field.

**How it showed.** A 400, 413 or 422 dropped a notice, as did a queue of over 64. Any other refusal of one notice blocked all later ones. So did a 200 with 17 kB of headers, and a firewall that demands a `User-Agent`.

**Cause.** The queue could only wait for its first notice or drop it. The client was sized for Basin's own servers.

**Fix.** A refused notice stays, and a round goes on to the next. An unavailable receiver ends the round, which keeps the order. After half a minute the newest notices are tried too, since one notice may be what brings it down. The client names itself, and takes 1 MiB of headers.

**Tests.** `no_notice_is_dropped_or_reordered_however_long_the_receiver_fails`, `a_refused_notice_blocks_no_other_and_is_posted_again_as_superseded`, `interop/test_notices.py`.

**Cost.** The queue has no bound. It grows by about 200 kB for each day of a flood while the receiver fails.
