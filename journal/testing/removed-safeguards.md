# Showing that the simulator can fail

**The problem.** A million clean epochs mean nothing unless the same runs would have shown a breach.

**Options.** Cargo features or test switches would put the means to turn a safeguard off into the
product. Patch files break whenever a neighbouring line changes. So `crates/adversary/safeguards.toml`
lists small find-and-replace edits that ignore spacing, and `scripts/safeguards` makes them in a
temporary copy. A breach counts only if it is of the expected promise, and the unedited source runs
the same seed cleanly.

**What did not work at first.**

- *No witnesses:* 30 s of storms found nothing, because a random partition seldom matched the sides
  that the twins took. Storms with twins now also split the honest stations along those sides, and
  the breach comes within the first five seeds.
- *A certificate taken after 5Δ:* the liars' late votes came a quarter of a round late, when the
  certificate still reached everybody in time. They now also come a round later than that.
- *Sitting out after a restart*, and *not voting under an old term*, need several nodes to be hit
  within the same few milliseconds, or more lost disks than the storms allow. Each has a scripted
  scenario instead, judged like any other. The first script emptied the witnesses' disks and showed
  nothing: a witness that does not know the roster stamps nothing anyway. Old disks show it.
- *No views sent to the leader* broke no promise in 15 s of search: the epoch takes the slow
  agreement, which is still on time. It guards speed, and is not on the list.

## The second design

Each entry now names a test, nearly always one of the protocol's own, so a removal takes seconds. All 123 were run on `d07a634`, and each
made its test fail. In the first run three of 118 had not:

- *The dealer's proof of its secret.* Every dealing that the test spoiled also had a bad proof of its ephemeral key. One now has only the first.
- *A witness's wait for a new roster (R2).* The attack that it was written for fails without it too. It now has a test of its own.
- *Holding an early chain (A8).* The rule is in two places, and the edit had taken out one.

Eight entries were also put to the simulator, for 30 s each on three threads. It found the breach for seven, which say so in the list.
At first it did not notice the missing lock of C4: no liar that held a permit ever proposed `missed`, and honest leaders cite the lock anyway.
A hoarding witness now does, and the simulator finds the false `missed` at its third seed.

## Removals that no test notices

A later run found entries whose attack passes without the rule. Eleven of them now name a unit test of that rule alone.
`c5-readings-are-repeated` and `o14-dropped-misses` have since got theirs.

## Why those eleven attacks passed

One build held all eleven removals, each behind a switch that was read from the environment. A trial then took seconds.
No rule proved to be useless. Seven entries name an attack again, and each attack was seen to fail without its rule. Four keep their unit tests.

| Safeguard | Why its attack passed without it | Now |
|---|---|---|
| `k5-every-witness-has-time`, `k5-parts-are-passed-on` | The witnesses repair each other's parts, and the lying witness helped with that | The liar withholds its help. Without either rule, the key is lost |
| `k3-receipts-are-compared` | One true excerpt brings a complaint, and the bad dealing came before every station's false receipt had arrived | The bad dealing waits for the receipts, and is still the oldest. Without the rule, it enters the sharing |
| `k3-room-for-each-witness` | The attack's third dealing was sound, and a station acknowledges a sound dealing from its excerpt, which needs no room | A new attack has a bad third dealing, which a station must fetch to complain. Without the rule, the honest get no shares of that sharing |
| `k7-scores-of-the-pages-roster` | The script made a roster for a far later date by hand, and the leaver's scores were taken all the same | A real swap is enacted just before the scoring. Without the rule, the leaver's scores are refused |
| `c5-earlier-holders` | The stations that were meant to miss the reading got it anyway, and gave it back to the witnesses | The scene checks that they lack it. Without the rule, a signed epoch is called `missed` |
| `k1-keys-of-failed-plans` | Its sleepers woke and opened their shares before the erasure. The rule is for a station that has not | Another attack has that scene, and the entry names it |
| `a3-no-spare-hop-after-the-last-call`, `s2-no-pause-near-the-deadline` | The rules save 225 ms and 50 ms. The attack asks only for the deadline, and ends 1,173 ms before it, since its liars spoil at most eight attempts and not 14 | Unit tests. An attack must first use up the rest of the period |
| `a7-no-page-is-taken-back` | A witness drops a proposal only once its page is signed. The liars' page was only settled, so the witness could still warn of the rival | A unit test. An attack must get the page signed, while some stations hear nothing of it |
| `k5-shares-by-name` | The stations still get shares, from a sharing that comes two slots later. So the rule saves time there, and not the key | A unit test |

**Wrong guesses.** For the receipts, we first thought that the bad dealing was not among the 16 oldest, and then that witnesses forget early receipts. A trace of the messages showed the one late receipt.

## A run on `ba0b8a80`

Of 507 removals, 411 were tried in an hour on four busy cores, and 407 made their test fail. A removal took about 10 s with a unit test, and 45 s with an attack.
To save time the tests were not first run on the whole source, since CI had just passed them on that commit.
The other 96 were not tried. They are nearly all of those whose tests lie outside `protocol` and `adversary`, and about ten attacks.

No rule proved to be useless. Each of these four tests now passes with its rule, and was seen to fail without it.

| Safeguard | Why its attack passed without it | Now |
|---|---|---|
| `s2-restarted-signers` | The station restarted at a fixed time, and four witnesses could each ask it for a new nonce | In a new scene it restarts as it is called, and there is one witness |
| `k2-a-plan-outlives-witness-steps` | A hopeless plan fails in 6 s, and the test allowed 50 s | It allows 20 s. The share takes 12 s with the rule, and 28 s without |
| `c5-old-disks-are-known` | The backup was older than records that the stations knew, and nobody vouched for the witnesses | A new scene has a later backup, and keepers who vouch for it |
| `c6-a-latecomer-asks` | The other witnesses' next round on the undecided days came after 2.6 s, and the reach signed as soon as before | The latecomer must know those days within 1 s. It takes 0.6 s |
