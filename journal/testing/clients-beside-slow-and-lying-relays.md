# Clients and connectors, beside slow and lying relays

An independent test read the code of the dam, the Python client, the commands that read, the HTTP routes, the cache and the gauges. It tried the likeliest faults on real basins of three to seven stations, with a proxy that delays or edits a real relay's answers.
It found bugs 1230 to 1239. Each passes with its trigger left out. No fix was tried.

## What held

- A dam, `watch`, `export`, `reports` and the Python client worked through the shipped cache over TLS. While the first relay was emptied and copied slowly, so did EDR and all of those but `reports`.
- Dams whose only source was a station, a witness or a relay agreed, also with half of the stations dead, after a calibration and beside a dead witness.
- A reach that closed with its last page gave its whole history by `history.csv`, EDR, `export`, `reports` and Python. That held with every witness dead, and after the relay's restart.
- Python's `history` took spans from the year 1 to 9999.
- A logger's file with zeros or Ctrl-Z after its last row was read rightly.

## Leads

These were seen:

- A logger's row with fewer cells than the header counts, so a torn `1799579000,34` that got a line end gives 34 mm. So does an unquoted `3,410` under a header with a third column, which gives 3 mm.
- `basin watch` of a closed reach waits for ever.

These were only read:

- Python's `left_by_a_recovery` takes any later roster of a reach that was ever recovered for the recovery itself. A stream may then skip readings that a relay copies slowly, as in bug 644.
- A liar that ignores `step` can hold Python's `history` for as long as the span's readings last at 40 a second. That is hours for a month.
- A liar's `unknown` after a reach's closing makes Python's `history` raise `Incomplete`, since nothing there can be proved missed.
- The cache allows an address one download a second, and the Python client does not try again. A loop over all reaches should fail.
- A liar's `first_epoch` of 0 makes `basin reports --to` walk from 1970.
- A page lists the roster of its last epoch but one. If a reach grows in that last epoch, `verify` would call an old voucher's bound proved.
- `export` on a machine whose clock is fast writes `unknown` for epochs that are still to come.
- `pages?from&to` does not tell the cache of a gap either.
- Any file in `evidence_dir` whose name begins with `r01-` raises the dam's alarm, such as a key that is called `r01-key.pem`.

MQTT, and the Modbus and command gauges, were read and not run.
