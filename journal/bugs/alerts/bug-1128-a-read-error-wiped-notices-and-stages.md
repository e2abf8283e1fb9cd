# Bug 1128: a read error wiped the waiting notices and the remembered stages

**Found by** an independent test of failed reads.

**How it showed.** A relay started once while it could not read `notices-r01.json` or `stages.json`, and saved an empty file over it. Notices were lost, and a later flood got no warning. The saved alerts had the same fault.

**Cause.** A failed read counted as an empty file.

**Fix.** The relay warns without the file, writes nothing over it, and reads it again each second. It then joins what the file holds with what it has done since.

**Tests.** `files_that_cannot_be_read_are_not_written_over_and_count_once_they_can`, `a_file_that_cannot_be_read_is_not_written_over_and_counts_once_it_can`.

**Cost.** What happens while the file is unreadable is not saved, and some notices are posted twice.
