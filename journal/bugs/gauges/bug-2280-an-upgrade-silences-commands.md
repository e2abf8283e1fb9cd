# Bug 2280: the upgrade silences every command that makes a file where it runs

**Found by** an independent test of the fix for bug 2140.

**How it showed.** Four stations of 0.3.0 ran a command that writes `new.csv` and renames it, in the default `dir`. Each logged `ready for wire format 13`, and the order was enacted.
Every later epoch was missed, with all stations `no-gauge`: `cannot create new.csv: Permission denied`. There is no way back from a wire format, so each site needs a login. With the program from before the fix, two epochs were missed.
`sqlite3` fails likewise on a logger's database in WAL mode, even for a `SELECT`. So does reading `s01.csv` beside an identity named `s01.key`.

The manual of 0.3.0 allows all three, and its unit makes the station's directory the only lasting one that a command can write. The changelog says to leave each `[sensor]` as it is, and does not mention the confinement.
By the code, the old unit's filter refuses Landlock until the station next restarts. A packaged station would then fail at that restart, which a power cut can bring to a whole reach. That was not run.

**Cause.** The confinement gives no right to make files in the station's directory. `basin check` prints a note for every command that runs there, and returns 0. Readiness and the update script go by that status.

**Fix.** A command is confined only where its configuration says `confined = true`, so those of 0.3.0 run as before. `basin join` writes that for a new station whose command has a directory of its own.

| Option | Result |
|---|---|
| `check` runs the command, and fails if it works only unconfined | Rejected. The station may be using the command's serial port, and one run does not show a file that is made once a day. The old unit also hides Landlock from that run |
| Run a command unconfined after it has failed confined | Rejected. A hostile command need only fail once |
| Confine every command that has a `dir` of its own | Rejected for stations that run already. Such a command may still make a file in the station's directory |
| **A setting, which `join` writes** | Chosen |

**Cost.** Bug 2140 stays open at an upgraded station until its keeper sets the key, and at a new one whose command runs in the station's directory. `basin check` and the log say so.

**Tests.** `test_a_command_with_a_scratch_file_goes_on_working` and `test_join_confines_a_new_command_that_has_a_directory_of_its_own`.
