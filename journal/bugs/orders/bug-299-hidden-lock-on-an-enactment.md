# Bug 299: one lying witness had a lapsed order enacted, from a past date

**Found by** an independent test of the core.

**How it showed.** A lying leader had two honest witnesses prevote an enactment, and hid the lock. It cited the lock 40 s after `basin move` had given up, and the roster then held from 11 epochs before.

**Cause.** A lock is good for as long as its slot is open, and a quiet log settles nothing until the next page.

**Fix.** A witness that has prevoted a record, and has nothing to propose in its own next round, proposes a record that does nothing. That closes the slot, or brings the lock out, within one turn of the leaders.
Refusing old locks is no fix: a witness may be locked on that value, and the log would stop.

**Tests.** `o3_a_slot_with_a_hidden_lock_on_an_enactment_is_closed_within_a_turn_of_the_leaders`.

**Cost.** A new kind of record. While a list is live, a lying witness can have one settled in each of its rounds. If both honest prevoters restart within those 5 s, the lock still lasts until the next record.
