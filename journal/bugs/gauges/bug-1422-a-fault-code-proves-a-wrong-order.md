# Bug 1422: a fault code proves a wrong byte order

**Found by** an independent test of the fixes to warnings and gauges.

**How it showed.** A `u16` gauge with the wrong order and `valid = [0, 10000]` sent 0x8000 once. That passed as 128 mm, and from then on 1,036 mm passed as 3,076 mm. So it did after 9999 with `valid = [0, 4500]`, and after -200 with `valid = [0, 20000]`. The release has no check at all.

**Cause.** `is_nonsense` in `config/gauge.rs` takes any value over twice `valid` for one that no gauge sends. One such value is a proof, which a station saves.

**Fix.** Round numbers, rows of one digit, numbers near 0x8000 and small negative numbers prove nothing, with a sign or without. To demand several clear values was rejected, since a right station on still water would then stay unchecked until the flood.

**Still open.** A code that looks like none of these, such as 0x8A01, proves a wrong order: `test_known_issue_an_odd_fault_code_proves_no_wrong_order`.

**Test.** `test_a_fault_code_proves_no_wrong_order`, in `interop/test_gauge_mishaps.py`.
