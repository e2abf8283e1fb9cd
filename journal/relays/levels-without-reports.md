# A level without its reports raises a stage, and is slow to end one

**The problem.** A relay that held under 15 of an epoch's reports waited 4 s, and then believed the signed level. Beside two dead stations, 14 liars can move that level by the tolerance. So they could raise a warning, or end one, at such a relay.

| Option | Result |
|---|---|
| Ignore a level that has no bracket | Rejected: a relay that gets no reports would never warn |
| Let it raise a stage, and never lower one | Rejected: liars still raise false warnings, and the relay renews each for ever |
| Take the level, give or take the tolerance, for the bracket | Built, and removed: it hid floods while nobody lied. A relay whose clock was a minute fast, and which reached only its peer, got every reading and no report. It gave no warning with the river 400 mm over a stage, where the release before warned within 3 s. Such a relay now also keeps the reports of epochs near its newest outcome |
| **Take the level for the low end, and the level plus the tolerance for the high end** | Chosen. It needs no new rule, since the stages already go by a low and a high end. The browser does the same |

Within the fault limits a signed level is in range, so a warning that it raises is true. A false one takes 14 liars, two dead stations and a relay without reports, and comes 500 mm early at most. A hidden flood took only the last of those.
The price is that such a relay gives the all clear 500 mm later, until reports come again. A reach whose tolerance is off has no bound, so it gets the second option.
The message carries the signed level as before. If the level alone would have changed the stage, the relay counts the epoch as lacking, and derives the other relays' messages again once the reports come.

## Messages that another relay has written

A relay asked its peers for their warning only while it had one itself, and learned only the one that stood. So it never ended a warning that it first could have heard of after the fall, nor a peer's all clear.
It now asks while any message of its own is unexpired, and is told all of the peer's. One rule replaces the comparison of its own last two stages: it ends each older message that its newest makes untrue.

We looked for names that any relay could derive, so that it could end a message that it has never heard of. CAP ends a message only by its identifier and its time.

| Option | Why not |
|---|---|
| Name a message by its stage and epoch, and reference every such name of the last 90 minutes | That is 1,080 references, about 90 KB, for each stage in every message |
| Name it by its stage and half hour | Two different texts would share an identifier. A river that rose, fell and rose within the half hour would get a warning that consumers have already ended |
| Publish a message only once a peer has it | A relay that is alone would not warn |
| Let a relay's own messages expire within minutes | A consumer that loses its link would lose a true warning |
