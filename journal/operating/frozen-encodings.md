# Saved values are frozen, and one that does not decode is refused

**The problem.** `statement::load` dropped whatever did not decode. A change to `Verdict` would have removed every open lock and permit at the upgrade, with no word. It was found by reading.

**Options.** One versioned enum of all saved values would rewrite every store, and put every module's types in one place that all import. A result from each `load` would
make building a machine fallible in the daemon, the simulator and the fuzzers. We chose a table of labels and decoders, `saved::KINDS`, which the daemon checks before it builds a machine. No stored byte changes.

A table can be incomplete, so the simulator panics on a label that it lacks, and a test demands golden bytes for each row.

**The samples** in `crates/protocol/tests/golden/saved.txt` come from the upgrade fixtures. No fixture had `long-mark`, `loss-borne-out`, `overdue`, `restored` or `term`, so those were written out from their types.

**The fixture of format 5** was made by the released binary: a swap, a page and a rise through two stages. All nodes were then stopped at a searched offset after a tick,
until four witnesses held a lock and two the permit, and killed there.

**Messages** of wire 8 are frozen in `messages.txt`: the shortest of each outline on the fuzzer's recorded lives. Those lives send no `Erasure`, `AskPresent`, `Present`, `Retirement`, `Survey` or `Surveyed`,
so these six have no sample yet.
