# An independent test of the second fixes to lists with datums, receipts and rosters

It covered the fixes of bugs 1400 to 1408 and 1460 to 1464, on real processes, and found bugs 1620 and 1621.

## What held

- The eight earlier cases of these bugs and their forerunners. No test that the fixes changed is less strict.
- A row that sets the datum in force, as `calibrate fit` now writes: with an unchanged table, a new table, or a swap, and with the relay down. While another datum waits it cancels that one, says so, and the levels stay right.
- A datum with two guarded, dead leavers. The reach missed eight epochs between the datum and the second swap, and then signed rightly.
- The upgrade from commit 5bd9af3 after a datum and swaps of a station and a witness. Newcomers, leavers and the relay each gave the datum alone, at two starts.
- Backups of a new witness and of one that has left. The backup of a witness that lacks rosters leaves the next one in doubt too, and a whole backup ends that doubt.
- A backup by commit 5bd9af3 from seconds after a first datum, and rosters that went missing at that time: 503.

## Leads, from the code alone

- A witness's edition follows only its files of reports. A file of late reports that is away alone, and comes back, could be deleted on a receipt.
- A relay whose own directory of reports is covered while it copies may sign for files that go away with the cover.
- A datum that has counted a swap stands if that swap then lapses or is cancelled, as `basin swap` does at its timeout.
