# Bug 57: tests that were eased, flaky, never run, or blind to a safeguard

**Found by** a reviewer who listed what the project had admitted, and by the one who put the first fixes together.

**Cause.** When a fault test failed, the test or the liar was sometimes changed, and not the system. Nothing ran the slow tests, or took each safeguard out after a change.

| How it showed | What was done |
|---|---|
| Two of the transport's tests failed in 1 to 6% of runs | The transport was mended. It sends no probe just as an acknowledgement is due, and one ping fewer to a dead peer |
| No script ran the six tests marked `#[ignore]` | `scripts/slow-tests` does. They take about an hour of one core, so `scripts/test` leaves them out |
| CI ran no fault at the default timing | `defaults-kill-14-then-15` has 30 stations, a period of 5 s and a Δ of 150 ms. No other scenario's plan changed |
| `liars-worst` failed now and then, and the liar was then forbidden to ambush in every third epoch | It tosses its old coin again. The test was wrong: it took for granted that the other liars get their turn in five epochs. It now runs on until they have, for 40 epochs at most, and each of those must be signed too |
| The test of S3's allowance did not notice one of 14, so the safeguard's edit was made cruder | `s3_a_signers_allowance_outlasts_…` scripts the order of signers. It notices any allowance but 64 (`s3-allowance`, `s3-allowance-ends`). The attack on whole nodes stays |
| No test noticed `a4-not-too-early`, `a8-early-chains` or `c5-period-after-a-restart` | Each was taken out again, and its test now fails |
| `scripts/safeguards` could not build the relay's tests, which read the documents. A later fix hid `c5-wait-before-the-tick` from its attack, and the tests of `a11-one-proof-a-term` and `b2-checked-posts` reported no failure without them | The copy has the documents, and each of the three names a test of that rule alone. All 208 were then seen to fail a test |
| Two tests of K4 expected a new reach's first epochs to be lost | Their strict forms are back, and expected to fail ([bug 51](../agreement/bug-51-first-epochs.md)) |
| Two tests of a flooded downlink were deleted | `a_lying_witness_cannot_fill_a_stations_radio` takes their place, and is expected to fail ([bug 53](../links/bug-53-full-radios.md)) |
| Radios were made faster, hops shorter and a flood's bound looser, for reaches without witnesses | They went with that mode ([bug 9](../agreement/bug-09-no-witnesses.md)). `b2_a_flood_of_short_questions_…` has witnesses, and bounds the leader's answers by themselves |
| `basin-plead` fails on few cores, and is in no tier of CI | The simulator shows it in CI, as expected to fail ([bug 48](../keys/bug-48-pleading-liars.md)) |

**Cost.** One more scenario in CI, of 75 s.

**Left.** `basin-mixed` and `basin-silent` each failed once on 8 cores. They need 32 idle ones, and were not run for this entry.
