# Limiting history

History grew by 0.6 GB a year on every station, without a limit.

A metered station already had gaps, and filled them when asked. So pruning only makes gaps, and answers need no new case. Catching up stops at the limit, and so does `/healthz`.
Whole files go, since rewriting one would add wear.

## Keeping the last copies

| Option | Verdict |
|---|---|
| The same setting for every role | One pushed configuration could delete all copies. Witnesses and relays refuse the key |
| A station deletes by age alone | Witnesses that lose their disks get history back from the stations, which may then hold the only copies |
| A station first asks for the witnesses' signed `whole_before`, and takes that of a quorum | Built. It needs no new message: four HTTP requests for each file, about twice in five hours |

`whole_before` passes over epochs that a page left undecided, so a file with such an outcome stays.
The first draft counted age from the newest page. Blank pages go on after an outage, so that could delete the newest reading, without which a restarted station gives no `latest`. Age now counts from that reading too.

A fetched epoch goes to the disk like any other, and its file stays for ten minutes. A cache in memory would spare those writes, but would be a second store to read from.

## Wear

`scripts/bench-flash`, one run of 720 s: 457 MB, 134,880 requests and 77,640 flushes a day. Release 0.1 had about 440 MB and 76,000, so the new agreement changed nothing here.
The wear comes from the syncs of each epoch, not from the history kept, so pruning does not lessen it.
