# For the log, every start may be a restore

## The problem

A witness that is put back with its mark has forgotten locks, and cannot know it. Two such forked the log. The code guessed at the past in three ways:
it searched the newest record for a vote of its own, took a witness without files for a founder in a reach's first 72 epochs, and compared the inode and birth time of the identity's file.
Each guess had a case that it missed, and two of those were known issues.

## The rule

After any start a witness is unsure, and votes on no record until enough sure witnesses, or all the others, have shown it their locks (C7). `adversary/tests/sure_answers.rs` searches every order of restarts and restores for one settled slot.

| Witnesses | Liars | Sure answers that are safe | One fewer |
|--:|--:|--:|---|
| 3 | 0 | 2 | forks |
| 4 | 1 | 3 | forks |
| 5 | 1 | 3 | forks |
| 5 | 2 | 4 | forks |
| 6 | 2 | 4 | forks |
| 7 | 2 | 5 | forks |

Five witnesses take three. Four would also bear two liars beside any number of old disks, but one witness that is down would then stop the log after any restart.
Two liars alone fork nothing, since a witness that has only restarted still has its lock.

The model assumes that some honest witness always keeps the lock, and that a witness takes its answers at one moment. If the only copy moves from one witness to another while both are asked and both are put back, all the answers can miss it. That takes three restores.

## What else was decided

- **Who is new.** `init` and `join` write a blank mark. Directories that `init --hosts` packs for other machines get none, because people reinstall from those. A founder without a mark still votes, since a quorum and 16 stations show that no key exists.
  A newcomer is new because a quorum shows that no roster lists it. That needs no clock, so the dated standing `New` went.
- **One rule for lost marks too.** A witness that knew of a lost lock on the log used to need every other witness. Three sure ones now do. So two reinstalled witnesses of five or seven come back with no operator.
- **Forgotten epochs take three answers too.** At first they still took every other witness, and none that had forgotten. The simulator's search then stopped a reach for good (seed 47 of five witnesses in a storm):
  two witnesses were reinstalled while the other three were locked on a level. Neither could vote for that level, the three could vote for nothing else, and epochs close in order. The price is that two liars beside a lost lock are three faults.
- **A separate question.** The late greeting carries every outcome since the last page, and its waits double. While the log is stuck those outcomes pile up, and a witness must notice soon when another becomes sure. So the question about the log asks for no epochs, and is repeated once a period.
- **Absent witnesses are not waited for.** Otherwise any restart after a recovery with an empty seat would have stopped the log. This also ended the known issue of a witness that is emptied after it countersigns.
- **`basin vouch` needs no roster number** unless the mark is lost, and covers all of a witness's reaches. Otherwise a blackout beside a dead witness would have taken 96 commands in a basin of 32 reaches.

## The cost

A restarted witness votes on the log two periods later than it did. The questions are one small message to each witness that is not yet sure, once a period. No epoch waits, unless a calibration has been ordered.
With four witnesses, any restart beside a dead or silent one stops pages and swaps until a keeper vouches. With five it takes two restarts within about two periods.

The search for a witness's own votes also protected old epochs, where a later record happened to show the restore. That is gone. Such a witness now counts among the two that may lie.
