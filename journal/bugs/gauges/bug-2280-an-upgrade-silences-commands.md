# Bug 2280: the upgrade silences every command that makes a file where it runs

**Found by** an independent test of the fix for bug 2140.

**How it showed.** Four stations of 0.3.0 ran a command that writes `new.csv` and renames it, in the default `dir`. Each logged `ready for wire format 13`, and the order was enacted.
Every later epoch was missed, with all stations `no-gauge`: `cannot create new.csv: Permission denied`. There is no way back from a wire format, so each site needs a login. With the program from before the fix, two epochs were missed.
`sqlite3` fails likewise on a logger's database in WAL mode, even for a `SELECT`. So does reading `s01.csv` beside an identity named `s01.key`.

The manual of 0.3.0 allows all three, and its unit makes the station's directory the only lasting one that a command can write. The changelog says to leave each `[sensor]` as it is, and does not mention the confinement.
By the code, the old unit's filter refuses Landlock until the station next restarts. A packaged station would then fail at that restart, which a power cut can bring to a whole reach. That was not run.

**Cause.** The confinement gives no right to make files in the station's directory. `basin check` prints a note for every command that runs there, and returns 0. Readiness and the update script go by that status.

**A fix to try.** Have `check` run the command once, confined, and if that fails once more unconfined. It fails if only the second works, so the order waits with `not ready for wire format 13`. A command may hold a serial port that the station is using, so a surer way is to confine only where the configuration says so, which `join` then writes. Add a step to the changelog in either case.

**Test.** `test_known_issue_a_command_with_a_scratch_file_works_or_fails_the_check`.
