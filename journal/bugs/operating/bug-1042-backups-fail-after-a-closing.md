# Bug 1042: a witness that joined after a closing could make no sound backup

**Found by** an independent test of the operator's tools.

**How it showed.** Each `backup witness` there ended with `NOT WHOLE`.

**Cause.** `join` gave it the closed reach, which never seats it, so it never got that history.

**Fix.** `join` gives a new witness only open reaches. For a witness that has the charter already, the backup leaves out a closed reach that does not seat it and of which it has no outcome.

**Tests.** `a_desk_and_its_sites_work_beside_a_closed_reach`.

**Cost.** To restore a closed reach at a later witness, name it with `--reaches`.
