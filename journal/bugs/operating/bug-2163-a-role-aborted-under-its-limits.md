# Bug 2163: a relay or witness aborted under a low limit, and did not say why

**Found by** an independent test of the limits, and left open by bug 1783.

**How it showed.** Under a low `RLIMIT_DATA`, a relay aborted within 0.3 s of its start. In 7 of 14 such starts its warning was not in the log. A witness never warned of memory.

| Role and reaches | Failed with | Ran with |
|---|---|---|
| Relay, 1 | 24 MiB, 34 files | 28 MiB, 70 files |
| Relay, 32 | 48 MiB, 96 files | 52 to 56 MiB in use. With 256 files it ran, and was unhealthy |
| Witness, 32 | 56 MiB, 160 files | 80 MiB, 210 files |

Each figure is one start on four cores, with reaches of four stations.

**Cause.** The roles looked at their limits only once every reach was open, and the log is written by a thread of its own.

**Fix.** Both roles state their `Needs`, and one check runs before any reach is opened and at each reload. It refuses a limit under which the role cannot run, and names the figure to set. It warns of a limit that may be too low, and waits until that is written.

**Why it does not refuse at the advised figure.** That figure is for reaches of 30 stations and for clients, and a witness of small reaches has run in a fifth of it. A control group's limit is never refused, since the process may swap.

**Tests.** `a_role_refuses_limits_that_it_cannot_bear_and_names_the_figure` and `a_witness_is_refused_no_limit_within_which_one_has_run`.

**What is left.** Between the two figures a role can still overrun its limit and exit, after the warning.
