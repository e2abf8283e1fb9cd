# The runbooks, crossed and interrupted

An independent test of the operator's tools, at commit 5bd9af3d. It found bugs 1260 to 1267.
Basins were set up with a desk and `basin join`, by `interop/support/joined.py`. They had five witnesses, three or four stations a reach, and periods of 0.5 to 1 s. No node lied.

## What held

- **Power cuts.** Each node had an ext4 disk of its own, which lost what was not synced. About 95 replacements, moves, restores, recoveries and changes of datum were each hit by a cut of all nodes, of the witnesses, or of four nodes. No reading was lost, changed or given on a wrong datum, and every audit passed.
  A cut beside a dead witness needed `basin vouch`, which is a known issue.
- **Full disks.** The same held for about 45 such jobs, with disks that were full for 3 to 11 s, and kills meanwhile.
- A reach was added after three and after five witnesses had been restored. A reach was commissioned anew on its old witnesses. A dead witness was replaced at its own address.
- A recovery worked beside a witness that was restored at a new address, and after all five had been restored from an old backup.
- Basins of `format-3`, `wire-5`, `format-5` and `format-9` were upgraded. Each then went through a backup and restore of the authority and of a witness, a recovery, and two new relays.
- `basin check` agreed with the daemon on 21 odd settings.

## Leads without time

- Nothing says when a new relay has copied its peers' reports. An operator who replaces both relays, each time going by `/healthz`, may lose those of past floods.
- `basin recover sign` recovers every reach of the evidence, also those of a group that has lost no witness. `basin recover DIR` leaves those out.
- `basin join` gives a witness that is a member of one reach no other reach that does not name it yet, and does not say so. An order that adds it there then waits.
- `backup witness` fails with `NOT WHOLE` while a reach has undecided epochs and no first page, or while pages are held up. It then advises another witness, which has no more.
- `backup check` cannot see that `backup witness` refused the same file for ending long before the other witnesses.
- A first table has slope 1 beyond a record of under a metre, whatever slope the record shows.
- `keep_history` was only read. Real systemd, and an upgrade between two real programs, were not tried.
