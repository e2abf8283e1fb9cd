# Bugs 2560 to 2562: other ways past the check of a closed reach's witnesses

**Found by** a reading of the fix of bug 2240. Each was then shown on running programs.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 2560 | `basin order remove-witness` with `send`, and `basin recover`, removed a witness that had the only copy of a closed reach | Only the drafting of a plan made the check | `order send`, `recover` and `recover send` call the same check |
| 2561 | A witness that had moved since the closing was swapped though no relay had the reach | It was asked at the closed reach's address, and so seemed dead | Leavers, and the witnesses that stay, are asked at their addresses in the open reaches. A relay must serve the reach before a moved witness leaves |
| 2562 | A dead witness could not be swapped beside a closed reach that had never signed | Another server had to give that reach's `latest` | The refusal `no_reading` counts too. Only a server that has caught up gives it |

**Not chosen.**

- `order send` could check planned orders again. A plan repeats the unfinished steps of earlier lists, so a relay's outage would then hold up an urgent `vacate`.
- The leaver could always be asked which closed reaches it has. A liar could then hold up its own removal in a basin that has none. So it is asked only if the sender has no directory.
- A moved witness could need a receipt like any other. None would ever come, and the waiver that the operator then needs also skips the copying in the open reaches.
- A recovery could only warn. Its lost witnesses are about to be destroyed, so it refuses, and one more option goes past that.

**Cost.** A recovery that leaves a closed reach with no server takes a second run. An offline order for a witness of a closed reach needs `--dir`.

**Left.** `recover send` without the desk's directory cannot know of a closed reach, since the only servers that have it are dead. A relay gives no receipt for a moved witness, which it seeks at the old address, so a report that only this witness holds goes with it.

**Tests.** The last four in `interop/test_closed_reach_and_new_witnesses.py`.
