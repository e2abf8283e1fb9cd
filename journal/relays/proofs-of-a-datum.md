# Proofs of a datum

**The problem.** A reading's text names no datum, and that text stays. So `audit` passed a false datum ([bug 2183](../bugs/serving/bug-2183-an-audit-passes-a-false-datum.md)), a Python stream missed a small change ([1923](../bugs/serving/bug-1923-a-stream-misses-a-small-change-of-datum.md)), and a lying witness had a reading served on the old datum ([1850](../bugs/serving/bug-1850-a-leap-is-served-on-the-old-datum.md)).
The first fixes guessed from a step of the level, of 20 mm or 10 m.

**One proof serves all three.** Signed rosters give the datums up to the newest one's date. What remains is to show that no later roster covers a reading. The witnesses' word shows that if it is asked for after the reading came, and so do 15 reports of its epoch, which sign their scale. Either covers all earlier epochs too, so a long replay needs one proof.

## In an export

| Option | Result |
|---|---|
| A `scale` line in the pages of calibrated reaches | Not built. It alone would show that a file has been stripped of every datum. But the released `audit`, `verify` and Python client, and the manual's `jq` script, would refuse every new page of such a reach. Pages from before the upgrade would still prove nothing |
| Lines of a new kind, with the voucher and the rosters | Rejected. Readers take every line without `page` for an outcome |
| The same as JSON inside an outcome's line | Rejected. The released `verify` refuses a signature where it cannot check one |
| Reports of the last reading, to show that no roster follows | Rejected. They expire, and a station keeps none of the past |
| **One opaque field on the last lines, with the witnesses' word** | Chosen |

An earlier estimate held that the rosters would not fit, since a line may have 256 KiB. They need not share a line. The nonce comes from the last reading's signature: a page's hash would not do, since a still river makes that predictable.

An export without the witnesses' word passes, and the audit says so in capitals. To refuse it would fail true exports of a reach whose witnesses are down, and would gain little while a stripped file must pass.

## At a relay

The earlier gate refused every route while one reading was in doubt, so it could only be used for rare cases. The new one holds the reading back before it is recorded. That needs no check on any route and no file, and older readings are served meanwhile. In a healthy epoch the reports come first, so it costs nothing.
It asks for no narrow bound. Stations sign their scale, so honest gauges that differ in a steep flood hold nothing up.

| Option | Result |
|---|---|
| Every relay demands a proof: the commit "Try holding every reading without a proved scale at a relay" | 44 of 244 relay tests failed, in which one witness or a peer gives readings without reports. Most are only the stand-ins' shorthand. But a new relay also could not copy a reach that had stopped over `report_days` ago and had lost its witnesses, so that history would end with the old relay |
| **Only a relay that holds any file of reports demands one** | Chosen. One test of 283 failed, whose last step was the bug's own scene |

## At a station or a witness

These keep only the check for a leap. The gate below was built in the commit "Hold a reading back at stations and witnesses until its scale is proved", and [removed again](#why-it-was-removed).

The protocol records their readings, and its votes, warnings and pages rest on them. So the reading is recorded as before, and the archive hides it from clients. The protocol reads the store below that gate, so no rule of voting has changed.

The protocol tells the archive of each proposal and permit that it has checked. Either is a quorum's vote for a level under a known roster, and no quorum votes on an old scale after a calibration's date.

| Option | Result |
|---|---|
| Leave the reading a gap in the protocol | Not built. That changes when a station may sign, and would need a model |
| Close the gate for lost rosters, as a leap does | Not built. One doubtful reading would deny the whole history for as long as no quorum answers |
| Ask the witnesses whenever a reading comes without its proposal | Not built. That happens most in an overload, and each round costs five signatures |
| **Hide only the doubtful readings, and ask only when somebody wants one** | Chosen. Most stations have no client, and their next proposal covers the reading |

**Cost.** A reading that overtakes its proof costs a small synced file, and a round of questions if a client wants it. A node that catches up gives its new readings one round trip later. One that hears neither a quorum nor a later proposal calls them `unknown`, which takes two faulty witnesses or a cut link.
In the simulator, none of 35 nodes got a reading before its proof in 20 calm epochs, with five witnesses or beside a dead one. An overload was not measured.

**The check for a leap stays.** A station that has left must answer on one witness's or relay's word (N13), and a relay without reports must copy a reach that has no witnesses. Neither can demand a proof.
A backup does not carry the doubt either, so a reading that is backed up while in doubt is served after a restore.

### Why it was removed

Within a quarter of an hour, an independent test and CI showed the faults below. None took a liar or a datum, whereas the bug that the gate mends takes both.

| Fault | Cause |
|---|---|
| A witness that missed a parked reach's turn gave an old `latest`, and passed `/healthz` (bug 2410) | `latest` fell back to the last proved reading, and still counted as current |
| In a parked reach, witnesses and stations called readings that they held `unknown` (2411) | A parked witness answers no question about the present, so no doubt could be lifted |
| A witness without a quorum called a reading `unknown`, and served it under `reports` (2412) | The gate took no bracket of reports as a proof, and that route read below it |
| A station that crashed just after it had served a reading called that `unknown` (2413) | The gate opened before its file was removed |
| A relay of over 256 reaches held its readings back | It shares the nodes' code for commits, which raised the doubt, and has no protocol to lift it |

A next try must take reports as a proof, work in a parked reach, and raise the doubt in the driver, not in the store.
