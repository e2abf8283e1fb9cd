# Holes in the first design's key, and their smallest mends

A review of `0e6b68b` found these. The protocol is about to be replaced, so each got the least that makes it safe.
Every test named here failed before its mend. All are in `crates/adversary/tests`.

| What went wrong | The mend | Test |
|---|---|---|
| A plea for another generation looked forged, and muted its honest sender. So did a spent order. The station missed the next ceremony, and its share | A plea names its generation. Only a bad signature mutes | `pleas.rs` |
| Found while mending that: a station that learned of a generation 60 ms after its peers dropped their plea, with the same result | It hears such pleas, and early orders, again when it adopts the next generation | `pleas.rs` |
| Only four ancestors were kept. If one honest station alone had erased the oldest, the last sound one was dropped | None is dropped until an honest station has seen it ended | `pleas.rs` |
| Any new generation made an order to retire stale, so a pleading liar kept old shares alive for a thief | It never goes stale. It only expires | `pleas.rs` |
| The outgoing station kept its share | Its peers send it the successor, and stay for two epochs | `swaps.rs` |
| A restarted witness believed the lower of two welcomes. With a slow clock, no disk and one liar it stamped two levels for one epoch | It believes the higher, and ignores one that is more than an epoch ahead of its clock | `restarts.rs` |
| Two runs from one image of memory drew the same nonces | The daemon stirs in the system's entropy before every event | `restarts.rs`, and `node/tests/driver.rs` |

## Ancestors need a bound all the same

A successor carries every ancestor, and a hello has a byte for each. Unbounded, one liar who pleads and never confirms would
make both too long to send. So with 24 no repair or refresh is made, and with 32 no swap, until the authority retires some.
That gives up repairs to keep the key. With 30 simulated stations on cellular links and 14 such liars, 34 ancestors still cost
no epoch: the slowest took 0.84 s, against the usual 0.4 s. That simulator had no downlinks.

At first liars could spend their free repairs on that room, and fill it in two minutes. `basin-sim replay 72 --lie plead` then left an honest
station without a share. Now every plea waits 30 s once there are 8 ancestors, which makes it about nine minutes. **That only
puts the limit off:** a longer run among such liars, with no order to retire, still ends with no repairs.

Both commands in [who-is-out.md](../testing/who-is-out.md) pass with the wait, but no longer get as far as they did.

Not chosen: keeping only the generations that some station may have been the last to see ended. An absent
station's would have to be tracked too, which is a new protocol.

## The outgoing station

On slow links a successor is often signed after its first tick. Its stations then hung up on the outgoing one in the very
event in which they learned of it, before they had confirmed anything. Local links hid that.

| Four swaps among 30 stations; round trips of 80 to 120 ms, 1% loss, 5 Mbit/s | Kept its share |
|---|---|
| Before, behind the link proxy | 4. Three never heard of the successor |
| After, behind the link proxy | 0 |
| After, on 39 machines of one core | 0, and no share's file was left |

The swaps on separate machines took 6.2, 14.7, 10.3 and 13.6 s, with the authority's HTTP on the same links.
A first try kept the outgoing station as a full peer, which `a_station_that_has_left_is_no_longer_heard` rightly refused.

## What is left

- A restarted *station* still believes the lowest of its first 15 welcomes. The highest would let liars keep it out for an
  epoch after every start. With a slow clock it can speak twice, and counts as a liar.
- A witness among two or three asks only one other.
- Fresh entropy does nothing for nonces that were drawn before the image was taken.
- If old shares are not erased within those two epochs, the outgoing station needs the order to retire, as before.
