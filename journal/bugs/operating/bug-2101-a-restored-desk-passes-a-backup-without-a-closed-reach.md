# Bug 2101: a restored desk passes a backup that lacks a closed reach

**Found by** an independent test of the runbooks under systemd.

**How it showed.** r03 was closed, and all its witnesses were replaced. The authority and the desk were then restored by back-up-and-restore.md. `basin enrol` printed `r03: roster 1, no key yet (closed)`, though both relays serve that key.
At this desk, `basin backup check --keys desk` said of a backup without r03: `The backup is sound, and every signature is genuine`. On those words the runbook lets the operator delete the older backups, which are the only ones of r03. That puts P13 at risk: only the relays then have its history.
The older backup, which does hold r03, failed with `there is no desk/r03.pem`. `basin export` refused the reach, and `basin status` said `awaits its last page`.
The first desk says `NO HISTORY OF r03` of the same file. A desk that is restored while a witness of r03 still answers gets the key.

**Cause.** `check` in `operate/backup/history.rs` lists the desk's reaches by their `.pem` files. The authority's backup holds none, and `Reach::fetch` in `joining/enrolment.rs` takes a key only on a witness's proof.

**Fix.** The check lists the reaches by their charters too. `enrol` takes the proof of a closed reach's key from the relays if no witness gives it, and so do `export`, `status` and the other commands that read from a desk.

**Test.** `test_a_restored_desk_says_that_a_backup_lacks_a_closed_reach`.
