# Bug 173: a false `missed` stayed though its signers were back (partly fixed)

**Found by** a tester of the fixes, on real processes. It takes the false `missed` of [known issue 66](../recovery/bug-66-newcomers-vouch.md) or [11](../recovery/bug-11-liars-and-lost-disks.md).

**How it showed.** The signers came back with their disks. If the witnesses restarted just then, all others said `missed` for good, and a page said so too.
If the witnesses stayed up, and the page was settled but not signed, the reading came back and no page was signed again.

**Cause.** A reading replaced a `missed` only if it happened to come in a greeting. A witness that has just started asks only from its oldest gap on, and nobody answers for a settled page.
A holder that was shown the `missed`, or its page, kept quiet.

**Fix** (C5, `node/fetching.rs`). The holder speaks up, and the witnesses pass the reading on as before.

- If an answer to its greeting calls one of its last 72 readings missed, it gives that peer the reading. That counts against the peer's ration, so a liar gets no more than by asking.
- When it learns a signed page that calls a reading missed, it gives that to its peers, once. No liar can sign a page.
- At first it offered none under a page that is settled and not signed, since all would then refuse that page.

**Tests.** The first three of `adversary/tests/forgetting/healing.rs`, with two safeguards. In both of the tester's cases with a restart the `missed` now ends, and pages go on.

**Cost.** No message is sent unless an epoch has two outcomes, or a liar says so. No format changes.
A reading that arrives just as its false page is being settled now stops the pages after a restart too, as it did without one.

## Under a page that stays unsigned (fixed)

**How it showed.** Restarted witnesses kept the `missed` for as long as too few stations signed its page. The holder kept quiet, to spare that page.
But that kept up one wrong answer so that a second, the false page, could be signed. Pages that stop are the lesser harm.

**Fix** (C5, `Mending::refute_settled_pages`). In every fourth epoch in which a settled page is unsigned, a node gives its peers the readings that it calls missed.
No liar can bring that about, for it takes both a settled page and a reading that it denies. A page that is signed at once fares as before.

**A second fault, found on the way** (K7, `Station::on_false_missed`). A station that had once found a page true went on giving shares for it, though it had since been given the reading.
So one more station could complete a page that all the other signers knew to be false. A station now checks again when a reading replaces a `missed`.

**Tests.** `c5_a_signer_ends_a_false_missed_under_a_page_that_stays_unsigned` now passes. `c5_a_signer_repeats_…` and `k7_a_station_signs_no_page_that_it_has_since_found_false` are new, with two safeguards.
A tester of the fix ran this on real processes, where the `missed` ended within 18 s. No test has the reading under a blank page.
That tester found that the search read every epoch under the unsigned pages, which slowed each fourth reading by up to 0.5 s after a long blackout. It now passes over pages that hold no reading. That was measured, and has no test of its own.

**Cost.** Pages now stop for good in two more cases, where a false page used to be signed in the end: its signers are away for four epochs after a holder is back, or they have been asked for shares before the reading came.
Each holder then sends its peers about 100 bytes for each such reading, in every fourth epoch. No format changes.

## What is left

The reading comes back under a settled page that is not signed, and pages stop. Every server gives the reading, and nothing false is signed.
`k7_pages_go_on_though_a_reading_comes_back_under_a_settled_page` is expected to fail. Two ways on were built, and each made that test pass. Both were undone.

1. *Stations sign the page as it is, whatever their archives hold.* `k7_a_station_signs_a_page_only_if_it_is_settled_and_agrees_with_its_archive` failed, and so did `k7_a_station_signs_no_page_that_it_has_since_found_false`.
   A narrower rule would have a station overlook only a reading that came after the page was settled. It was not built, for the second test is just that case.
   Either way the reach's key denies a reading for good, `audit` refuses the true history, and passes one that leaves the reading out. That trades a stop for a wrong answer.
2. *They sign a mended page.* A node that held such a reading took the settled page with its misses listed as undecided, which is true and the same for all.
   The chain forked, with no liar: one witness had got the first page signed, and went down before it had shown it. No node gives up a page that it holds.
   That case is now `k7_no_mended_page_is_signed_beside_a_false_one_that_is_out_of_sight`. A new record would not help, since those who are up see just what they would if the first page had never been signed.

A third way was not built. The mended page waits until 29 stations have sworn that they gave no share for the first, and will give none.
That is safe, but two silent liars block it. It also takes a new record, a new message and a saved word for each share.
