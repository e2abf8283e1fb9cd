# Bug 88: after a long power cut, `export` said that the history had holes

**Found by** the promise check, in `long-outage`.

**How it showed.** After 8,640 epochs with every process off, the 120 owed pages took 56 s. An export in that minute failed, though nothing was lost.

**Cause.** It waited for a stretch's pages only if that stretch had a reading, and for 30 s in all.

**Fix.** A page is awaited if any server shows a later reading, and the 30 s start again whenever a page comes.

**Test.** `an_export_waits_for_the_pages_of_a_long_outage` in `crates/relay/tests/relay/history.rs`.

**Cost.** One more question to each server.

**Left.** Pages are signed in turn. That is part of [bug 37](../links/bug-37-long-outages.md).
