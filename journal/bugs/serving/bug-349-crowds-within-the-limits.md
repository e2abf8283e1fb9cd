# Bug 349: crowds within the limits killed a relay, or shut its routes

**Found by** an independent test of the relay and its clients.

**How it showed.** Streams with reports took 11 KB and not 3.2, and aborted a relay. So did plain ones under `RLIMIT_AS`. One address's slow downloads took all the memory for long answers. A slow download through the cache broke off at 4 MB.

**Cause.** Every stream was charged alike, and glibc reserves 64 MiB of address space for each arena. Memory went to whoever came first. nginx reads megabytes and then pauses for longer than the relay's 30 s.

**Fix.** A stream with reports counts as five. Under `RLIMIT_AS` the relay restarts itself with one arena. An origin gets half of that memory on one route, and no origin or route gets over three quarters. A cache's download may pause for 10 minutes.

**Tests.** `a_stream_with_reports_takes_the_room_of_five`, `neither_one_origin_nor_a_crowd_on_one_route_takes_all_the_memory`. The arena and the slow download were checked on real processes only, since each takes minutes.

**Cost.** Fewer streams with reports fit a small relay.
