# Bug 2062: after a closing, the same `--without` stops every change of witnesses

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b1f71a11.md).

**How it shows.** An operator swaps a witness with `--without r01-s01,r02-s01`. Once r02 has closed, the same command fails with `r02-s01 is of r02, and not of r01`, though it names no reach. A list that adds or removes a witness fails likewise.
Nothing is lost, and the command works without that name. But the message does not say that r02 has closed (P40, P128).

**Cause.** `crates/basin/src/authority/routing.rs` narrows the order to the open reaches, and then looks for each name of `without` only in those.

**Fix.** An order that passes over a closed reach also passes over that reach's names in `without`. A `retire` is still refused, and its error says that the reach has closed.

**Test.** `test_a_closed_reachs_station_in_without_stops_no_swap`.
