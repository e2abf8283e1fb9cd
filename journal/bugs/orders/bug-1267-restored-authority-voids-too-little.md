# Bug 1267: a restored authority does not void unsent orders in a reach that its backup lacks

**Found by** an independent test of the operator's tools.

**How it showed.** Two lists were signed and not sent. The key was restored from a backup made with `--key-only`, and signed new orders, which were carried out. The second old list was then sent, and was enacted over them. back-up-and-restore.md says that a reach's next orders void all that were never sent, and that an old backup will do. By the code, a backup from before a reach was added does the same.

**Cause.** `Saved::restore` in `operate/backup/authority.rs` leaves the mark that makes the signer skip 32 numbers only for the backup's own reaches.

**Fix.** A restore first marks the whole of `list-numbers/`. The signer then skips in each reach that has no number saved since.

**Tests.** `test_unsent_orders_are_voided_in_a_reach_that_a_backup_lacks`.

**Cost.** The first list of a reach that is chartered after a restore skips 32 numbers too.
