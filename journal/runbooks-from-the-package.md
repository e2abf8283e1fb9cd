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

**Not tried:** a change of the wire format, monitoring, an inquiry, `basin vouch`, 30 stations, real gauges, and separate machines. The gauges replayed an invented flood.
