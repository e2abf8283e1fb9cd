# Bug 114: swaps of witnesses lost saved readings

**Found by** two testers apart, one of the core and one of the operator's tools, on real processes.

**How it showed.** The stations lacked the old history, as they do on metered links after a fortnight of swaps. The four witnesses were swapped one after another, and each was switched off once `swap` said that it was no longer needed.
Every command returned 0. Thousands of readings were then `unknown` at every station and witness, for good. There was no fault and no liar.

**Cause.** A leaver was released once its open epochs were settled. Nobody asked who held the older ones. Nor does it help to leave it running, since it is nobody's peer after a page or two.

**Fix.** A witness's signed report says before which epoch it lacks nothing. Neither `swap` nor `order remove-witness` signs a removal until so many of those that stay say so that one is honest: two of four.
The last two pages are not asked about, since every node fetches those at once.

**Test.** `r4_no_witness_is_removed_before_those_that_stay_hold_the_history` in `crates/basin/tests/cli/witnesses.rs`.

**Cost.** A third swap of witnesses in a row waits for a newcomer's copy: about 3 hours for each year of history. Meanwhile there are five witnesses, of which four must be up.
A reach that has lost some history for good can remove a witness only with `--despite-lacking-history`. The report has one more field, so the tools and the witnesses must be of one build.

**Later.** A tester of the keys pointed at two other ways to empty the witnesses in turn. One with `backfill_bytes_per_s = 0` is healthy without its history, and one may be moved to a host with an empty disk.
No command is run for the first, and none sees the new host's disk. So [keys.md](../../../docs/keys.md#a-lost-disk) now says to wait for `whole_before`, and to take a moved witness's `data/` along.
