# Bug 2260: a Python stream from a leaver gives new levels under the old datum's name

**Found by** an independent test of the fixes to the Python client's datums.

**How it showed.** The only source that answers is a station that has left, and the reach has had another order since. Nobody lies. The datum changes from OLD to NEW.
`stream()` gives one to three readings of 303,000 mm with `datum == "OLD"`, though the source itself says NEW. Then it waits for good. The client from before those fixes only waited.
Until the change, the stream gives one reading in 6.5 s, so at a period of 5 s it falls ever further behind.

**Cause.** A leaver fetches rosters and readings, but no vouchers, so the client never gets a proof. `_takes_the_sources_word` then accepts a reading after 6 s if any recent copy names the voucher's datum.
Copies of earlier epochs count, and those do name it. `name` then replaces the source's true datum by the voucher's.

**Fix.** Only a copy of the reading's own epoch or a later one counts as agreement. No reading is renamed without a proof while a witness says that the voucher is outdated. A leaver fetches vouchers, so its clients get the proof and no longer wait.

**Cost.** If a `Reach` has never had a proof, a lying source and a lying witness together can hold it up until a proof comes.

**Tests.** `test_an_old_voucher_renames_no_reading` and `test_a_stream_from_a_leaver_names_no_false_datum`.
