# Bug 1236: `basin verify --pages` needed 440 MB for a year's pages

**Found by** an independent test of the clients and connectors.

**How it showed.** The file had a year's pages of 30 stations, as a whole export does. The manual promises under 200 MB for a file of any length.

**Cause.** `read_pages` in `crates/basin/src/read/verify/mod.rs` keeps every page. Only those in the checked file itself are limited.

**Fix.** Each page of `--pages` is checked as it is read. Only its stations' keys are kept, once for each run of pages with the same stations.

**Tests.** `test_the_pages_of_a_year_take_under_200_mb`, in `interop/test_verify_memory.py`.

**Cost.** One signature check for each page of that file, needed or not.
