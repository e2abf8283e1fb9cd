# Bug 1425: an upgraded station with an emptied data directory withholds its levels

**Found by** an independent test of the fixes to warnings and gauges.

**How it showed.** A Modbus station reported under the release. It was stopped, its `data_dir` was emptied, and the new program was started on the same settings. It was then `no-gauge`, with "the byte order is unchecked". It goes on if the directory is kept, or under the release. With `i16` and `valid = [0, 20000]`, no value can be nonsense, so somebody must visit.

**Cause.** `ByteOrder::of` knows an earlier release's station only by the mark in `data_dir`.

**Fix.** Open. Also go by what the release left beside the identity, such as `identity.sign-of-life`.

**Test.** None, since it needs the release's program. The steps are above, with a gauge that gives 1036.
