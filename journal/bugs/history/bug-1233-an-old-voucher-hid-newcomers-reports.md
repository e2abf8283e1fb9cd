# Bug 1233: one relay hid most stations from `basin reports`

**Found by** an independent test of the clients and connectors.

**How it showed.** A reach had grown from three stations to seven. The first relay gave a later epoch with the founders' voucher and their three genuine reports. The list had three stations, and the command succeeded. The second relay, which had all seven, was not asked for them.

**Cause.** `Relays::batch` in `crates/basin/src/read/reports/fetch.rs` calls an epoch whole once it has a report of each station of the voucher that the relay chose. `Seating` then drops the bound, but asks nobody else.

**Fix.** An epoch is whole only when it has a report of every station that `Seating` proves for it.

**Tests.** `test_a_relay_with_an_old_voucher_hides_no_station_from_the_list_of_reports`, in `interop/test_lying_relays.py`.

**Cost.** Every relay is asked for epochs whose stations no relay proves.
