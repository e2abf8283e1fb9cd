# Bug 294: an amendment had a second encoding

**Found by** the `wire` fuzzer.

**How it showed.** An amendment decoded, was encoded again, and did not read back the same.

**Cause.** The decoder took an amendment of the old format inside the new format's frame, which the encoder never writes.

**Fix.** The decoder refuses that.

**Tests.** `fuzz/regressions/wire-old-amendment-in-new-format`, which `old_crashes_stay_fixed` runs.
