# Bug 2221: `audit` refuses a file with a byte order mark

**Found by** an independent test of the clients, as a lead.

**How it showed.** A genuine export failed the audit as malformed once it had a byte order mark, as Windows' editors and PowerShell write.

**Cause.** Only `verify` decoded its input.

**Fix.** Both commands read through `as_saved`, which is one call of `encoding_rs_io`.

**Test.** `audit_reads_a_file_as_windows_saves_it` in `crates/basin/tests/cli/misleading.rs`.
