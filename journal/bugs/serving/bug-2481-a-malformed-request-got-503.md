# Bug 2481: a malformed request got 503 from a server that lacked its rosters

**Found by** a full run of CI, in the scenario `disk-torn-corrupted`.

**How it showed.** A station came back with a damaged disk. Until it had fetched its rosters again, it answered `epochs?from=one&to=2` with 503 and "ask another", where the request's fault deserves a 400. The window is short, so the scenario failed only by chance.

**Cause.** The gate that withholds levels of an unproved datum stood in front of the handlers, which read the request.

**Fix.** The two routes of outcomes meet the gate once they have read the request, in `place`, which both pass through. The other routes keep the gate in front, so a bad parameter there still gets 503 from such a server and 400 from the next.
Running every handler and refusing its answer afterwards was rejected: a shared answer that is built in doubt would be served once the gate opens.

**Test.** `a_server_that_withholds_its_levels_still_names_the_fault_of_a_request`.
