# Unreadable files and lost rosters

An independent test of the one reader, the door for reports and the rosters beside the history. It found bugs 1400 to 1408.

## What was tried

- A relay, a witness and a station each started alone in 274 cases in all. In each, one file or directory of data format 10 or 11 was unreadable, missing or zeroed. Then the mode was mended, and the node started again.
- 33 real power cuts in the first 200 ms of a first start on data format 10, and two just after a relay's receipt.
- Backups by the last release and by this one, and a backup of a restored witness.
- The routes of a relay that has lost its rosters, and nodes that left under the last release.

## What held

- No unreadable file led to a level without its datum, an empty answer for reports, or a panic.
- Marks, parts, state, rosters, stages, alerts and notices that could not be read were not written over.
- A relay kept the reports of its receipt through a power cut.
- A new backup gives a restored witness the datum.

## Leads

- An unreadable `first-epoch` file and a relay's unreadable newest voucher are written over, against D7. No harm showed.
- By the code, a relay never tries an unreadable `receipts.key` again, and never fetches a bad sector's reports again in a file that it has noted as whole.
- By the code, a witness that is restored with rosters that name no datum writes its machine's fewer rosters over them.
- `late_reports` also reads a listed file that is missing as empty.
- Not tried: real bad sectors, an upgrade on a full disk or beside a parked reach, and over 256 reaches.
