# Bug 173: a false `missed` stayed though its signers were back (partly fixed)

**Found by** a tester of the fixes, on real processes. It takes the false `missed` of [known issue 66](bug-66-newcomers-vouch.md) or [11](bug-11-liars-and-lost-disks.md).

**How it showed.** The signers came back with their disks. If the witnesses restarted just then, all others said `missed` for good, and a page said so too.
If the witnesses stayed up, and the page was settled but not signed, the reading came back and no page was signed again.

**Cause.** A reading replaced a `missed` only if it happened to come in a greeting. A witness that has just started asks only from its oldest gap on, and nobody answers for a settled page.
A holder that was shown the `missed`, or its page, kept quiet.

**Fix** (C5, `node/fetching.rs`). The holder speaks up, and the witnesses pass the reading on as before.

- If an answer to its greeting calls one of its last 72 readings missed, it gives that peer the reading. That counts against the peer's ration, so a liar gets no more than by asking.
- When it learns a signed page that calls a reading missed, it gives that to its peers, once. No liar can sign a page.
- It offers none under a page that is settled and not signed, since all would then refuse that page.

**Tests.** The first three of `adversary/tests/forgetting/healing.rs`, with two safeguards. In both of the tester's cases with a restart the `missed` now ends, and pages go on.

**Cost.** No message is sent unless an epoch has two outcomes, or a liar says so. No format changes.
A reading that arrives just as its false page is being settled now stops the pages after a restart too, as it did without one.

## What is left

Both are under known issue 66, and each has a test in that file that is expected to fail.

1. *The reading comes back under a settled page that is not signed, and pages stop.* There are three ways on. Two are not safe, and the third does not outlast liars.
   - Stations sign the page as it is. Then they sign what they know to be false, and their check is all that keeps witnesses from hiding a reading (K7).
   - They sign a mended page, with or without a new record. But a lying coordinator may hold the first one's signature already, and the two honest stations that gave shares for it may be away.
     The others see just what they would if nobody had given one. Two signed pages of the same epochs fork the chain, and no node gives up the one that it holds.
   - The mended page waits until 29 stations have sworn that they gave no share, and will give none. That is safe, but two silent liars block it. It also takes a new record, a new message and a saved word for each share, and was not built.
2. *The page stays unsigned, and restarted witnesses keep the `missed`.* A holder could offer its reading after a wait. But it cannot tell a page that will never be signed from one whose signers are away,
   and the offer makes that the first case. Liars could then stop the pages for good by keeping their shares back for that long.
