# Trying resizes and closings as an operator

Both runbooks were followed on real processes, with `swap --list` and with `plan`, `sign` and `send`. All four basins had five witnesses and shared one core.

| Scene | Result |
|---|---|
| Sites that joined by themselves: 4 stations, a newcomer that never starts, 8, at once 5, and a closing with a station down. Then a new relay | The new relay's export passed the audit, with all 72 epochs signed |
| A calibrated reach in flood, with two liars and up to three more gauges 400 mm off: 6, 12 and 5 stations, beside a witness's swap, restarts, and emptied disks of a station, a witness and a relay. It closed at its highest stage | All 72 readings were in the honest range. Both relays' bounds matched a separate calculation by each epoch's size |
| 4, 8, 3, six new stations in one step, a vacated seat dropped, three seats rebuilt and one added in one list. Then a closing with four of six down | The key lasted. The last page was signed as soon as the stations were back, six minutes late |
| 4, 64 and 3, with a relay killed and its file of reports cut short, and a dam whose only source kept the first voucher | None of 58 epochs was missed. That dam lost its level 130 s after the growth, and had none after a restart |

About 30 faulty or odd lists were refused with their cause, or had their plain meaning. Lists with a byte-order mark, CRLF, semicolons, blank rows and spaces worked.
`basin-sim run --resizes --stations 6 --seeds 60` had no breach, and CI now runs it. Each of the six safeguards that resizing added or changed was taken out, and its test failed.

## What it found

- **An old voucher gave a false bound or bracket** in `basin reports` and the Python client, if all their sources lied. Two liars of six were enough by the voucher of three.
  Checking each epoch against its page would have left the last six minutes without bounds, and every epoch that shares a page with a later growth. The chain of roster hashes has neither gap, and costs one request for each roster in the span.
  The price is that bounds since the last page are left out while three witnesses do not answer. `reported()` is then `Unconfirmed`, as it is under a roster that has no voucher yet.
- **A closed reach's last warning stood for ever on the residents' page,** with its advice to leave, though the feed let it expire. It now expires there too.
- `basin reports` warned that it found no report of the epochs after a closing.

## What is left

- `basin status` says `closed`, and `basin fleet` leaves the reach out, while its last page still waits for stations. Only `swap` and `send` say so.
- Until the next epoch after a resize, `basin fleet` can show every station as offline, and `basin status` can say `7/5`.
- No scene had a closing that was settled after its date.
- The model of resizing checks the arithmetic of the two limits. Its rules for dams and signers are switches, so it says nothing of how they are built.
