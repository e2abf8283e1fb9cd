# Bug 142: a newcomer's pack overwrote its host's flood stages, and had three other faults

**Found by** a tester of the operator's tools, on a basin that was dealt over four hosts.

| How it showed | Cause | Fix |
|---|---|---|
| After a swap and a later restart of the relay, a major flood raised no alert | The pack held the operator's `residents.toml`, which replaced the host's | Only `init` packs that file (`cluster/src/hosts.rs`) |
| Of two newcomers whose packs were copied in the other order, one was neither stopped by `down` nor started by `up` | Each pack has the plan of its moment | A newcomer's entry also lies in its own directory, as `site.json`, and a host's plan takes it from there (`Plan::load`) |
| A newcomer without a trace of its own could not start | It took its leaver's, which lay outside the basin and was not packed | It gets a copy, as the founders do |
| `swap`, run twice with nobody starting the newcomer, unseated a live station. With two of five down, every epoch was missed | The pack was taken as proof that the newcomer ran | None: see below |

**Tests.** `a_newcomers_pack_leaves_the_hosts_flood_stages_alone`, `a_host_starts_and_stops_every_newcomer_in_whatever_order_their_packs_came`,
`a_newcomer_takes_a_copy_of_its_leavers_trace_to_its_host`.

**Still open: the fourth.** The first fix had the newcomer answer over HTTP. A tester of the fixes showed that `swap` then failed wherever no station can be reached from outside,
which the contract allows, so it was undone. A refused connection proves nothing either, since a firewall may refuse. What is left to try is for the witnesses to say that the newcomer has called:
they take no call from a key that no roster names, so that changes the transport. `r1_no_roster_seats_a_station_that_nobody_has_started` is expected to fail.

**Cost.** A host that an earlier pack was copied to should have its `residents.toml` checked.
