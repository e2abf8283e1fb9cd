# Copying history

**Problem.** Constants set the speed, and not the hardware. A witness copied a page per round trip at 50 KB/s, which is 3.5 hours for a year.
A witness of one reach gave relays 2 Mbit/s. Yet with 1,000 reaches the same constants asked for too much: 50 MB/s of single checks is some 30 cores, and a
relay had 4,000 windows in flight, over a gigabyte, each with a timeout of 13 s. A new station copied everything: ten years are three months of its SIM.

## Relay

- Sources began at four different ages. Now each takes the newest window that no other is fetching.
  In the first version a source came back to a claimed window only at the end, so a silent witness made the newest window the last. It now waits for 48 windows.
- Four windows are in flight from each source, for all reaches together.
- A window's 13 pages share one sync, and its slots one write: about 3 syncs where there were 15.
- A year had taken about 4 minutes. Now 36 days take 4 s, with 17 s of CPU, on 8 cores over loopback. These changes were timed only together.

History travels as JSON, at 2.8 times its size on disk. A binary route would gain that factor on a slow link, and was not built.

## Witness

Reusing the relay's code over HTTP would have been the least work. But members talk only between their `peer` addresses, and firewalls rely on that.
So the protocol got H4, with no new message. 36 days take 35 s, with 28 s of CPU, and no epoch was missed. The limit is the reach's one thread, at 3 ms a page.
Larger answers would make the checks cheaper, but hold that thread for longer.

The ordinary search rests while the copying gains pages. Otherwise it would find the witnesses' rations empty, and turn to the stations' SIMs.

## Many reaches

One run of `REACHES=40 STATIONS=3 DAYS=1`, with all 125 processes on two busy cores: the relay copied 65 MiB in 29 s, and the witness 75 MiB in 54 s, both bound by the processor.
While the witness copied, 438 epochs reached a client in a median of 364 ms, and at worst 1,671 ms. There was no run without copying to compare that with, and none of hundreds of reaches.
The first rate, 1.5 MB/s for each core, was a guess that would take two thirds of the cores. It is now 1 MB/s.

## Station

At 3.8 KB an epoch, 2 GB a month leave about 30 MB. A trickle within that would never catch up, since history grows by 52 MB a month.
So a station copies a week, and fetches the rest when asked, as one with `keep_history` already did. It deletes nothing.

## Ten years

A relay with one reach listens after 0.05 s with a year's files, and after 0.16 s with ten years' (three runs each, on tmpfs, with the older files empty).
That is the listing of the directory, and makes two minutes for 1,000 reaches. It was left.

Far worse is a start without the summaries, at 34 s a reach. They were truncated and rewritten without a sync, and all reaches fill a segment in the same epoch.
So one power cut could have emptied them all, and cost nine hours. They are now overwritten in place. No power cut was run against this.

No test was replaced, and no judge changed. `scripts/bench-history` now copies to a relay and a witness, where it copied to a station.
