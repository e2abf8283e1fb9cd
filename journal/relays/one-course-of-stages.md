# One course of stages, derived again when evidence comes late

## The problem

A relay gets an epoch's outcome and its reports from several sources, in any order, and perhaps hours late. The feed and the notices each had a cursor.
The feed looked back only for outcomes, and the notices never did. So a crest that came late was lost (bugs 1120 and 1121).

## Finding out what has changed

| Option | Why not, or why |
|---|---|
| Note each missed epoch without a bracket as a gap, and poll the gaps | A dark reach has 1,080 such epochs in 90 minutes, and each poll opens a file for each. It also misses a bracket that was too wide and is narrowed later |
| Derive again whenever an old epoch gains anything | Nearly every epoch gains reports after it is judged. A narrower bracket also changes a message's text, and so its name: every relay would repeat its warning |
| **The archive lists the epochs that gain something. The walk keeps what each run of epochs proved, and compares** | Chosen. A calm river is one run, and only a change in the stages that an epoch raises or holds sends the walk back |

The first two were reasoned about, and not built.

The walk goes back to a waypoint. An epoch keeps its waypoint for twice the greatest power of two that divides it, so there are about a dozen.
Without them, one late report in a flood of two weeks would have it read 240,000 epochs.

## The notices

A notice cannot be taken back, and a warning must not wait for a gap. So two relays cannot post exactly the same notices. What holds is this:

- Every spell at a stage is told, by the notice that a steady relay gives, or by one of a later reading of that spell.
- The last notice that is not superseded gives the stage that stands.

The duty officer's stage has no state but the notices that were made. The stage before a reading is that of the last notice before it, so any epoch can be shown again, and a relay that loses its archive lowers nothing.

The first version compared a reading only with what had been *said*. The seeded test broke it at its 31st river. A notice had given a stage by the hysteresis, and late evidence then showed that the stage had ended before.
When the river truly reached that stage, it was no news, and so was never recorded. Each notice now also keeps what has since been found to be so. The test then passed 1,500 rivers.

The time up to which the notices are done is saved twice an hour, and stays half an hour of uptime behind. Saving the newest epoch would lose a gap if the relay were stopped while it copied.
Holding it back while any outcome is lacking would never end for an undecided epoch. Evidence that takes over half an hour of uptime to come, and is over 90 minutes old by then, causes no notice.
