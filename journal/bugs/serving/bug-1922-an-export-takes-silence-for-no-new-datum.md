# Bug 1922: after a stall of its link, `export` writes levels on the old datum

**Found by** an independent test of the fix of bug 1852.

**How it shows.** The directory is a copy from before a change of datum, and no server answers in the export's first second. It exits with 0, and gives readings of 251.2 m on NAP without a datum, like the earlier ones of 1.2 m. Every server is honest, and names the right datum.

**Cause.** `has_all` says only that `catch_up` returned within 3 s. Its requests give up after 1 s, and `follow_rosters` takes a failure for an empty answer. The old rosters then overrule the servers. The export's other requests wait longer, and succeed.

**Fix.** The export asks each server and witness whether it has a later roster, and asks once more, for 3 s, unless a quorum of witnesses says no. If that quorum is still lacking, it reads only from the servers that said no themselves, and fails if none did. The rosters then always give the datums. Before, a `catch_up` that ran out of time left them to the servers' word.
The other callers of `follow_rosters` were read. None was found to conclude anything lasting from silence.

**Cost.** Without a quorum of witnesses, beside a server that hangs, an export starts up to 8 s later.

**Test.** `test_an_export_names_the_datum_after_a_stall`.
