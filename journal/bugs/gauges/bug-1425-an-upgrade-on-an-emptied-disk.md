# Bug 1425: an upgraded station with an emptied data directory withholds its levels

**Found by** an independent test of the fixes to warnings and gauges.

**How it showed.** A Modbus station reported under the release. It was stopped, its `data_dir` was emptied, and the new program was started on the same settings. It was then `no-gauge`, with "the byte order is unchecked". It goes on if the directory is kept, or under the release. With `i16` and `valid = [0, 20000]`, no value can be nonsense, so somebody must visit.

**Cause.** `ByteOrder::of` knows an earlier release's station only by the mark in `data_dir`.

**Fix.** Without a mark in `data_dir`, the charter's mark beside the identity shows that the station has run. Each station now leaves `identity.byte-order` at its first start, empty if it has no check, so only an earlier release leaves the mark without that file. The pinned key would not do, since `basin join` writes it.

**Test.** `a_charters_mark_shows_an_upgrade_unless_this_release_has_started_the_station`.
