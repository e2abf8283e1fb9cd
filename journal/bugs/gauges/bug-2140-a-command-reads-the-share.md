# Bug 2140: a gauge's command could read the key share

**Found by** an earlier test, and listed as a known issue.

**How it showed.** `head identity.key` as the command gave a level.

**Cause.** It ran as the station's user, with nothing taken away.

**Fix.** It runs under Landlock. Landlock can only allow, so each run gets a rule for every entry of the directories that lead to a secret, except the secrets. A run that fails is repeated once if those entries have changed meanwhile, since a logger may have replaced its file.

| Option | Result |
|---|---|
| Confine the gauge's thread for good | Rejected. A child shares that thread's confinement, and so may open `/proc/PID/task/TID/mem`, which is the whole station |
| Start `basin` again as a wrapper | Rejected. The liar and the load generator run stations too and lack the subcommand, and the program on disk may be another release |
| **A thread that confines itself, starts `sh` and ends. `sh` becomes the program only after that** | Chosen |
| Let the command make files in the station's directory | Rejected. That right covers everything below, so the command could rewrite the charter and the pinned key |
| Refuse a command where Landlock is missing | Rejected. A station changes wire format inside its old process, under the old unit's filter of system calls, and whole reaches would go dark at that moment |

**Tests.** `a_command_reaches_its_own_files_and_no_secret_by_any_way`, `a_file_that_is_replaced_as_the_command_starts_costs_no_level`, `test_a_gauges_command_cannot_read_the_stations_secrets`, and the gauges of `interop/packages/test_systemd.py`, under the real unit.

**Cost.** A thread and a shell more for each sample. A command can make no new file in the station's own directory, which `basin check` says. Without Landlock the hole stays, and `basin check` says that too.

Since [bug 2280](bug-2280-an-upgrade-silences-commands.md), only a command with `confined = true` is confined.
