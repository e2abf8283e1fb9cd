# Bug 1094: a read error wiped the saved addresses

**Found by** reading the code for failed reads.

**How it showed.** A node that could not read `addresses.json` wrote only its next lookup over it. A later start without a name server then lacked the others.

**Cause.** The failed read counted as an empty file.

**Fix.** The file is read again before it is written, and stays while that fails.

**Tests.** `addresses_that_cannot_be_read_are_not_written_over`.

**Cost.** None.
