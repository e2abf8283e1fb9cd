# Bug 402: taking orders back had gaps

**Found by** an independent test of the fixes to orders.

**How it showed.** A failed swap said that its step was cancelled, though a later list or an interrupted run kept it. Its withdrawal also signed a finished `retire` again. An older plan brought a cancelled swap back, and a late cancellation of a `retire` returned 0.

**Cause.** The withdrawal was made from the list before the command. The sender looked only at the steps that a list cancels.

**Fix.** The withdrawal is the live list without what the command asked for. A plan also records what it repeats and which sharing it spares, and the sender checks both.

**Tests.** In `authority/draft/tests.rs`: `a_failed_command_…`, `an_older_plan_…` and `a_cancellation_that_comes_after_…`.

**Cost.** None.
