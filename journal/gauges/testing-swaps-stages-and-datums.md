# Trying to break calibrated swaps, flood stages and signs of life

All scenes used real processes. The fixes were tried by somebody who had not written them.

| Scene | Runs | Result |
|---|---|---|
| Calibrated swaps in reaches of 7, 8 and 30, with the most liars that each bears, beside new datums, killed commands, cancellations and vacated seats | 5 | Every epoch was signed at the honest level |
| Random floods, changes of datum, unsigned spells and restarts of two relays, as two CAP consumers see them | 9, of up to 200 s | Faults 1 and 2 |
| Three changes of datum, read through the routes, exports, `verify`, `audit`, EDR and the Python client | 1 | Fault 3 |
| Frozen and faulty Modbus gauges, loggers and replaced recordings | 13 | Faults 4 and 5 |
| Variants of `residents.toml`, a table and a list | 122 files | None was misread |
| Scripts of earlier bugs | 40 | 32 were right. Seven more were right once they excused the relays or took the new column. One showed fault 5 |

1. **A relay that restarted believed a level that liars had moved,** because it fetched the reading before its reports. The liars' high end then kept the false warning standing.
   Such a level now waits up to 4 s for its reports. Three runs of three gave the false warning at their first restart before, and none of 42 restarts did afterwards.
   To count such an epoch as lacking was rejected, since a relay that never gets reports must still warn.
2. **A relay said that a rising river had fallen.** When it ended a peer's warning, it compared the heights of stages on two datums.
3. **A CAP message did not name its datum,** and the plain table of a reach's page listed levels of the old datum under the name of the new.
4. **A fault code passed for a sign of life.** A frozen value that alternated with one was reported as fresh, even beside a frozen counter.
5. **A recording that replaced another could stay silent,** if it had no final line end or the one before it had grown.

**What stays.** A relay that returns in the second in which the river falls may never hear of its peer's own warning. A consumer that has just changed to that relay then keeps the graver warning until it expires.
