# The Python client

**The problem.** Each user had to write the streaming, the check and the failover. A client that moves on when a relay falls silent is still fooled by one that streams `missed` for ever.

**The choice.** The client follows every source at once, as a dam does, and keeps only the newest verified reading.
It fills any gap behind that from `epochs`, asking one source after another until nothing is missing. Resuming with `Last-Event-ID` was the other option.
That needs a queue for each source and a rule for merging them, and a liar that skips ahead would decide what the reader sees next.

`history` takes the union of every source's CSV, and checks each epoch's signature once. That costs one download for each source, and no source can hide a crest.

The standard library's `readline` ends in silence when a chunked answer is cut short, which would pass for a short history. The client reads with `read1`, which raises an error.

On two cores, an hour took 0.13 s, six days in steps of 15 minutes 0.07 s, and six whole days 14.7 s, which is 0.14 ms a reading.
