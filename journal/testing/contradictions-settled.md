# The documents' 35 contradictions

Two independent lists of Basin's promises, drawn up at 5c9e514c, found 35 places where the documents disagreed with each other, with the brief, or with the owner's rule that a fault may cost time but never a right answer.
C1 to C18 are from the list for the core, and E1 to E17 from the one for clients and operators.

Each was settled by what the product does at 734c873b. Adding a condition to each broken promise would have made the pages agree, and was rejected, since that hides a bug.

- **Reworded** means that the product is right, and a page was wrong or unclear.
- **Open** means that the product falls short. The promise stands, and the README's known issues have the case under the name given.

The sources were the code, the tests and the rules of `docs/protocol.md`. Only C6 was run.

## Against the brief or the owner's rule

| # | Subject | What the product does | Settled |
|---|---|---|---|
| C1 | Missed without 16 honest stations | Any 16 sign, liars included. An epoch that 16 report for and too few can sign is `unknown` | Open: Signed with too few honest stations; Epochs that stay `unknown` |
| C2 | In range while stations are cut off | With as many lies as honest reports, a level can be off by the tolerance | Open: Range and order |
| C3 | In order | An epoch that is settled late can be published after a later one | Open: Range and order |
| C4 | Saved | A station now syncs before it serves ([bug 248](../bugs/disks/bug-248-station-served-before-sync.md)). It still says `unknown` while all holders are away | The changelog's caveat is gone. Open: Saved readings out of reach |
| C5 | Liars cannot block | Silent liars cost an epoch in a steep flood, and spoilers make one late on radios that stall | Open: Steep floods; Late epochs |
| C6 | An old disk catches up first | A station repairs an old or damaged directory by itself: one of each did so in a reach of five. It may sign at once, because the witnesses answer its echo with what it may have forgotten (A7). A witness from a whole snapshot cannot tell that it is old | `keys.md` no longer demands emptying. Open: Answers before catching up; Healthy without history |
| E1 | Any honest station returns a saved reading | For an old epoch that it has not copied, it waits 1.5 s for a witness and then says `unknown` | Open: Saved readings out of reach |
| E2 | No answer before catching up | A relay counts as caught up a second after one witness's word (`relay/src/follow.rs`). What it serves by epoch before that proves itself | Open: Answers before catching up |
| E3 | A paused dam | With all its clocks stopped, it gives too low an age until it gets news | Open: A dam's clock |
| E4 | Reports cannot be replaced | Witnesses hold 24 epochs of them, in memory | Open: Lost data |
| E5 | Emptied disks | A witness now keeps a second copy of the parts beside its identity ([bug 247](../bugs/recovery/bug-247-a-second-store.md)). Earlier releases wrote none | `operating.md` gives that as the reason for its warning. Open: A lost key |
| E6 | `unknown` ends | An epoch that a page lists as undecided can stay `unknown`. One dead witness's replacement does not cause that without a second fault (K8) | The runbook is reworded. Open: Epochs that stay `unknown` |
| E7 | No window in resharing | Signing always takes 16 shares of one sharing, and a second leaver waits for the erasure (O6). `guarded` lifts that wait on the operator's word alone | Open: Old shares |

## Against each other

| # | Subject | What the product does | Settled |
|---|---|---|---|
| C7 | Too few signers | The first such epoch is `unknown`, and those after it are `missed` (C6) | Reworded: the changelog |
| C8 | A mark that cannot be written | A witness stops that reach. A station warns and runs on (`node/src/store/mod.rs`) | Reworded: rules D1 and C5 |
| C9 | Several witnesses' disks | Each abstains where it has forgotten. That can cost time and old history, and gives no false `missed` | Reworded: `guarantees.md`, `keys.md` |
| C10 | Is `missed` final? | It is with one faulty witness. With two it can be false, and a reading or a recovery then takes it back | Open: Answers before catching up; Several faulty witnesses |
| C11 | A recovery keeps every saved reading | Its signers saved the permit, so it is signed again (`o14_a_reading_that_only_the_lost_witnesses_held_is_signed_again`). Other open epochs stay `unknown` | Reworded: `recovery.md` |
| C12 | What an erasure needs | Every holder that is neither barred nor named in `without`, and 16 at least (`protocol/src/log/retirement.rs`) | Reworded: `threat-model.md`, `cryptography.md` |
| C13 | Rosters before the key | `basin plan` refuses every step. The witnesses hold back only changes of a station or the authority | Reworded: `keys.md`, rule O3 |
| C14 | The scorecard | It takes the 15th worst score, and needs 16 scores. With 15 honest ones and silent liars, the page is signed but repeats the last | Rule K7 is reworded. Open: Scorecards |
| C15 | An honest station flagged for good | It takes a fast clock that others bear out, and a lost mark. A restart is not enough | `reputation.md` is reworded. Open: Clocks |
| C16 | Overload | Shedding saves too little to keep the rest on time, against P108 | Open: Overload |
| C17 | Lost towers | Two runs on crowded cores lost three epochs, against P112's two | Open: Epochs lost in a changeover |
| C18 | A full disk | It warns when under a fifth and under 5 GB are free (`archive/src/disk.rs`) | Reworded: the changelog |
| E8 | Is `missed` final at a relay? | As C10. A cache keeps a false one | `serving.md` is reworded. Open as C10 |
| E9 | The cost of a new wire format | Over three epochs, if a reach's witnesses serve different sets of reaches | Open: Epochs lost in a changeover |
| E10 | A witness's HTTP port | Stations need it to prune, and to fetch an order that they missed | Reworded: `operating.md`, `serving.md` |
| E11 | `/healthz` | It needs the history that this node is to keep. It is 503 again when the server is cut off or stuck, or has a fault (`archive/src/standing.rs`) | Reworded: `openapi.yaml`, `serving.md` |
| E12 | The open epoch | "Open" had two meanings. One that has not begun gets 404, and a question about the running one waits | Reworded: `openapi.yaml` |
| E13 | A dam's clock | No age depends on it, but the check of a certificate does | `dams.md` says what to do. Open: A dam's clock |
| E14 | Stale gauges | A recording's first and last rows hold, as the contract demands. A logger's file expires ([bug 196](../bugs/gauges/bug-196-a-loggers-trace.md)). A frozen gauge without a counter passes | `gauges.md` is reworded. Open: Gauges that give no sign of a fault |
| E15 | A date as a span's end | It is the whole day at a relay, and midnight in Python. Both were released, and a change would shift users' spans unnoticed | Reworded: the client's README names the difference |
| E16 | Where the key comes from | Given an address and no `--keys`, four commands take the server's word, and print a note | Reworded: `serving.md`. The help of `verify` and `audit` names `key.pem` for its format |
| E17 | What a margin means | It counts stations that look sound. Hidden liars and a steep flood can cost epochs while it is positive | The runbook is reworded. Open: Steep floods |
