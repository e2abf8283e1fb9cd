# Bug 74: a founder's word counted for ever after its disk was gone

**Found by** a tester of the fix of [bug 10](bug-10-silent-founders.md), which had left this open for "seconds".

**How it showed.** An honest founder acknowledged every dealing, and then lost its disk. The liars had kept their word back until then. They gave it a minute later, the key was pinned, and they fell silent.
The founder came back with no share, and the reach never signed.

**Cause.** A founder's pieces opened only under a key on its own disk. Its parts came after the result, and liars choose when that is.
To let a word expire would only narrow the window: a lying witness can keep a lock on the result back ([bug 51](../agreement/bug-51-first-epochs.md)).

**Fix** (`keys/deposit.rs`). Before its first word, a founder splits its decryption key among the witnesses, as it does a share. On an emptied disk it joins that key in memory, and opens the dealings.
So its word is as safe as a share is: it takes the founder's identity, and three witnesses that give their parts back.

**Why the key is as secret as before.** A holder counts as exposed once its identity is stolen, and the parts open under nothing else. It takes three of them, so two witnesses that keep theirs give nothing.
They are dropped no later than the first sharing's parts, before any later sharing that was dealt to the same key is erased. So whoever can join the key could count that holder for every sharing that it opens.
The parts' name holds the plan, which names one key, so no sealing key is used for two secrets. The joined key is never saved.

**Tests,** in `adversary/tests/attacks/founders.rs`: `k4_a_founder_that_loses_its_disk_after_its_word_…`, which was expected to fail, `k4_a_founders_word_stays_good_…`,
`k4_a_founder_gives_no_word_that_…` and `k4_k6_the_parts_of_a_founders_key_…`. Safeguards `k4-word-outlasts-the-disk` to `k4-key-parts-are-erased`.
The case that first showed it was run again on real processes: the founder got its share, and the reach signed.

**Cost.** One more part from each founder to each witness. While a witness is dead or silent, the founding takes a period longer. A part may now name the slot of the founding's plan; no encoding changed.
