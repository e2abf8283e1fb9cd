# Epochs close in order

## The problem

One verdict, `missed`, both closed an epoch and swore that it had no reading. A witness that might have forgotten a level could not swear, so it abstained, and the epoch stayed open.
Later levels could not wait for ever, so C6 gave up after five epochs. Three tests showed readings out of order: after a minute of lost votes, after a crash before the prevote was saved, and after a liar's false refusal.
A reading that every node had lost also stopped the pages for good.

## The rule

A third verdict, `undecided`, closes an epoch and denies nothing, so any quorum can vote for it. No level is prevoted while an earlier epoch is open, with no time limit.
Rounds on `missed` go on for an undecided epoch until a page lists it, so an ordinary blackout still ends as `missed`.

## What the model showed

`crates/protocol/tests/closing_model.rs` searches one epoch through four rounds, with four to six witnesses. It leaves out stations and clocks.

| Question | Answer |
|---|---|
| Do two of five, or one of four, that lie or are put back break the order or deny a reading? | No, also when the next set of witnesses closes the epoch. One fault more denies a reading |
| Do losses that the mark shows deny a reading? | No, not three of them beside the allowed liars. One of them beside those liars breaks the order |
| May `undecided` be an ordinary value, whose lock replaces older ones? | No. One liar and one lost lock then get a false `missed`. So its locks are kept apart |
| May any later set of witnesses close an epoch? | No. Two changes later, one liar gets a level permitted after `missed`. So witnesses change only while no past epoch is open |
| Can any honest quorum close the epoch in one round? | Yes, unless one of them has lost a lock on `missed` and another is locked on a level |

In that last case the choice is between a stop and a false `missed`. We chose the stop, which ends when the absent witness is back, or with `basin recover`.

## The four traps

| Trap | What we did |
|---|---|
| An epoch is open when its witnesses are removed | The roster in force closes it. It must be able to permit a locked level too, since a witness with that lock refuses `undecided`. It never swears to `missed` |
| An epoch has two proposals | They close it |
| Twenty minutes of locks on `missed` took six epochs to work through | Such locks bar no fresh motion, so the leader cites none, and one motion covers them all. The reach signs within two epochs |
| Former witnesses' keys mislead a station, beside 14 silent liars | The reach stops until `basin recover`. The liars could have that epoch signed at any time, so no rule keeps both the order and the readings. A test shows it |

## What we tried and took back

- **Stations refuse to sign an undecided epoch.** A permit exists there only beyond the fault bound, and a client may hold its reading. Two tests then lost a reading that would otherwise be signed again. Keeping saved data comes before order, so a permit that turns up is still signed.
- **A restarted witness closes an epoch only once 16 stations have answered it.** Stations that sign and ignore greetings then stopped the reach. The wait protected nothing within the bound.
- **A leader proposes `undecided` after any round that failed.** After a network fault it then closed everything twice, and 280 open epochs took over 30 s. Now a witness that cannot swear tells the leader, which also saves the failed round.
- **The pages' wait covers only the gaps at its start.** The epochs just after a restart then needed a second wait. It now begins with the first signed epoch.

We did not build `missed` from round 0 alone. It is safe on any number of old disks, but every blackout would stay undecided.
So the tests in which nearly every witness and signer is put back unseen still get a false `missed`, and a recovery must still be able to take a false page back.

## The cost

A healthy epoch has the same messages and syncs, and one saved value fewer. These are single runs of `basin-sim measure --links cellular --witnesses 4 --epochs 30`, so the small differences mean nothing.

| | Median latency, before and after | A station's bytes an epoch, before and after |
|---|--:|--:|
| Nobody lies | 545 ms, 545 ms | 4,684, 4,682 |
| 14 stations and a witness are `patient` | 2,387 ms, 2,385 ms | 9,059, 9,017 |

All 30 epochs were on time in each run. The other costs come with faults:

- After a blackout the witnesses hold one more round, and each node saves one proof of 65 bytes a vote for each 4,096 epochs. A round closes 65,536 epochs, so a blackout of a month delays the first reading by eight rounds.
- Whatever keeps one epoch open now stops the reach: a dead witness beside one that withholds its votes, or two witnesses whose clocks are seconds off.
- An epoch can stay undecided if it is closed past an honest witness's lock on a level, and another witness then lies or dies, since the first can never swear. [Three oaths now free it](oaths-free-a-lock.md).
- A reading that only liars hold is not signed again if a witness has also lost both copies of its lock. It is not called missed. Before, the epoch stayed open until the absent witness was back.

## The tests that are still expected to fail

| Test | Why |
|---|---|
| `snapshots_of`, `witnesses_and_signers_that`, `pages_go_on` | They need `missed` from round 0 alone, under which no blackout is ever missed |
| `a_rival_of_retired` | It is the fourth trap. The time limit that made it pass also put readings out of order |
| `a_copy_of_a_stations_memory` | A copy that nothing tells of its copying gets the same inputs as its original: [nonces and copies](../keys/nonces-and-copies.md) |

Two others asked for the impossible, and now test what must hold. An epoch that was open at a recovery is paged as undecided, since the lost witnesses may have permitted a level.
A reading whose holders are all away is not denied, and is served when one is back. A witness could fetch it from a relay, but the relay's client writes to the archive itself, which only a node that has left can allow.

## The 503 after a blackout

A station answers `latest` only once it holds every outcome since its newest reading. Beside a silent witness the others wait two periods before they swear, and a round with that leader is then lost too. The first new reading can come as late.
We found that by reading, and did not repeat it. A proof of `undecided` comes a period sooner, but it denies no reading, so a station that went by it could call an older reading the latest. We kept the 503.
