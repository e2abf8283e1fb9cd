# Trials at the wrong answers that had only been reasoned about

[An earlier entry](../testing/wrong-answers-that-stay.md) weighed these remedies without building them. Each rule below was built behind a switch, with the wire format unchanged, and run against the tests that are named.
Three other trials worked, and are bugs [810](../bugs/recovery/bug-810-recovery-signed-a-second-page.md), [811](../bugs/recovery/bug-811-recovery-by-former-witnesses.md) and [812](../bugs/dams/bug-812-old-voucher-proved-a-false-bound.md). The earlier entry had said that 810 and 812 need a new message, which was wrong.
[The known issues](../../docs/known-issues.md) name the test of each case that is still open. The witnesses are A, B, C and D.

## A reinstalled founder votes as a late one

| Rule tried | Result |
|---|---|
| A founder without its pinned key that starts after the first epoch counts as reinstalled | It mends the case. But a founder that is only late then never votes beside a dead witness, and the reach stops |
| The same, but it votes on new epochs as if its keeper had vouched | Readings go on, but the epochs before its start stay `unknown` |

No test noticed the first harm, so `c5_a_founder_that_starts_late_…` was added.
Let A run while B is cut off, and be reinstalled. C is now silent, and D lies that it never met A. That is also a late founder beside one dead witness, which must vote. So this much is forced.
**A new wire format could mend the rest,** in which an honest peer that has met A does answer: its greeting could say so.

## Witnesses lose a prevote, and publish out of order

Three witnesses crash before their prevotes are synced, or lose their data. The only one with the lock is away, and returns before they have settled the epoch as missed.

| Rule tried | Result |
|---|---|
| After a start, C6 waits for the newest open epoch from before it | It mends the case. But after outages of 5 and 20 minutes the first reading took 3 and 6 epochs, where two are owed |
| The prevote waits until it is synced | An epoch took 1 to 2 ms longer in the simulator, where syncs do not queue. It does nothing for emptied witnesses |

**The second rule would mend the crash, and leaving it out is a choice.** It adds a fifth sync to each epoch of each reach, and covering emptied witnesses would take a sixth.
A witness whose disk is sized for four would then fall behind with no fault at all, while the case takes a fault of all four witnesses at once.

## Former witnesses' keys put a late epoch out of order

**Tried.** C6 waits without end for an epoch that a station refuses. That keeps the order. But when a station was truly misled, all 41 later epochs were lost (`c6_a_rival_of_retired_witnesses_that_a_station_has_saved_…`).
That station refuses for good, and the liars are silent. In another run the refusal is a lie, and the silent ones are honest and slow. The witnesses see the same, so any finite wait can be outlasted.

## Liars make up the 16 who sign

**Tried.** A witness prevotes only on 30 reports, which is the least that proves 16 honest ones. A second trial took 17.
Both have the epoch missed, and both also miss the epoch that 16 honest stations are owed beside 14 silent liars. `no_rule_is_exact_in_every_run_…` shows that such runs have the same bytes. No format helps.

## Two keys at a founding

**Tried.** The first result must name the 16 lowest seats that are not waived or convicted, so that lying witnesses have no choice. The attack's two sides then did not both get a key.
But `bad-dealer` liars held the founding up, and two other tests of foundings failed, which were not traced. And one lying dealer could still give each side another dealing.

**A new wire format could mend it.** A founding already waits for every founder that is not waived. Each could sign the one result that it accepts, and a station would pin the key only with all those signatures.

## A dam starts, and hears only a thief of two former witnesses' keys

| Rule tried | Result |
|---|---|
| Until its first reading, the dam's own clock is a floor under the time | A dam whose clock is ahead never takes a level. 27 of its 51 unit tests failed, since their clock is a day ahead |
| Until then it goes by the third lowest bound, not the second | The thief needs a third key. But one lying witness beside a slow one then sets the time, and blanks the dam. Six tests failed |

**A new wire format could mend it:** the group key would sign the dam's nonce at each start ([case 10](../testing/limits-checked.md)).

## Three witnesses slow a running dam's time

**Tried.** Nothing lowers the floor. That mends the case. But a dam then shows no level after the reach's clocks are rightly set back (`a_dam_follows_a_reach_whose_clocks_are_set_back_…`), which takes no liar.
Three witnesses tell an earlier time in both runs, with readings to match. The group key's signature on a nonce would tell them apart, **in a new wire format.**

## A forged branch in a recovery's evidence

| Rule tried | Result |
|---|---|
| The signer refuses if two branches have different records with the same oldest sharing | It refuses the test's forgery. But the thief writes the record, and can list another sharing first |
| It refuses whenever two branches have records | No true fork of the rosters can be recovered (`o14_a_recovery_drops_the_rosters_…`) |

Both branches have a quorum's votes on steps that the authority signed, just as in a true fork. The signer is shown the rosters that would be undone.
**A new wire format could narrow it:** a station's answer could name its roster, and 23 such answers are most of the honest. Eight liars would defeat that.

## A fork that is never recovered keeps an old secret

| Rule tried | Result |
|---|---|
| A node takes an erasure that its own record contradicts | The secret stayed, since the station lacks the roster to check the erasure by. And one lying station could then destroy the key (`k6_one_station_cannot_end_the_only_branch_…`) |
| A station keeps its decryption keys in memory alone | It mends the case. But a station that is off during a sharing then cannot open what was dealt to it (K1), and three tests of kept keys and shares failed |

To the live branch such a station is one that is off, and the operator has named it in `without`. No message reaches the disk of either.

## Three lying witnesses make up shares

**Tried.** A station takes a share only from the 16 whole dealings, which are signed. Nobody then took a made-up one, and the tests of pleading liars still passed.
But 16 dealings crossed a station's link for each sharing, where B3 allows one, and liars can force 56 sharings in a row. **Leaving it out is a choice.**
A made-up share signs nothing and erases nothing, so no client gets a wrong answer, and three liars can stop every new sharing anyway. Signed excerpts would cost less, in a new wire format.

## What the three fixes leave

- **A page that nobody shows.** Every honest holder of its record is lost or away during the survey. That looks like a page that was never settled, and pages must go on.
- **A node that has missed both the new key and the removals.** It is shown a recovery by the only authority and witnesses that it knows, as it would be after a true loss.
- **A bound in a file.** `basin verify` has only the file, which is the same whether or not that roster has ended. It would take the group key's word that a roster was still in force, **in a new wire format,** since a reading's text must not change.
- **A bound at a dam that hears under two honest witnesses.** Its only source can stop passing answers on, for the hours until the dam's time has loosened. With one witness's key it can go on for good, since that answer and one true one keep the time.
  **This is a choice.** To count by the highest generation, or to demand three recent answers that name the voucher's, would mend it. Neither was built: one lying witness that answers first could then take every dam's bound away.

## Since a second reading

A model that had not written these arguments found three overstated. One was the dam's bound, above.
The two cases of a dam's time are choices as well, since the rules tried do mend them, at the prices given.
And the signer could refuse two branches unless the operator names one. That needs no new wire format, and was not built. The operator, who must already confirm the rosters that are undone, would still have to tell which branch is forged.
