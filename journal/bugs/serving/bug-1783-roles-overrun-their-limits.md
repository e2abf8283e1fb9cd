# Bug 1783: relays and witnesses overran their own limits

**Found by** an independent test of the limits, in three forms. A relay of 32 reaches aborted at its start with 64 MiB, and ran out of 1,024 files. A witness with 1,024 files exited when 900 clients opened streams.

**Cause.** The relay planned for 256 requests, and its client allowed that many at each server. It counted no memory for them. A witness never looked at its limit on files.
The relay still aborted once its requests were bounded. It opens each reach on a thread, those had stacks of 2 MiB, and the C library handed them on to the lasting threads, for which 512 KiB were planned.

**Fix.** `Allowance` (`node/src/process/limits.rs`) reads what the system allows, and every role takes its limits from that. A relay gives its client a limit before it follows any reach, and sizes its disk threads by files too.
The limit is for each server. With one for all, a witness that never answers would hold every turn. It is never under 16, since history alone takes 12.
Threads that start in numbers have small stacks. Only the tester's script checks that.

**Tests.** `the_relays_requests_and_its_clients_together_fit_its_files_and_memory`, `a_client_keeps_to_its_limit_at_a_silent_server_…` and `a_witnesss_clients_leave_it_its_files_and_most_of_its_memory`.

**What is left.** A role whose limit is under its least needs warns at its start, and can still overrun that limit.
