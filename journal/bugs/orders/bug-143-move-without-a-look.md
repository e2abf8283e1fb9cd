# Bug 143: `move` stopped a healthy reach

**Found by** a tester of the operator's tools.

**How it showed.** A witness that was moved to another machine's address was restarted on this one, where nobody could reach it. One on another host
never got its new address. Both times `move` returned 0, and after the next witness's move every epoch was missed. With one witness dead, a move to a port that was taken stopped the reach, and no move could undo it.

**Cause.** It signed without a look at the new address or the other witnesses, and its last wait was met by those others.

**Fix** (`basin/src/authority/amend.rs`, `cluster/src/relocate.rs`).

- It signs nothing if the address is this machine's and is taken, nor for a witness until a quorum of the others answers.
- It restarts only a member that stays on this machine. For any other it writes a pack, from which `up` takes the address. The pack has no configuration, so it overwrites none ([142](../operating/bug-142-a-newcomers-pack.md)).
- It returns 0 for a witness only once that answers at its new address, over HTTP and UDP, as a newcomer must.

**Tests.** `a_witness_that_moves_away_is_not_started_here_and_the_next_must_wait_for_it`, `no_roster_moves_a_member_to_a_port_that_is_taken`,
`a_host_gives_its_witness_the_new_address_and_keeps_the_rest_of_its_configuration`.

**Cost.** No witness can be moved while another is dead: swap that one first. A move to another machine takes two runs, and the first returns 1.
A reach whose witnesses are all needed, as an only one is, still signs nothing while one of them moves.

**A tester of the fixes** found the check of the address wrong both ways. It was skipped if the port kept its number, and it refused a station's move back to the address that it still held.
Now an address that is taken is refused unless the member itself answers there. Tests: `nor_to_one_that_is_taken_though_it_has_the_number_of_its_own`, `a_station_moves_back_to_the_address_that_it_still_holds`.
