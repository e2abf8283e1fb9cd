# Bug 599: `dpkg --configure` recorded a version whose program did not run

**Found by** an independent test of the operator's tools.

**How it showed.** After a failed installation had put the old program back, a second `configure` succeeded. It also kept the old program as that of the new wire format.

**Cause.** The script tested the program in place, which was the old one.

**Fix.** It notes that it has put the old one back, and fails until another is unpacked.

**Tests.** `a_package_whose_program_does_not_run_is_never_configured`.
