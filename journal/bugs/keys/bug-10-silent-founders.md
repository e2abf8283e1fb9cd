# Bug 10: a founder's silence counted as consent

**Found by** the reviews of the last release.

**How it showed.** Among 14 liars, a reach pinned a key that only 15 honest stations held, and never signed. It took one honest founder that started late or was paused for 25 s.
On LTE-M a lying witness did it with no such fault.

**Cause.** The founding was planned 45 s after the sixteenth key, and a dealing that nobody had complained of for 20 s was taken as good. Later sharings can afford that, since the older one is kept. The first cannot.
Pieces are not publicly verifiable, so a silent liar and a cheated founder look alike, and no timer can be right.

**Fix** (`keys/planner.rs`). The founding needs a key from every founder, and every founder's acknowledgement of each dealing that it uses. Barred dealers need not answer.
Only the authority leaves a founder out, by a signed waiver: `basin found --without`, or `basin order found`. `basin status` says whom the witnesses wait for, and gives the command.
A roster could not serve as the waiver: none may be signed before an epoch is settled (R2), and it changes one member.

Since the wait is now open, stations repeat their acknowledgements once a period during the founding. A founder that posts a newer key has lost its disk: its word is void, and there is a new plan.

**Tests.** `adversary/tests/attacks/founders.rs`, and `basin/tests/cli/founding.rs`. The reviews saw the first three cases fail on 6cf2866. Two of them passed if no key was made; now the liars are named, and the reach must sign.
Safeguards `k2-founding-waits-for-keys` to `k4-lost-key-voids-its-word`. Tests that found with absentees now name them. The simulator's judge excuses a key that was lost because founders were away only if the authority named them.

**Cost.** One founder that is dead or lies holds a new reach up until the authority names it. There is a new order, a new post, and a new field in the `keys` document.
A waiting founder sends each witness about 1 KB a period. A lying witness can keep a founding's lock back for as long as the founding waits ([bug 51](../agreement/bug-51-first-epochs.md)).

**Left.** The operator's word is trusted: naming an honest founder beside 14 liars can still give a key of no use.
A founder's losing its disk after its word was left too, and is mended under [bug 74](bug-74-founders-lost-disk.md).
