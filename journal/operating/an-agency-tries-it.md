# Notices, updates and TLS, tried as an agency would

The three runbooks were followed word for word by a reader who had not written them, in a booted Debian 12 container whose sites were made by `basin join`. Further scenes ran on real processes, with one witness and three or six stations.

## What it found
| Fault | Cause | What changed |
|---|---|---|
| A release that fails after its trial stopped a reach, and no station would go back | Each station tries the earlier release at its own minute, so the reach cannot sign during any trial, and every trial failed | A reach that had stopped before the trial is no fault. While it has stopped, an earlier version needs no yes from `may-restart`. A later one still does, since a flood can stop the signing while the brackets need every station |
| Only a relay's first trial of the receiver gave a notice, in 4 trials. A stage that became `notify_only` again replayed old crests | The standing stage outlived its setting | It is forgotten with the setting |
| `resumed` was dated before its `silent`, in 2 of 2 silences | One went by the clock, and the other by its reading's tick | `silent` is dated when its wait ran out, and `resumed` by the clock |
| A 200 with a body of 600 kB, or one that stalled, got the same notice for ever, and never the all clear | The client read the body before it gave the status | It reads no body |
| The TLS runbook left port 8080 open, and every later reload of nginx failed | nginx cannot narrow a port by a reload | The step restarts nginx |
| English entries were labelled German after a change of wording, and a sentence could lack its level | The feed went by the present settings | Each message keeps its language, and each placeholder is required |

## What held
- Two relays, 44 changes of level, kills, reloads, and a receiver that hung or answered 301, 401 and 503: all 39 notices came, each under one id. No page showed the duty officer's stage, and no log or answer had the token or the receiver's path.
- A relay that was dead, emptied or paused through a whole flood posted it afterwards. The all clear's wait held through a kill, a change of settings and a reading within the hysteresis.
- After calm, a flood that only three of six stations reported was posted 10 ms after its epoch's deadline.
- 500 answers with `pick=max` or `pick=first`, over two reaches with missed epochs and negative levels, matched arithmetic on the plain rows. That history had under 200 epochs.
- A station that had seen a withdrawal took no replay of the earlier offer, also after an empty, a damaged and an unsigned index.

A real radio, `https` to the receiver or the release server, a full disk, and a duty officer's stage across a change of datum were not tried.
