# Bug 1040: a closed reach split the next change of wire format

**Found by** an independent test of the operator's tools.

**How it showed.** A reach was closed, and two witnesses were replaced. On the order only those two changed, and the open reach signed nothing.

**Cause.** A witness waited for the order in every reach that seats it, and a closed reach takes no order.

**Fix.** It waits for a closing reach only until the last page, or six epochs past the closing. The running release decides this, so the new program also tells a witness of format 12 that it is not ready while it has a closed reach. [The options](../../operating/closed-reaches.md#upgrading-from-wire-format-12).

**Tests.** `test_a_closed_reach_holds_up_no_change`, `a_witness_of_wire_format_12_is_not_ready_while_it_has_a_closed_reach`, and with the released program `test_a_basin_of_wire_format_12_upgrades_beside_a_closed_reach`.

**Cost.** From format 12, each witness of a closed reach needs one restart before the order.
