# Bug 815: a stranger at one of a name's addresses hid the witness

**Found by** a lead from an independent test of the core, which was then run on simulated links.

**How it showed.** A witness's name had two addresses, and another witness answered sooner at one of them. The station did not connect.

**Cause.** Since [bug 562](bug-562-names-without-a-name-server.md) a node dials whichever address answers its knock first, even if that has just shown the wrong key.

**Fix.** After a wrong key, the next two knocks go only to the name's other addresses.

**Tests.** `a_witness_is_found_though_another_answers_at_one_of_its_names_addresses`.

**Cost.** If the witness then moves to that very address, it is found a second later.
