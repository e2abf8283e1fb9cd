# Bug 446: one source filled a dam's memory

**Found by** an independent test of the connectors.

**How it showed.** Reports with names of 380 KB made a dam abort in 10 s.

**Cause.** 512 unjudged reports were kept, of any size.

**Fix.** A name that no roster could have is refused as it is parsed, in every program.

**Tests.** `a_name_that_no_roster_could_have_is_refused`.
