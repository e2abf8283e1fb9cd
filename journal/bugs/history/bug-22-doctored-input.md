# Bug 22: `audit`, `export`, `verify` and `status` accept doctored input

**Found by** the reviews of the last release.

**How it showed.** `audit` passed a forged reading on a page's line, and `"status":0`. `export` returned 0 without the first pages. `verify` passed a reading with two levels. `status` called a day-old reading "signing" when the relay lied about the period.

**Cause.** Each read its input more loosely than the next reader would, or took a server's word where a signature says otherwise.

**Fix.** `audit` refuses an outcome's fields on a page, and a status that is no word. `export` fails if its first page names an earlier one. `verify` parses each outcome from its own text. `status` checks the signed time against the schedule.

**Tests.** `crates/relay/tests/relay/doctored.rs`, and the tests of `verify` and `status` in `interop/test_commands.py`.

**Cost.** `verify` reads all its input before it checks any.

**Left.** Nothing that is known.
