# Bug 700: a reach that started again went by a directory that was gone

**Found by** an independent test of the core.

**How it showed.** A witness's reach stopped for a disk fault, and its directory came back empty. Every retry failed until the process was restarted. By reading, with an older copy in its place the witness would have claimed history that it lacked, also towards the removal of another witness.

**Cause.** The retry only synced the archive's files again. It kept the index, and the memory of having read all history back. Only a start made the directory.

**Fix.** The retry checks and marks the directory, and reads it anew, as a start does. The server is healthy again only once it holds all its history.

**Tests.** `a_reopened_archive_claims_nothing_that_went_with_its_directory`.

**Cost.** Each retry reads the eight newest files of outcomes.
