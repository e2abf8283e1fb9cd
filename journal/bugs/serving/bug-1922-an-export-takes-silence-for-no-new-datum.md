# Bug 1922: after a stall of its link, `export` writes levels on the old datum (open)

**Found by** an independent test of the fix of bug 1852.

**How it shows.** The directory is a copy from before a change of datum, and no server answers in the export's first second. It exits with 0, and gives readings of 251.2 m on NAP without a datum, like the earlier ones of 1.2 m. Every server is honest, and names the right datum.

**Cause.** `has_all` says only that `catch_up` returned within 3 s. Its requests give up after 1 s, and `follow_rosters` takes a failure for an empty answer. The old rosters then overrule the servers. The export's other requests wait longer, and succeed.

**A fix to try.** Count the rosters as complete only if enough servers have answered. Where a server names another datum than the rosters, ask again, and fail if that explains nothing.

**Test.** `test_known_issue_an_export_names_the_datum_after_a_stall`.
