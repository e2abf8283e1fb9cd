# Bug 881: `verify` passed forged cells, and refused genuine files

**Found by** an independent test of the clients and connectors.

**How it showed.** It passed `3,000` for 3000 among decimal commas, a false signature, voucher or status in an epoch's later rows, and a false `time` or `roster_text` in nested JSON. It refused `990,000`, `2027-01-09 12:53` and `#N/A`.

**Cause.** Each number was read without regard to its file. The other fields were read only where Basin itself writes them.

**Fix.** A comma is a decimal mark in a file with semicolons, or where another number within the same 512 KiB shows it. The other fields are checked wherever they stand. Empty cells are those of traces.

**Tests.** `a_number_is_what_the_files_reader_would_show`, `the_later_rows_of_an_epochs_reports_are_checked_too`, `a_time_and_a_rosters_text_are_checked_wherever_they_stand`.

**Cost.** A file with semicolons cannot write `3,412` for 3412.

**Found later,** by an independent test of this fix: it refused `None`, `0` or `-` in an empty signature cell. A cell of up to eight bytes now counts as empty there. Test: `a_missed_epoch_may_have_a_filler_…`.
