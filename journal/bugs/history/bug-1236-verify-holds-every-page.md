# Bug 1236: `basin verify --pages` needed 440 MB for a year's pages

**Found by** an independent test of the clients and connectors.

**How it showed.** The file had a year's pages of 30 stations, as a whole export does. The manual promises under 200 MB for a file of any length.

**Cause.** `read_pages` in `crates/basin/src/read/verify/mod.rs` keeps every page. Only those in the checked file itself are limited.

**Fix.** Open. Keep only each page's epochs and the list of its stations' keys, shared between pages, or read the two files in step.

**Tests.** `test_known_issue_the_pages_of_a_year_take_under_200_mb`, in `interop/test_verify_memory.py`.
