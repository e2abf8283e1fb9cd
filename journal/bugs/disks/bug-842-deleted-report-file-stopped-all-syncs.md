# Bug 842: one report file that was deleted by hand stopped all later syncs

**Found by** a review of the code.

**How it showed.** A file of reports was deleted before its sync. Every later sync failed until a restart, so newer reports were served unsynced. No file could be marked as a flood's, since a mark waits for a sync.

**Cause.** The sync stopped at the missing file, and kept it on its list. Pruning also stopped at such a file, once.

**Fix.** A file that is gone needs neither a sync nor a deletion.

**Tests.** `a_file_that_is_deleted_by_hand_keeps_no_other_from_being_synced_and_judged`, in `crates/relay/tests/relay/kept_reports.rs`.

**Cost.** None.
