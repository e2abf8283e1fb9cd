# Backups

## The problem

The documents forbade any backup of `data/`, since it holds shares and parts, and offered nothing in its place. Nothing made or checked a copy of the authority.

## Options for a witness's history

| Option | Why not |
|---|---|
| A tar file of each `archive/` | It copies whatever file is put there later. It restores only by overwriting, so it can lose newer history, and it ties backups to the disk's format |
| `basin export`, restored by a new command | It needs a server that answers, `audit` refuses a history with a gap, and a reading takes about three times the bytes |
| **Typed records, read from the files** | Chosen |

A backup has signed pages and signed readings only. So it cannot hold a secret, a vote or a mark, every record is verified before it is restored, and any witness's serves any other.
A restore goes through `Archive::record`, and so only adds. An epoch that was missed after the newest page is left out: its proof needs the rosters, and the other witnesses have it.

Catching up before a vote needed no new rule. A restore writes no state, so the witness is one that has lost its disk (C5). It does pin the key, without which the witness would take itself for a founder.

A witness's identity is left out. It never changes, must be destroyed when the witness leaves, and would make every night's file a secret.
The authority's backup always has a passphrase, by the PKCS #8 code that its key already used.

## Measured

Thirty days of one reach, 519,680 readings and no pages, on tmpfs, once, on 16 busy cores:

| | Wall | Processor |
|---|--:|--:|
| Back up (36 MB) | 0.26 s | 0.16 s |
| Check | 7.9 s | 32 s |
| Restore | 4.7 s | 33 s |

That is 62 µs a reading, nearly all of it the signature. Batch verification was not tried: it accepts some signatures that a dam's plain check refuses.
