# Receipts for reports

A witness deleted reports that were a day old when any client sent `copied_before`, when its disk had under 10 GB free, or after 30 days. With two relays, the first to speak also spoke for the other.

| Option | Verdict |
|---|---|
| Relays in the roster | Adding a relay would need the authority's offline key |
| A relay posts a receipt, and the witness takes any key that turns up | A stranger could enrol, never sign, and fill the disk |
| Keys in the witness's configuration | A relay that joins has no way to hand its key to the desk, so every relay would add a step at every witness |
| The witness asks the addresses in its configuration, and pins each key at first sight | Built. It needs no new step, and the witness's nonce keeps an old receipt from being shown again after a relay has lost its disk |

The price is trust at first contact. Every other fault, such as a relay that is away or has a new key, makes the witness keep more.

A receipt is only as good as the relay's sync. After a failed `fdatasync` Linux calls the pages clean, and the relay's second sync then succeeded without writing them. It now writes the file again first. It does the same, once, for a file that an earlier run left, since that run may have died after such a failure.
The other stores already wrote again or stopped. Two small cases of the same kind were an identity whose sync failed and whose file stayed, and a pinned key whose directory was not synced again.

`/healthz` projects a week from the sizes of the records, and not from a measured trend, which would need hours of history after each start. Only witnesses fail it: a cache would take all relays out of service at about the same time.

An emptied or new witness fetched no spare reports, so emptying one after another while the relays were away lost them all. It now copies them from the others.

## A receipt covers all that the witness has

A relay signed for reports that it had not kept, in two ways. Both were shown by tests before they were mended.

- It dropped reports of a roster that it had yet to learn, unless a voucher gave that roster away. It now refuses to count an answer as copied if any report names a station or a scale that its own roster lacks.
- It did not ask for an epoch of which it held 16 reports, so the witness deleted the other 14. Before a receipt it now asks for every epoch that lacks any seat's report. While a station is out, that fetches each hour once more from each witness, which is about 3 MB.

A third way was found on real processes. A relay that started with its clock a year ahead signed for all reports up to 364.8 days ahead, and copied no old file until then. It now counts a file's age from its newest outcome, as the witness does.

`basin init` now tells the witnesses their relays' keys. The enrolment cannot: it is written before the relays exist, and every site gets it, so a key that was derived from it would be every station's too.
