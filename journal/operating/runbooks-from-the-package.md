# The runbooks, followed from the package alone

**The problem.** Each runbook had been tried only by its writer, who knows what it leaves out.

**The trial.** A model that had read no source followed them in a booted Debian container, with the shipped units, on two cores.
It had two reaches of 9 stations, four witnesses and later seven, a relay and a dam. The package was `98f5930b`, and `cc002dd6` from the upgrade on.
It made mistakes on purpose at most steps. Times are for scripted commands, with those mistakes and without travel.

| Job | Did the runbook suffice? | Time |
|---|---|--:|
| The demo | It had none. One command | 20 s to a reading |
| Commission a reach | Yes, but two mistakes went uncaught | 44 s from charter to reading |
| Add a reach | Yes, but it left out the backup and any check of the relays | 26 s from charter to reading |
| Swap three stations of two reaches, two of them dead | Yes. In a calibrated reach, no | 25 s |
| A stolen station, while another step waits | No: `send` said nothing of the old shares | 54 s, with the seat filled again |
| Replace a dead witness, with the newcomer off at first | Yes | 35 s |
| Four witnesses to seven | Yes | 33 s |
| Back up and restore a witness | Yes | 17 s |
| Restore the authority, and the desk | The key, yes. The desk lost a reach | 1 s |
| Change two settings | Yes | 22 s |
| Find a dead station and a dead gauge | Yes | 9 s |
| Calibrate from 7 minutes of the reach's reports | The spread fell from about 340 mm to 7, and the page gave the datum. But see the false alert below | 13 s |
| Upgrade 18 stations, 7 witnesses, the relay and the dam | Yes, but its check after a restart passed too early | 2 min |
| Limit history | Yes, as far as the restart. No history was old enough to delete | 7 s |

**No epoch was missed:** 0 of 138 and 0 of 129 at the last `basin status`.

## What went wrong

The product's faults are as those two packages had them.

| What was done | What happened | What the runbook says now |
|---|---|---|
| Gave a relay flood stages on the scale from before a calibration | The level had gone from 2.5 m to 414.5 m, and the feed said to go to high ground | Take the stages out, order, and put them back. That was tried on the second reach, with no false alert |
| Restored the desk from a backup older than `r02` | `enrol`, `status` and `fleet` were content, and an order for every reach left `r02` out | Back up after each new reach, count the reaches, and copy a missing charter from a witness |
| Gave `w2` the port of `w1`, mended that, and confirmed the first fingerprint | The authority signed a charter with two witnesses at one address | The fingerprint changes with the address. Check the addresses |
| Named a trace under `/root` | `join` and `check` passed it. The station stopped only at the founding | A row for that error |
| Ran the `keygen` line twice | The shell emptied `authority.pub`, and nothing printed it again | Copy it at once |
| Forgot the relay when adding a reach | Nothing at the desk said so | Ask each relay for a reading |
| Vacated a seat while a swap waited | `send` waited for the swap, and gave neither line about old shares in 30 s | Ask `basin fleet` |
| Swapped in a calibrated reach | The plan warned, and the newcomer reported nothing | Put its table in the same list |
| Asked `basin fleet` just after a restart | It still showed the old process as well | Wait three epochs first |

Most other mistakes got an error that named the cause: a wrong passphrase, fingerprint, reach or identity, a backup cut short, an unsigned plan, bad settings, and latitude for longitude.
A plan took a `tolerance_mm` of 8 and a `delta_ms` of 2 with no warning. The second was ordered and undone, which cost nothing on loopback.

**Not tried then:** a change of the wire format, monitoring, an inquiry, `basin vouch`, 30 stations, real gauges, and separate machines. The gauges replayed an invented flood.

## The second trial

Another model that had read no source followed the mended runbooks, after the threads, the transport and resharing had changed.
It used a booted Debian container on three cores, with reaches of 9, 9 and 7 stations, four witnesses and later seven, a relay and a dam.
The basin began on the program of `689981e8` (wire 9), changed to `01e57915` (wire 10), and was upgraded to `412b636f`. Times are those of `basin order send`, where there was an order.

| Job | Did the runbook suffice? | Time |
|---|---|--:|
| The demo | Yes | 13 s to a reading |
| Commission two reaches, on wire 9 | Yes | 18 s from charter to reading |
| Change the wire format, in a rising flood | Yes, but it left the dam on the old program. **Each reach lost one epoch** | 9 s |
| Add a reach, and forget the relay | Yes. `fleet`, `status` and `plan` each named the relay | 13 s from charter to reading |
| A stolen station, while a swap waits | Yes. `send` told of the old shares, though it first suggested a needless `retire` | under 35 s |
| Fill its seat, and finish that swap | Yes | 18 s |
| Restore the desk from a backup older than a reach | Yes. `enrol`, `fleet` and `plan` named the missing reach, and `status` did not | 2 s |
| Calibrate a reach that has flood stages | Yes. The level went from 1 m to 413 m with no false alert, and the spread from 66 mm to 1 | 9 s |
| Swap in the calibrated reach, with the leaver's table | Yes | 14 s |
| Change two settings | Yes. Of 17 absurd or mistyped values, 10 were refused, 3 drew a warning, `OFF` was understood, and 3 passed: see below | 22 s |
| An inquiry, across the change of format | Yes | 1 s |
| Monitoring, with Debian's Prometheus and Alertmanager | Yes, once Alertmanager was told that it has no cluster. A margin of 2 paged. A ticket fired for ever, since the reaches were small | |
| Find a frozen station and a dead gauge | Yes. Both were named in the third epoch | 13 s |
| Back up and restore a witness | Yes | 16 s |
| Replace a dead witness | Yes, but a warning outlived it | 23 s |
| Upgrade 25 stations, 4 witnesses, the relay and the dam | Yes | 4.5 min |
| Limit history | Yes, as far as the restart | |
| Four witnesses to seven | Yes | 31 s |

**No other epoch was missed:** 1 of 272, 1 of 272 and 0 of 187.

| What went wrong | Cause | What changed |
|---|---|---|
| Four minutes after `w1` was replaced, a reach still `needs work`, for a station that `cannot reach w1` | A warning and its withdrawal had the same limit in the station's allowance, so the warning could use it up. A word takes about five minutes to pay off | A withdrawal may use the whole allowance. A warning that flaps in every epoch costs 17 bytes an epoch, like other flapping |
| On wire 10, orders for versions 9 and 12 were planned, signed and adopted | Nothing checked the number. They waited for ever, and each later plan repeated them | `basin plan` refuses them, and a runbook says how to cancel a step |

To try the first of those on real processes, one witness was stopped for 18 s. 20 s after its return the reach on the mended program was `good`. The two on the old one still warned after 35 s.

**Left as they are:**

- A plan made a second after other orders were sent took the next number, but did not repeat their unfinished step. It seems that the witnesses held that list and had not yet adopted it. The runbook now warns of that.
- A `tolerance_mm` of 500000 draws no warning.
- While a relay can raise no flood alert for want of a datum, `basin status` says so, and `basin fleet` calls the reach `good`.
- `basin fleet` counts a vacant seat as `offline`, and its version as `not told`.
- With one witness of seven down, `basin fleet` names it, and calls the reaches `good`.

**Still not tried:** Grafana, which was not available, though each of the dashboard's 18 queries returned data. Nor were `basin vouch`, an overloaded witness, a newcomer's own fit, real gauges, or separate machines.
