# Bug 131: one swap wiped the wrapped parts of a witness that was down

**Found by** a tester of the core, on real processes.

**How it showed.** A witness was down for a new sharing, so its parts lay wrapped with the others. Two of five stations lost their disks, and another witness was swapped.
When all were back, two parts of each share were left. A third station died, and the reach never signed again. Nobody lied, and no witness lost a disk.

**Cause.** Wrapped parts were kept for the newest two sets of witnesses. One swap makes two sets.

**Fix** (K5, `log/admission.rs`). The rule of [bug 132](bug-132-old-part-wiped.md): a part goes only on signed proof. A wrapped one stays until its sharing is erased, or a roster removes its keeper.

**Cost.** Wrapped parts stay longer, and new witnesses are given them too. Each still opens only to its keeper's identity, and then only to its station's.

**Tests.** In `adversary/tests/kept_parts.rs`, `k5_a_wrapped_part_waits_for_its_keeper_…` fails without the fix. `k5_a_wrapped_part_goes_with_its_keeper` guards the other side.
