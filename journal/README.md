# The journal

One entry for each decision: the problem, the options, the numbers and the wrong guesses. [docs/](../docs) says how the system is now.

Basin's protocol was built twice. **Went** means that the decision went with the first design, or with the later change that is linked. An entry's figures, commands and file names
are those of its day, even where it stands. Rules such as K5 are in [protocol.md](../docs/protocol.md).

## Read these first

| Entry | About |
|---|---|
| [second-design](agreement/second-design.md) | Why the first design was left, and why stations talk only to witnesses |
| [witnesses-choose](agreement/witnesses-choose.md) | The witnesses choose the level |
| [shares-as-votes](agreement/shares-as-votes.md) | A station's share of the signature is its vote |
| [five-witnesses](agreement/five-witnesses.md) | Five witnesses bear two liars, and what the fifth costs |
| [epochs-close-in-order](agreement/epochs-close-in-order.md) | An epoch that nobody can swear to is closed as undecided |
| [every-start-may-be-a-restore](disks/every-start-may-be-a-restore.md) | A witness doubts its log after every start |
| [orders-enacted-by-the-log](keys/orders-enacted-by-the-log.md) | The authority proposes a change, and the witnesses enact it |
| [rebuilding-a-reach](keys/rebuilding-a-reach.md) | A reach keeps its key though its stations are destroyed |
| [dams-act-on-the-bracket](dams/dams-act-on-the-bracket.md) | A gate is given only what 15 reports prove |
| [the-stations-answer-a-challenge](dams/the-stations-answer-a-challenge.md) | How a starting dam learns the time and the roster |
| [on-time-among-liars](agreement/on-time-among-liars.md) | How liars delay a reading, and how they are blamed |
| [parking-whole-reaches](speed/parking-whole-reaches.md) | An overloaded witness serves some reaches in full |
| [a-hundred-thousand-stations](speed/a-hundred-thousand-stations.md) | Five witnesses and 1,000 reaches, on separate machines |
| [outside-judge](testing/outside-judge.md) | How recorded answers are judged against the promises |
| [what-is-left](testing/what-is-left.md) | Which wrong answers remain, and why |

## Decisions, by subject

| Folder | About |
|---|---|
| [agreement](agreement/README.md) | Agreeing on a level, and signing it |
| [keys](keys/README.md) | Keys, rosters and orders |
| [disks](disks/README.md) | Disks, restarts and clocks |
| [gauges](gauges/README.md) | Gauges, calibration and scorecards |
| [dams](dams/README.md) | Dams |
| [relays](relays/README.md) | Relays, alerts and the evidence behind a reading |
| [operating](operating/README.md) | Installing, watching and upgrading a fleet |
| [speed](speed/README.md) | Bytes, CPU, links and scale |
| [testing](testing/README.md) | Tests, judges, and reviews of what is left |
| [first-design](first-design/README.md) | The first design, which was replaced |

## Bugs

[bugs/](bugs/README.md) has every bug that was found, by subject.
