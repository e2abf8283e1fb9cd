# The wrong answers and losses that are left

This page says why the main cases that are bold in [the known issues](../../docs/known-issues.md) stay. The others have their reasons in their bugs' entries. That page names the tests, and also has the cases that only cost time.

**Forced** means that two runs look alike to the honest and demand different actions. **Choice** means that a fix is possible, at a price that was not paid.
The older entries that are linked here argue with four witnesses. With five, most of their cases take one faulty witness more.

## Within the fault limits

| Case | Why it stays |
|---|---|
| A station that is configured wrongly, and that nobody has checked, reports a wrong or old level | Forced. The swapped value is a level too, and a dead logger's file is a recording, which must replay. To refuse every unchecked station would stop those that are right: [decision](../gauges/gauges-are-checked-once.md) |
| Liars make epochs of a steep flood late | Forced while a slow radio is awaited until 3,950 ms: [the floor, and the two ways round it](../agreement/the-floor-after-the-overtime.md) |
| The scorecard misses a drift, or flags a sound gauge | Forced while the lags are unknown: [case 13](limits-checked.md). The one flag in 320 trials is not forced, and [the rules that were tried](../gauges/scoring-by-medians.md) did not end it |
| A dam that was paused with all its clocks shows an old level | Choice, where [no hypervisor shows the pause](../dams/a-roster-endorsed-by-the-last.md#a-paused-dam). It looks like a dam whose sources are silent for a second. To ask the witnesses at each poll blinded it in 61 polls of 10,000: [trial](../dams/asking-at-each-poll.md) |
| A message stands until it expires, after its consumer has changed relays | Forced while the relays cannot reach each other, since CAP ends a message only by its name: [options](../relays/levels-without-reports.md#messages-that-another-relay-has-written). That a relay without a flood does not ask its peers is a choice, which saves a request a second for each reach |
| A station or witness that has missed a calibration of under 10 m gives new readings on the old datum | Not forced. A gate was built, gave wrong answers with no liar, and [was removed](../relays/proofs-of-a-datum.md#why-it-was-removed) |
| A cut-off station's levels are misdated or lost after a reboot on a wrong clock, or with two witnesses left | Forced, since nothing is left that could date them: [bug 2565](../bugs/clocks/bug-2565-a-restart-loses-undated-levels.md), [bug 2563](../bugs/clocks/bug-2563-a-slow-clock-outlasts-the-seat.md) |
| A report goes with the only witness that held it, or with a station's snapshot | Forced for the witness (bug 2122). An attempt for the snapshot failed (bug 1832) |
| An odd header or a cut row gives a wrong level | Forced where a sound file has the same bytes. [One short rule](../gauges/a-short-rule-for-loggers.md) gave more wrong levels, and [the cures for two other faults](../gauges/two-gauge-faults-that-stay.md) withheld true ones |

## Stations

| Case | Why it stays |
|---|---|
| The signed level is off by up to the tolerance | A relay without reports warns by it, or it would [hide floods](../relays/levels-without-reports.md). Forced beside dead stations, since either camp may be the liars: [case 1](limits-checked.md), [bug 500](../bugs/agreement/bug-500-flagged-gauges-let-liars-block.md). The 100 mm after shorter delays is a choice against late epochs: [bug 296](../bugs/agreement/bug-296-two-slow-radios.md). Dams [go by the bracket](../dams/dams-act-on-the-bracket.md) |
| An epoch is signed with under 16 honest stations | Forced, because liars who behave cannot be told from honest stations: [trial](../keys/trials-on-stolen-keys.md#liars-make-up-the-16-who-sign) |
| A cut-off station's reports are lost | Forced if its disk is lost, since no other copy can exist. The limit of 400 days is a choice that bounds its disk: [decision](../relays/a-cut-off-stations-record.md) |

## Witnesses

| Case | Why it stays |
|---|---|
| Three witnesses cause a false `missed`, readings out of order, or a fork | Forced beside liars, since two quorums then share no honest witness: [five witnesses](../agreement/five-witnesses.md), [restores](../disks/every-start-may-be-a-restore.md). The false `missed` after restores alone is a choice: the rule that ends it would leave [every blackout undecided](../agreement/epochs-close-in-order.md#what-we-tried-and-took-back) |
| Two readings are signed | Forced, because each side of a cut looks like a healthy reach with one dead witness: [case 3](limits-checked.md), [five witnesses](../agreement/five-witnesses.md) |
| Lying witnesses move the signed level by up to the tolerance | Choice. A station cannot tell a report that was left out from one that was never sent: [trial](../agreement/trials-on-the-agreement.md). Dams go by the bracket |
| Reports are lost while every relay is away | Forced once the witnesses' disks are full or lost, since nothing else deletes them: [decision](../relays/receipts-for-reports.md) |

## Keys

| Case | Why it stays |
|---|---|
| The key is lost with its shares, and with their parts or the authority's key | Forced. Whatever the survivors can rebuild, a thief of the same things can: [case 8](limits-checked.md), [rebuilding](../keys/rebuilding-a-reach.md) |
| `retire` loses the key | Forced with the present ceremony, since [no count of confirmations is safe](../keys/retiring-in-two-stages.md). Dealings that anybody can check would need no word from a silent station, but they take a new one: [case 11](limits-checked.md), [bug 44](../bugs/keys/bug-44-old-shares-stay.md) |
| Liars get the key from leavers' or lost disks | Forced, because no message can show that a disk is locked away or destroyed: [case 11](limits-checked.md), [odd reaches](../keys/leavers-of-an-odd-reach.md) |
| Old shares from before a resize give the key | Forced, because the key stays the same, and no message can show that a copy of a share is gone: [decision](../keys/resizing.md#the-model) |
| The authority's key and three witnesses' disks give the key | Choice. It is the price of a reach that outlives its stations: [decision](../keys/rebuilding-a-reach.md) |
| One nonce signs twice | Choice. Each cure adds a round trip to every attempt to sign: [decision](../keys/nonces-and-copies.md) |
| A gauge's command reads the station's share | Choice, until the keeper confines it. To confine every command stopped a reach that followed the last manual (bug 2280) |
| Former witnesses' keys mislead a station | Forced while the station reaches no relay, since the thief shows it what a blackout would: [case 4](limits-checked.md), [the stop](../agreement/epochs-close-in-order.md#the-four-traps) |
| A level passes for up to four periods and 2 s younger | Choice. The stations sign only an epoch, and their answer needs time to come: [decision](../dams/the-stations-answer-a-challenge.md#what-is-left) |
| A running dam's sources hide a swap | Choice. A challenge each minute would use up the ration that a start needs: [decision](../dams/the-stations-answer-a-challenge.md#the-ration). To count missed swaps faster would blind a dam that loses its witnesses: [decision](../dams/dams-act-on-the-bracket.md#what-the-first-design-missed) |
| A starting dam gets a false answer to its challenge | Forced. Those stations and the liars are as many as a true answer takes, and the dam has no other word for the present: [decision](../dams/the-stations-answer-a-challenge.md) |

## Recovery and clocks

| Case | Why it stays |
|---|---|
| Witnesses that are called lost get a second reading, or erase the shares | Forced, because no message can show that a silent machine is destroyed: [case 11](limits-checked.md) |
| A node takes a false recovery | Forced. The thief has every key that this node knows to be needed: [argument](../keys/trials-on-stolen-keys.md#what-the-three-fixes-leave) |
| Future epochs are signed or missed | Forced, because clocks that all start ahead look like a blackout: [case 10](limits-checked.md) |
| An honest station is flagged `equivocating` | Choice. A station without its mark would have to sit out two epochs, which can cost a reading, and a snapshot cannot be told from a restart: [bug 23](../bugs/gauges/bug-23-false-verdicts.md) |

## What was mended in 0.3.0

| Case | What mended it |
|---|---|
| A gate acted on a signed level that liars had moved, or on a false bound from an old voucher | [Dams act on the bracket](../dams/dams-act-on-the-bracket.md) |
| A dam took an old level or a new datum from former or lying witnesses | [The stations answer a challenge](../dams/the-stations-answer-a-challenge.md) |
| A dam was blind under a roster without a voucher, or beside two dead witnesses | [An endorsed roster](../dams/a-roster-endorsed-by-the-last.md) |
| Two witnesses got two readings, a false `missed` or a fork | [Five witnesses](../agreement/five-witnesses.md) |
| Readings came out of order, and a reading that every node had lost stopped the pages | [Epochs close in order](../agreement/epochs-close-in-order.md) |
| Restored witnesses forked the log, and a reinstalled founder voted as a new one | [Every start may be a restore](../disks/every-start-may-be-a-restore.md) |
| A founding had two keys, and three witnesses made up shares | [Founders and dealers sign](../keys/signed-foundings-and-commitments.md) |
| The key was lost with 15 stations | [Rebuilding](../keys/rebuilding-a-reach.md) |
| The signer picked a forged branch, and a recovery undid an eviction | The operator names the branch, and evictions are repeated ([O12](../../docs/protocol.md#o-orders)) |
| A dead command's steps stayed live | [An expiry for each step](../keys/an-expiry-for-each-step.md) |
| A frozen gauge or a dead logger gave an old level | [Gauges show life](../gauges/gauges-show-life.md), and [a restart revives nothing](../gauges/gauges-are-checked-once.md) |
| A relay without an epoch's reports ended a warning by a level that liars had moved | [Levels without reports](../relays/levels-without-reports.md) |
| Converted flood stages were off | [Stages are stated](../relays/stages-are-stated.md) |
| The public feed lacked a flood without saying so, and a peer's warning outlasted its stage | [A feed for each reach, and messages that name all they end](../relays/warnings-from-the-bracket.md) |
| Reports were deleted after 30 days, or on any client's word | [Receipts](../relays/receipts-for-reports.md) |
| A metered station called saved readings `unknown`, and an emptied witness that copied nothing was healthy | The station answers 503 with `Retry-After`, and a witness refuses that setting |
