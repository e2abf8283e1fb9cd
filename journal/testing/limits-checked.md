# The arguments that a case cannot be fixed, checked

A review of the limits at 5c9e514c argued that thirteen cases have no fix. This is a second reading, by a model that wrote neither the arguments nor the code. Nothing was run, and none of the remedies below was built or measured.

Most arguments give two runs that look the same to the honest, and that demand different actions. Each was asked three questions. Do the runs look the same under any protocol, or only under this one? Is the action owed in both? Does the argument cover the whole case that the documents excuse?

Figures are for 30 stations, and for the witnesses A, B, C and D.

| # | Case | Verdict |
|--:|---|---|
| 1 | Signed with under 16 honest stations, and out of range | Holds |
| 2 | Silent liars in a steep flood | A choice between two promises |
| 3 | Two readings beside two lying witnesses | Holds for four witnesses |
| 4 | Stations that missed the swaps | Holds |
| 5 | An emptied or new holder | Holds only while stations hear nobody but witnesses |
| 6 | Snapshots that fork the log | Holds beside liars. Without them it is a choice |
| 7 | A snapshot of memory | Not shown: forced only by this signing scheme |
| 8 | The key, when machines are lost | Holds for 16 stations, and not for the documented 15 |
| 9 | Order, for an epoch that stays open | Holds only while two or more stations are silent |
| 10 | Time at a fresh start | **Fails for a dam.** Holds for a whole reach |
| 11 | The operator's word | Holds for machines and disks. Not shown for `retire` |
| 12 | Alerts without news | Holds |
| 13 | Scorecards | Both hold |

Whatever is not forced here remains an open bug.

## The thirteen

**1. Under 16 honest stations.** Fourteen stations report low, 14 high, and two say nothing. If those two are the only liars, a reading is owed. If they are dead and one camp lies, the brief wants `missed`, and no level lies within both camps.
The liars can behave alike in all earlier epochs, so history does not help. Any protocol fails in one of the three runs. Only an error of half the gap is forced: Basin signs a reported level, and so can err by all of it.
The argument needs the two to stay silent until the deadline. It does not excuse giving up on slow ones sooner.

**2. A steep flood.** Sixteen reports are all honest, or all lies but the lowest two, or all but the highest two. With those pairs over twice the tolerance apart, no level is near both. That is sound.
But the first run has 14 faults and the others 28. So Basin breaks the brief's promise within its bounds, to keep a bound of its own far outside them. `tolerance_mm = "off"` makes the opposite choice.
Since a wrong level is worse than none, the default is right, but it is chosen. Between one and two tolerances that conflict is absent, but [a later trial](../agreement/trials-on-the-agreement.md) found another.

**3. Two readings.** Three witnesses, 14 liars and two honest stations cannot tell that they are not a healthy reach with one dead witness and 14 silent liars. So they must sign.
Let A and B lie, and put C with one honest pair and D with another. Both sides sign. It takes seven witnesses to bear two liars.
The pairs must hear no common honest witness in time. A warning that has arrived and lies unread is no such case ([bug 292](../bugs/agreement/bug-292-wait-ends-with-mail-unread.md)).

**4. Missed swaps.** Two stations wake, and hear three witnesses whose keys they know. After a blackout with one witness dead they must sign, and a thief of those keys shows them the same.
Asking other stations fails, since the 14 liars answer as the honest would. Letting rosters expire fails, since a long blackout would then end the reach.
The thief must also keep every relay from them. Today they ask no relay while they have two links, so the product is open to more than is forced.

**5. An emptied holder.** Two such holders see a permit of A, B and C. Either D lies and has already given a client that reading, so they must sign it again. Or D is dead, the three lie, and another level was signed.
In the second run, 14 honest stations hold the other proposal, which proves itself. In the first no such proof exists. The runs look alike only because everything between stations passes through the three liars.
A path through the relays would tell them apart while it works. The case is forced once that path is cut too.

**6. Snapshots.** A and B are put back from before a record that they settled with C, which is now silent. To them and D, that is a plain restart beside one silent liar, after which the log must go on.
This assumes that only C holds the record. If no record counted until 16 stations had saved it, any 16 that answer a restart would include two of those. Two liars defeat that, so beside liars the argument holds.
With no liar it would stop the fork. Its price is that no witness could be replaced while the stations are dark (O5).

**7. A snapshot of memory.** The copy cannot know that its original has signed, and so must sign. That much holds. It does not follow that signing exposes the share.
That comes from FROST, whose nonce is fixed before the message and the other signers are. If each nonce were derived from those, with a proof of that for the others, a copy could only repeat the original's answer.
That is another signing scheme, with a costly proof in every attempt, and may well not fit the period. Some hypervisors also tell a guest that it was restored, which would cover those machines.

**8. The key.** Whatever the survivors can rebuild, a thief of the same things can. If 16 stations and two witnesses lose everything, 14 shares and two parts of each other share are left, and the key is promised to stay secret from just that.
With 15 stations lost, 15 shares are left, which is one more than a thief is allowed. So the documented figure is not forced, as the review itself says.

**9. Order.** If liars may hold an epoch's signature, the honest can go on and see it published late, or stop for good. But a signature needs two honest shares, and their givers know of them (S4).
Suppose that 29 stations sign that they have given no share for the epoch, and never will. At most 14 liars and one other are left, so no signature exists. The epoch could then be closed without a reading, and order kept.
So the case is forced only while two stations are silent or have forgotten, which two liars can arrange. Where packets were merely lost, and all stations then answer, the late reading is not forced.

**10. Time.** The claim is that a dam which hears only a thief gets the same bytes as one that started an hour ago. But a dam sends a fresh nonce, so old bytes will not do. The thief succeeds because two witnesses' keys are enough to answer it (`dam/src/time.rs`).
If the group key signed the nonce with the current epoch, the thief would need 16 shares, and the dam would stay at "time unverified". [That was rejected for its cost](../dams/dam-time-from-the-witnesses.md), a signature for each dam and minute.
Since [bug 290](../bugs/dams/bug-290-dam-misled-by-two-witnesses.md) a dam keeps a floor under its time, so one such signature at each start would do.
The other half holds. If every clock of a reach starts a day ahead, nothing inside it differs from a day's blackout.

**11. The operator's word.** No message can show that a silent machine is destroyed, or that a disk is locked away. That holds.
For `retire` and `without`, the doubt is whether a silent station was dealt a good piece. That is unknown only because nobody else can check an encrypted piece ([bug 10](../bugs/keys/bug-10-silent-founders.md)).
With dealings that anybody can check, and decryption keys that are kept as safely as shares, an erasure would need no word from a station that has posted its key. That is a new ceremony with much larger dealings.

**12. Alerts.** A relay that is cut off hears the same whether the flood goes on or has ended. To keep the warning and to drop it are each wrong in one run. It can say how old its news is, and does.

**13. Scorecards.** In the first argument, 14 gauges show one curve, 15 another, and one is wild. Either camp can be the sound one, with 14 liars and one broken gauge, and the counts add up both ways.
In the second, the head of the reach shows t², and the foot (t − 5)². A drift of 10t makes the foot t² + 25, and it is no further off in the first five minutes. So it passes for a sound gauge at the head.
That needs the lags to be unknown. Neither argument covers a sound gauge that is flagged for its glitches.

## Later arguments

The first rows are from [the wrong answers that stay](wrong-answers-that-stay.md). Its arguments on lies, steep floods, order, two readings and a dam's start are cases 1, 2, 9, 3 and 10 above, with the same verdicts.

| Claim | Verdict |
|---|---|
| `ordeal-mixed` is forced: 14 lies beside 8 honest reports | Holds. Either camp may be the liars, and a run with 8 silent liars is owed a reading from the same reports. The trace of seed 9107 was not repeated |
| Asking relays would not help stations that missed the swaps | Not shown. Relays are other hosts, and a dead witness or an accidental cut leaves them in reach. See case 4 |
| Snapshots force a false `missed` | A choice. The runs do look alike, but `unknown` is true in both. It costs the outcome within 30 s beside a silent witness, and a late answer is less bad than a wrong one. The page would have to wait too, or call the epoch undecided |
| A false page that is settled cannot be replaced | Holds while two stations are silent, as in case 9 |
| Refusing old locks would stop the log ([299](../bugs/orders/bug-299-hidden-lock-on-an-enactment.md)) | Holds. An honest witness that is locked may vote for nothing else (C4) |
| A dead logger's file looks like a recording ([196](../bugs/gauges/bug-196-a-loggers-trace.md)) | Holds, since a recording must replay without any setting |
| RTU frames cannot be told by silence ([198](../bugs/gauges/bug-198-rtu-stray-and-late.md)) | Holds through USB and TCP, which do not keep the gaps between bytes |
| A warning on another datum cannot be compared ([340](../bugs/alerts/bug-340-new-settings-lowered-a-warning.md)) | Holds for the levels. To end the warning, and not let it expire, is a choice |
| The Python client cannot check a `missed` ([342](../bugs/history/bug-342-python-stream-lost-readings.md)) | Fails. A signed page proves it within about six minutes, and the client already checks pages. Before that, `proofs/missed` has the witnesses' votes, which it would have to learn to read |

The other entries that leave something open name a cost, and do not claim that no fix exists.
