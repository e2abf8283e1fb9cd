# Dead sensors in synthetic traces

**The problem.** Synthetic traces should have dead sensors, and a default basin should never miss
an epoch with any 14 stations lying or killed. These conflict. A station without a sensor is out,
liars and outs share one budget of 14, and `init` cannot know which 14 will be chosen. So one
sensor that is dead at one tick can cost that epoch, through no fault of the protocol.

**Options.**

- Dead spells on a few gauges. The natural choice, and wrong by the count above.
- Dead spells only after the first hours. It moves the misses to the long runs, where they would be
  hardest to explain.
- Have `up --liars` rewrite the traces, so that only liars' sensors die. It does nothing for
  stations that are killed, and traces would change under whoever had already read them.
- By default, dropouts only between two ticks; real spells on request. **Chosen.**

A default dropout therefore exercises the trace format and costs no report. It tests nothing in the
protocol, and should not be mistaken for a test. `--dead-sensors N` gives N gauges of each reach
spells of up to a minute. The demo uses two in 30, and none when it runs liars.

The tolerance rule needs the same care: with only 16 stations heard, gauges that differ by more than
500 mm can cause a miss. Wave speed, drift and noise are bounded so that they stay within 350 mm, which
a test checks at every tick of seven hours for four seeds.

**Size.** A row every 5 s for an hour and every 30 s for five more makes 13 KB a gauge. `basin init`
for 960 stations took 0.5 s and wrote 31 MB (`du`).
