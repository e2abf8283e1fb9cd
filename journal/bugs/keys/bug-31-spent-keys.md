# Bug 31: a decryption key that opens older dealings

**Found by** the reviews of the last release.

**How it showed.** Dealings are public, and those of a plan that failed are a whole sharing. A station kept the key that opens them for the life of the next sharing.
So 14 liars and two later thefts gave the group's secret, though no sharing ever had more than 14 exposed holders. One key could also open two sharings, of which one was erased.

**Cause.** A key was erased with the last sharing that named it, whatever else had named it before.

**Tried first.** A new key for each plan: a station that sleeps posts none, so it still leaked. Erasing the oldest sharing's key a period after its successor was posted:
by reading, that kept it if a later sharing or the plan under way named it too, if the station was cheated, or if it had left.

**Fix** (`keys/holder.rs`). A station saves, with each key, the log's next slot when it drew it. An erasure takes every key that was drawn before the slot of the kept sharing's plan,
for only those can be named by an older plan. That needs no knowledge of the plans that the station slept through. So that this costs no share, a station confirms a sharing only
when neither its posted key nor the plan under way depends on such a key.

**Tests.** In `adversary/tests/attacks/old_secrets.rs`, the three `k1_` tests. The reviews saw the first two fail on 6cf2866. They now rob the disks one round after the erasure, and not a minute,
and also demand that no honest disk holds the failed plan's key. In `keys/tests.rs`, `k1_k5_a_station_confirms_nothing_while…`. Safeguards `k1-old-keys` to `k1-confirm-without-spent-keys`.

**Cost.** The file of a decryption key has one more number. A confirmation can wait for one more plan to end, if two plans follow each other at once.
A lying leader can have a plan name keys that are then erased. That makes one sharing which nobody holds, and the kept one signs until pleas have replaced it. That does not hold a swap up (`k1_k6_an_erasure_that_is_shown_outside_the_log_…`).

**A station that was away** during an ordered erasure needs its key for the kept sharing. At first it kept that key on its disk until it had fetched the dealings.
It now wipes it as soon as it learns of the erasure, and holds it in memory alone until then. The price: if it restarts in those seconds, it must plead for a new sharing.
The operator has named that station, so the key does not rest on it unless those named and the liars are more than 14.
Test: `k1_k6_a_sleeper_that_has_learned_of_an_erasure_…`. Safeguard `k1-spent-keys-in-memory`.

No rule reaches a station that is still away. Its disk holds its old share too, so it is exposed for that long anyway.
