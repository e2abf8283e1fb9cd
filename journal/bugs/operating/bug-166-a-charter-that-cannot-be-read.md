# Bug 166: `status` at a site advised `basin init` when its charter could not be read

**Found by** a tester of the operator's tools, in the first step of an upgrade from format 3.

**How it showed.** The charter had no `tolerance_mm`, and `status` said that the directory held no basin.

**Cause.** Any file that did not load was taken for something other than a charter.

**Fix** (`basin/src/source.rs`). If no charter loads, the error is that of a file which names founders. The guide says what this one means.

**Test.** `a_site_is_told_what_is_wrong_with_its_charter`.

**Cost.** None.
