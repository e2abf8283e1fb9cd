# Changing the wire format without an outage

A change of wire format meant stopping every node by hand. Rosters could carry a version, but nothing acted on it.

## Who keeps the old program

| Option | Verdict |
|---|---|
| The new program speaks both formats | It would keep the old protocol. Not built |
| A root service swaps the program at the date | A second daemon, which takes orders from an unprivileged one. Not built |
| One package name for each format | Operators would have to manage two packages. Not built |
| `postinst` hard-links the program to `/usr/lib/basin/wire-N/`, and a node calls `exec` | Built. The units and their sandbox are unchanged, and the process keeps its id |

A charter names no version, so rosters cannot tell a new program whether its reach is an old or a new one. A one-line file beside the configuration does.
It is read before the configuration and before any migration, so the new program needs to understand nothing of the old.

The `exec` is a crash as far as the node can tell. A clean stop would save nothing that matters, and a stalled disk could hold it up.

## The date alone was the wrong rule

The design had every node restart at its reach's date. But each reach enacts when its own members are ready, perhaps days apart, and a witness is one process.
Whichever date it chose, some reach would be dark until the last. So a witness takes the last of its dates, and a station waits until two witnesses answer a knock with the new version.
That answer is unsigned, so a roster in force must order the change too. A node that was off sees the same answers, and fetches the roster over HTTP: it needs no rule of its own.

The limits: a dead reach holds the change up until it is taken from its witnesses. Witnesses that serve different sets of reaches may change at different times, and a reach that has two of each kind signs nothing meanwhile.

## Measured

The second build was this one under wire number 10, so no migration of data was exercised. The period was 5 s, on loopback.

| Trial | Epochs lost |
|---|---|
| Two builds of one format, two reaches of 30, six stations of each or one witness at a time | 0 of 43 |
| One reach of two has its order, and the other not yet | 0 of 6 |
| Then the other, with a witness and a station off. Both came back by themselves | 1 and 2 |
| 32 reaches of three stations, one order | 1 in 27 reaches, 2 in 5 |

CI uses a script for the next program, since a second build takes minutes. `scripts/try-packages` makes the real one.
