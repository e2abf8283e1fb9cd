# Bug 111: `verify` and `audit` passed JSON that other programs read otherwise

**Found by** a reader of the code, and then reproduced.

**How it showed.** A genuine reading with `"LEVEL_MM":9000` added was "verified", and a parser that ignores case reads 9 m from it. `verify` also took `"status":0` for `signed`, and a `missed` with a level.

**Cause.** Unknown fields are allowed, whatever their names. And only `audit` looked at the status and the level.

**Fix.** Both commands share one check, at every depth: names are lower-case ASCII, a status is a word, and only `signed` has a level. Fields may still be added.

**Test.** `verify_and_audit_refuse_what_another_reader_would_take_otherwise` in `crates/basin/tests/cli/misleading.rs`.

**Cost.** None.
