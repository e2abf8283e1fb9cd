# An independent test of the fixes to dropped seats, history from relays, and the operator's tools

It read the changes and crossed them with other features, on real processes. It found bugs 1600 to 1603.

## What held

- A shrink, then the loss of all stations and two witnesses, a recovery and a rebuild. A running dam took the new readings.
- A shrink, the loss of four of six stations, a `vacate`, and a rebuild of the vacancy and the dropped seats.
- A growth, then the loss of every station. Rebuilding the old seats and swapping the newcomers brought the reach back.
- The first finders' cases of rollouts, rollbacks, pages and `fleet`, and the tests of a power cut and of receipts beside `--reaches`.
- `fleet --check` fails while the only relay with stages cannot open a reach. That reach's own row still says `good`, since the relay without stages is counted.

## Leads

- In a basin without alerts, one silent relay of two now fails `fleet --check` with `residents have no source`, though the other serves every reading. That is the recorded cost of bug 1363.
- A `vacate` of a dropped station orders nothing, and only waits for a sharing. By the code, a thief who keeps that station running also holds up the rebuild of its seat.
- By the code, a relay syncs reports first only for readings from a stream, and not for those that it fetches to fill a gap.
- By the code, step 3 of replace-a-relay.md gives every reach to a relay that joined with `--reaches`, unless the option is repeated.
- Not tried: liars beside the rebuild of a dropped seat, and a closed reach's history from a relay.
