# Bug 2150: small mismatches with outside specifications

**Found by** an independent reading of the code against outside specifications.

| What was wrong | Fix | Test |
|---|---|---|
| `PrivateDevices` hid VMClock from a packaged witness | Its unit allows that one device, as a station's does | The unit boots in `interop/packages`. No machine here has the device |
| A dam said nothing of a VMClock that it could not read | It warns | None |
| An update started a station whose stop had ended with status 1 | `failed` counts as stopped | `test_a_station_whose_stop_ended_badly_stays_stopped` |
| `memory.high` was not read as a limit | It is | `the_least_limit_of_the_machine_and_of_all_groups_above_the_process_counts` |
| One host with an IPv6 /64 escaped the cache's limits for an address | The cache goes by /64, as the relay does | `test_the_cache_takes_an_ipv6_network_for_one_client` |
| `recvmmsg` kept the length of an IPv4 address for the next socket | The second link has headers of its own | None |
| An exercise had no CAP `note` | It has one | `an_exercise_neither_relabels_nor_ends_a_real_warning_but_a_real_one_ends_an_exercise` |
