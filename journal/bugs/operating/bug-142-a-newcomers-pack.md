# Bug 142: a newcomer's pack overwrote its host's flood stages, and had three other faults

**Found by** a tester of the operator's tools, on a basin that was dealt over four hosts.

| How it showed | Cause | Fix |
|---|---|---|
| After a swap and a later restart of the relay, a major flood raised no alert | The pack held the operator's `residents.toml`, which replaced the host's | Only `init` packs that file (`cluster/src/hosts.rs`) |
| Of two newcomers whose packs were copied in the other order, one was neither stopped by `down` nor started by `up` | Each pack has the plan of its moment | A newcomer's entry also lies in its own directory, as `site.json`, and a host's plan takes it from there (`Plan::load`) |
| A newcomer without a trace of its own could not start | It took its leaver's, which lay outside the basin and was not packed | It gets a copy, as the founders do |
| `swap`, run twice with nobody starting the newcomer, unseated a live station. With two of five down, every epoch was missed | The pack was taken as proof that the newcomer ran | The witnesses say who calls them: see below |

**Tests.** `a_newcomers_pack_leaves_the_hosts_flood_stages_alone`, `a_host_starts_and_stops_every_newcomer_in_whatever_order_their_packs_came`,
`a_newcomer_takes_a_copy_of_its_leavers_trace_to_its_host`.

**Cost.** A host that an earlier pack was copied to should have its `residents.toml` checked.

## The fourth

The first fix had the newcomer answer over HTTP. A tester of the fixes showed that `swap` then failed wherever no station can be reached from outside,
which the contract allows, so it was undone. A refused connection proves nothing either, since a firewall may refuse.

**Fix.** A newcomer dials the witnesses as soon as it runs, and they already keep it as a caller that has proved its key (B1). Each now lists its callers' keys in its status, as `documents.callers`.
For a station on another machine, `swap` signs only once two of four list it. So one liar can neither feign the call nor deny it. No format changes, and a swap on one machine is as it was.
The list is not signed, and a witness of an earlier release, which has none, counts as having the call. Either can only bring back what `swap` did before.

**Tests.** `r1_no_roster_seats_a_station_that_nobody_has_started`, `r1_a_newcomers_own_call_seats_it_and_no_other_callers`, `r1_the_operator_can_seat_a_station_that_has_not_called`.
Both cases were run again on four hosts. With nobody starting the newcomer, nothing is signed and no epoch is missed. With no way in to any station, the swap takes 2 s.

**Cost.** `swap` now waits for a newcomer that runs but is not heard. Its message then names `--without NEWCOMER`, which signs at once, as before. There are two such cases:

- Strangers with many addresses keep its call out, which they can until a roster names it.
- Its pack is older than the swaps of most of the witnesses. It calls the leavers until they have gone, and only then asks its relays for the new rosters. With an only witness that took 70 s.

A newcomer that is killed stays listed until its connections time out, 30 s at most, and is seated all the same in that time. No check can rule out a death just before the signature.
