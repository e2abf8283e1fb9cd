# A node that comes back after a closing

**How it showed.** In `closing-in-a-flood`, a station and a witness were dead from before the closing until the others had come to rest. Both then said `unknown` of the last readings, and were healthy. The station kept its share for a day.

**Cause.** Nodes at rest answered only a position, so the two learned the closing roster and nothing else.

**Fix.** A witness at rest also answers a member's questions for outcomes and for the voucher, within the ration that all callers share. A node looks for no epoch from the closing on.
It gets the newest page first, so it rests only once it lacks nothing or has run for 24 epochs. A station is unhealthy until it has the last readings.

To fetch over HTTP, as a leaver does, would have given the archive a second writer beside a running machine.

**The roster before its date.** The last page can be signed within the last epoch, and a server that held it gave the closing roster at once. To choose the roster by the server's clock would give an old one for as long as that clock is slow. So the answer waits for the date, and for a period at most.

**What is left.** With seed 7002 the scenario no longer breaks P3, P16, P17, P18, P24, P49 or P128.

- A witness that is away for over a day rests at once, and fetches nothing. So does a station.
  We tried giving such a node the same 24 epochs, in the commit "Fetch the last readings however long ago the reach closed". It got every reading after two days away.
  But a node that cannot fetch then keeps its secrets for two minutes at each start, where the rule and its test demand that they go at once after a day. The relays have those readings, so we took the change back.
- A relay can refuse `roster` in the last epoch, between the witnesses' getting the last page and its own. That happened once in that run.
- A station that had left before the closing is healthy once it holds the last page.
