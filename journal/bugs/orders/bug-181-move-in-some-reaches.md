# Bug 181: `move` gave a witness a new address in some reaches, and left it at the old one

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** One reach had another authority, or no key yet. `move` signed for the other, failed, and did not restart the witness. That reach then bore no faulty witness, and stopped when one died.

**Cause.** Only the quorum was checked for all reaches first. The key, the last roster and the clock were checked in each reach while the others signed.

**Fix** (`basin/src/authority/amend.rs`). All of those are checked in every reach before any signs.

**Tests.** The two `r1_no_reach_moves_a_witness_while_…` in `basin/tests/cli/moves.rs`. In both of the tester's cases nothing is signed now, and the reach outlasts the dead witness.

**Cost.** One more question to each reach. With two authorities, one of them must use `order move`. A reach that fails between the check and its signature still leaves the move half done, until the command is run again.
