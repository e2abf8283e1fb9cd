# Bug 2412: a witness withholds a reading that its own reports prove

**Found by** an independent test of the fix for bug 1850.

**How it showed.** `w1` was away for a dark reach's last readings, and returned while two other witnesses were down. It fetched the readings, and the last epoch's reports.
`reports` then gave that reading as `signed`, with every station's report. `epochs` called it `unknown`, and a relay that reached only `w1` got none of the five readings. With a quorum up at its return, both gave all of them.

**Cause.** A witness takes no bracket of reports as proof of a scale, though a relay does. So the reports that it fetches for such a relay are of no use.
`reports` reads the outcome below the gate, as soon as it has one report of the epoch. By the code, it would thus also give a reading whose scale nothing proves.

**A fix to try.** Lift the doubt through any epoch of which the witness holds a bracket. Then let `reports` read the outcome through the gate.

**Test.** `test_a_witness_without_a_quorum_gives_a_reading_that_its_reports_prove`.

**Fix.** The gate that caused it [was removed](../../relays/proofs-of-a-datum.md#why-it-was-removed).
