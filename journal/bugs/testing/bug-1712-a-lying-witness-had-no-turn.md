# Bug 1712: a lying witness had no turn in its scenario

**Found by** a run of the whole CI.

**How it showed.** `led-by-late-reveal` failed with "counted no last_moment_proposals", though no promise was broken. With 40 runs side by side, that happened in 2 of 20, and in 1 of 20 at `5bd9af3d`.

**Cause,** from the code. The witness makes that attack only when it coordinates. The scenario gives it about one turn, and a witness whose view is left out loses its turn.

**Fix.** While a lying witness has not made each of its attacks, the scenario goes on for up to four more rounds. Every epoch of those must be signed too, and every attack is still demanded.

**Tests.** The scenario itself, run many times side by side.
