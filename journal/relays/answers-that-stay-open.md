# Faults of relays and dams that stay open

Each fix below was weighed by reasoning, and none was built. Each would mend a case of several faults by breaking one of a single fault, or cannot work.

| Case | Fix | Why not |
|---|---|---|
| Each relay lacks a different reach, and they cannot reach each other | Merge the feeds in the cache | nginx cannot. A relay that lists the cache as a peer gets the other's entries through that |
| A relay starts on a fast clock, and reaches one server at most | Believe that server's earlier time | One liar could then date a true warning over 90 minutes back, so that it has expired |
| Every witness that answers has a fast clock, and streams run ahead | Take no long step forwards before an outcome bears it out | A server that was paused with its clocks hears the same. It would call its old reading current for as long as it got no outcome |
| A relay that is cut off renews its last warning | Let the warning expire | Silence would pass for an all clear |
| A consumer that reaches no relay for an hour loses its warning | Give warnings no expiry | Only the expiry ends a warning whose name no surviving relay knows |
| A relay that lacks an epoch waits 4 s, or repeats a warning | Neither wait nor repeat | Every reading that overtakes another would then make relays name their alerts differently, and a warning that a peer ended in the gap would stay ended |
| A dam was paused with all its clocks | Ask the witnesses at each poll | See [the wrong answers that stay](../testing/wrong-answers-that-stay.md) |
