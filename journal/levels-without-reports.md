# A level without its reports proves only what the tolerance leaves

**The problem.** A relay that held under 15 of an epoch's reports waited 4 s, and then believed the signed level. Beside two dead stations, 14 liars can move that level by the tolerance. So they could raise a warning, or end one, at such a relay.

| Option | Result |
|---|---|
| Ignore a level that has no bracket | Rejected: a relay that gets no reports would never warn |
| Let it raise a stage, and never lower one | Rejected: liars still raise false warnings, and the relay renews each for ever |
| **Take the level, give or take the tolerance, for the bracket** | Chosen. It needs no new rule, since the stages already go by a low and a high end. The browser does the same |

The price is that such a relay warns 500 mm later and gives the all clear 500 mm later, until reports come again. A reach whose tolerance is off has no bound, so it gets the second option.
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
