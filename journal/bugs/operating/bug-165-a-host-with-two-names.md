# Bug 165: after a move's pack, `up` started only the moved member

**Found by** a tester of the operator's tools.

**How it showed.** A member was moved to a second address of a machine that had others. At that machine's next start, `up` returned 0 with only the moved one running, and refused the old name as `--host`.

**Cause.** A host's plan names one host, that of the pack which was copied last.

**Fix** (`cluster/src/launch.rs`). A host's directory also stands for the host of each process whose configuration is there, with the address that the plan gives it.
So what is left of a member that has gone to another machine is still not started.

**Test.** `a_host_with_a_second_address_starts_the_members_of_both_and_none_that_has_left`.

**Cost.** None. `--host` still starts the processes of that one name alone.
