# Joining, and adding a reach to running servers

## The problem

Tried as a new user would, one reach took 35 runs of `keygen` and 36 files composed by hand, and each station needed two visits: one for its identity, and one with the charter.
Adding a reach restarted every witness and relay, and one malformed charter kept a witness from starting at all.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| How the desk learns of a site | The witness's QUIC callers; a post over HTTP | HTTP. A caller needs a reach and a charter, and a founder has neither. A reach also has only 16 places for callers, and 30 founders |
| Keeping strangers off the list | A token that witnesses check; one that the desk checks | The desk. Witnesses that were set up earlier have no token, and changing it would take a visit to each. The witness only bounds the list, and is fair among addresses |
| Proof that an applicant holds its key | A signature; none | None. The fingerprint comes from the site by another channel and covers the whole entry, and strangers then cost a witness no cryptography |
| How a founder gets its charter | A second visit; the witnesses' majority; the authority's signature | The signature. Before the first charter no witness's key is known, and HTTP can be forged on the way. It is one optional key of the file, so no digest changes |
| How a witness gets a new charter | A post that the authority signed; watching a directory; SIGHUP | SIGHUP, which `basin join` sends. A post would let a key that was replaced long ago add reaches. A watcher may read half a file, and a charter that is cut after its second witness is valid |
| Changing a running HTTP server | Mutable maps behind each handler; a new server on the same listener | A new server. Handlers and the residents' page keep their fixed maps, and only two queues are handed over |
| `/healthz` with a bad charter | 503; 200 and a warning | 200. The same bad file at every relay would otherwise take them all out of a load balancer |

## Measured

The package ran under systemd in a container on two cores, with two reaches of 30 stations, four witnesses and two relays, at the default timing. Every runbook's commands were run in turn, once, and no epoch was missed.

| Job | Time |
|---|--:|
| From the charter reaching the servers to the first reading, for r01 and r02 | 17 s, 12 s |
| Three swaps in two reaches, two of them dead | 21 s |
| Vacating a stolen seat, and filling it | 11 s, 8 s |
| Replacing a witness, signed from an old backup of the authority | 23 s |
| Four witnesses to seven | 30 s |

A stranger then posted 58,100 applications of nearly the largest size to seven witnesses in 25 s. A witness grew by 0.5 MB. A station that joined meanwhile was listed by all seven, and `basin waiting` took 0.14 s.

## Wrong guesses

- **That the site's directory could always be given to the role's user.** `basin join … relay w3`, a slip in the role, failed as it should, and handed the witness's secrets to the relays' user. The owner now changes only once the configuration has loaded as that role's.
- **That charters could be read after the data directory was locked.** Locking marks the directory with this release's format, so a node with an unusable charter could no longer go back to its old release. A test caught it.

## A replaced assertion

The relay's test of bad configurations demanded a refusal when one charter was listed twice. It now demands that the reach is served once. A second charter that differs is passed over, with a warning.

## Left open

Strangers with hundreds of addresses can push applicants off the list. A site's entry can then be carried by hand.
