# Bug 1910: witnesses whose links carry half of their packets sign almost nothing

**Found by** `scripts/bench-overload --reaches 24 --short-of link --times 2 --epochs 16 --busy 0.75`.

**How it showed.** 2% of the capacity was on time, and nothing in the six epochs after the links were back.

**Cause.** Loss bred traffic: in the second epoch a witness was offered 22,000 packets, where its link carried 1,000. Connections ended within ten seconds, so no notice of parking arrived, and knocks and dials kept the link full.
And a late epoch takes six times the packets of a timely one, so three late reaches fill a link that has room for twelve.

**Fix.** A witness tells a full link by the holes among its packets' numbers, has both ends of each connection hold back, and parks nearly all reaches until the link has emptied. [The design](../../speed/a-full-link.md) has the figures.

**Tests.** `crates/node/src/parking/link/tests.rs` and `crates/transport/tests/simulated/full_link.rs`.

**Cost.** Two flags in a datagram's header. No bulk message moves while the link counts as full.

**Left.** Less than half of the capacity is on time, the first three epochs are lost, and the reaches take minutes to return (`known_issue_every_reach_is_served_within_six_epochs_of_a_links_return`). A witness that starts behind a full link has no calm to compare with, and may have too few connections to see the loss.
