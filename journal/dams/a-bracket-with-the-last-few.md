# A bracket with the last few stations and witnesses

A dam is promised a fresh bracket while 15 honest stations and three witnesses work. `scripts/gates` found two scenes in which it had none.
No level was wrong in either, so a mend was worth having only if it let no wrong level through.

**This design was built in `75ec8d66`, and removed again.** It ended the lasting blindness, though two scenes still missed 2 of 234 and 8 of 206 deadlines. But it failed that test:

- A thief with an old voucher's authority key, four of its witnesses' keys and 14 of its stations' keys could add one station of his own, and set a level. Without the change that takes 15.
- A witness that was put back from a snapshot could be among the three that a dam believes.
- Nobody but its author had tried to break it, and it made the dam depend on the protocol's crate.

Both scenes are beyond the fault limits, and failed towards no level. [A second design](a-roster-endorsed-by-the-last.md) has mended them, and the rest of this entry describes the first.

## A roster that the key cannot vouch for

Witnesses enact a roster, but its voucher takes 16 stations. With 15 left, a calibration blinded every dam until a 16th was back, and so did a swap whose newcomer was among the 15.

| Option | Why not |
|---|---|
| Hold the roster back until it is vouched for | It changes the log's voting, and a station can still die between the voucher's date and its signing |
| Refuse a calibration while under 16 can sign | It leaves the same race, and the swap |
| Take the roster whose digest 15 of the voucher's stations have signed | After a swap, 14 liars and the leaver's key are 15, and could sign any roster at all. And the 15 honest stations may include the newcomer, whom the voucher lacks |
| Take the amendments alone, as stations do | A quorum of lying witnesses could enact an old order at the date of a true calibration. A scale is named by its date, so honest reports on a new datum would pass for the old one |
| **Take the amendments, and 15 of the new roster's signatures on its digest** | Chosen |

The last two were weighed on paper, and only the chosen one was built. It is `crates/dam/src/enacted.rs`. It is safe for these reasons:

1. The chain starts at the roster whose hash the dam's newest voucher signs. Each link has the authority's order and a quorum's votes, so the stations that it lists are the authority's choice, and at most 14 of them lie.
2. So one of the 15 signers is honest, and holds this very roster. Its datum and its scale are therefore the reach's, whatever the witnesses do. The key would vouch for the same text.
3. Later rosters still count as leavers, by the witnesses' word, as under a voucher.
4. The roster is never saved, and never chooses a new dam's datum. Any voucher that is newer than its base displaces it, and the reports that were taken under it are then dropped.

An old voucher is the weak point, since its keys may be stolen by now. A false bracket under one took three of its witnesses' keys and 15 of its stations'.
With amendments, the authority's former key and four witnesses' could have brought in 15 stations of the thief's own. So the roster may have only one station that the voucher lacks.
That thief still needs 14 stations' keys, and a dam that no honest source reaches.

The stations sign a roster only from its date. So if the witness whose turn it is in that epoch is dead, the dam misses that one deadline.
A recovery is not followed, and neither is a second newcomer. Both wait for the voucher, as before.

## A restart among the last three witnesses

A witness told the present only once it had heard a quorum since its start. With two of five dead it never did, so a dam had two answers where it needs three.

The first idea was to renew the roster by the stations' challenge each minute, in place of the witnesses' word. But 14 liars and one leaver's key can answer that challenge for the old roster, for ever.
Today they also need three witnesses. The stations' answer also tells the time only to within four periods.

So the witness answers. It must have kept its mark, hold every record that the mark says it has locked, have waited two periods for a quorum, and have heard two others. It marks the answer with the highest `unvoted_from`, which denies no vote, and servers confirm nothing by it.
A dam counts its clock and its roster. That is safe because such a witness knows all that it would know if it had been cut off and not restarted, and a dam has always counted a witness that was cut off.
A first version asked only that it had a mark now. But a reinstalled witness gets a new mark on the word of the two others, and would then repeat their word as a third.
One that was put back from a copy may name an older roster, and counts among the two that may lie or be put back.

## What the scenes show now

Each ran once, with 30 stations and a period of 4 s, before the check for a lost mark was added. No level was wrong in any.

| Scene | Deadlines without a bracket | What is left |
|---|--:|---|
| `unsigned-calibration` | 0 of 214 | |
| `unsigned-swap` | 2 of 234 | The two dams that follow only stations had the roster one epoch late. The cause was not traced |
| `restarts-beside-two-dead` | 8 of 206 | Starting dams waited up to three periods, which fits the two dead witnesses' turns at the challenge. Two cut-off stations' crests also did not come back |

Letting the next witness step in for a dead one would shorten those waits. It would also multiply the signatures that strangers can ask of a station, so it needs a ration of its own.
