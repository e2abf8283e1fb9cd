# The runbooks under systemd

An independent test followed the runbooks and the changelog with the Debian packages of commits 5bd9af3d (0.3.0) and b1f71a11 (0.4.0). The machines were Debian 12 containers, booted by `systemd-nspawn`, on three cores and with their files in memory.
No reading, page or report was lost, and no answer was wrong. It found five bugs, 2100 to 2104.

The main basin was commissioned under 0.3.0 by `basin join`. It had reaches of seven, three and three stations, five witnesses, two relays, a dam and Prometheus, at a period of 1 s.
Before the upgrade it closed a reach, replaced a witness, changed a datum, missed epochs and raised a flood alert. Two stations had machines of their own, and updated themselves.

## The runbooks

| Runbook | Crossed with | What came of it |
|---|---|---|
| commission-a-reach, join-a-site, give-orders, close-a-reach | | Worked, under 0.3.0 |
| The changelog's upgrade, and change-the-wire-format | A closed reach. A witness, a relay and two stations were off for the order | Each open reach missed three epochs. Eleven servers gave the same outcomes and pages as before, the relays the same reports, and the alert kept its id |
| The same | `join` and `backup` with the new program before the order, and going back to 0.3.0 before it | No harm. A restore with the new program was refused, and named the right one |
| The same | A station that was cut off through the order, with a record of format 10 | It changed by itself, and its record reached the witness and the relay that were asked |
| update-stations | From 0.3.0 to 0.4.0, before the order | Installed |
| The same | A station that was off until after the order | [Bug 2100](../bugs/operating/bug-2100-no-update-after-a-missed-change-of-format.md) |
| The same | All first witnesses replaced. A release that hangs, a stop in mid-trial, a rollback, and 0.3.0 offered after the order | Each ended as the runbook says. The later releases were repacked copies of 0.4.0 |
| back-up-and-restore, restore-a-witness | A backup of 0.3.0, and none at all | The witness had every reach within ten seconds |
| The same | A backup that is cut short in a closed reach | [Bug 2103](../bugs/operating/bug-2103-a-cut-restore-hides-a-closed-reach.md) |
| Restoring the authority and the desk | A backup of 0.3.0, after every witness that it knows had been replaced | Orders work. [Bug 2101](../bugs/operating/bug-2101-a-restored-desk-passes-a-backup-without-a-closed-reach.md) |
| join-a-site, for a leaked enrolment file | A closed reach whose witnesses have left | [Bug 2102](../bugs/operating/bug-2102-no-new-enrolment-beside-a-closed-reach.md) |
| replace-a-witness | Five that ran, one of them under 0.3.0, and one that was dead | Worked, in about 10 s each |
| replace-a-relay | A closed reach. A newcomer that starts while all other relays are down | Everything was copied. The lone newcomer failed `/healthz` until it had the closed reach |
| monitoring, alerts, `fleet`, `status`, `may-restart` | All relays down, two witnesses down, a station out | The alerts that were due fired, and those for the stopped witnesses cleared. `fleet --check` failed in the first two cases. Alertmanager and Grafana were not run |
| `basin check` | A file that only root can read | [Bug 2104](../bugs/operating/bug-2104-check-passes-a-file-that-the-service-cannot-read.md) |
| | Every machine killed at once, and booted | All came back with the same history. `audit` passed the calibrated reach and the closed one |

## The fixes of bugs 1881, 1882 and 1984

115 random runs restored a witness from backups of both releases, whole, cut short or killed midway, and from backups of the result. The rosters beside its charter were deleted.
It was started alone 264 times, and asked for a level from after the change of datum. It refused 207 times, and gave the right datum 57 times.
No backup was paused across a change of datum, so of bug 1881 only the record `LacksRosters` was tried.

## A witness of 100 reaches

The reaches had three stations each, at a period of 5 s.

- It restarts itself inside the unit's sandbox, under the same process id. It then held 200 to 335 MiB, and about 115 without huge pages.
- An empty `GLIBC_TUNABLES` in the unit turns that off, and so does `LimitDATA`.
- Restarts by upgrade.md's steps 3 and 4, a kill, a backup and a restore cost no epoch. Twelve reloads straight after a restart stopped nothing.
- Before the order, a witness that restarts hands the setting on to the program of 0.3.0, which then held 233 MiB against 97.
- The change of wire format keeps the process id, and ends on huge pages. It cost reaches up to ten epochs, where three are promised. But 206 processes restarted on three cores that were nearly half busy in calm, and every witness logged a lack of CPU. It was not repeated on more cores.

## Smaller things

- restore-a-witness.md does not say to tell the witness the relays' keys again. It then deletes no old reports, which `basin check` notes and `fleet` did not.
- An order of a wire format waits for enough stations to sign, whatever `without` names. So one dark reach holds up all the reaches of its witnesses. `send` says that it waits for the very stations that are excused, and the runbook's advice for those words is to excuse them.
- Before the order, `fleet` gives the version that runs. So update-stations.md's count cannot show who has installed a release of a new format.
- After going back to 0.3.0, `wire-13` stays, and a node still says that it is ready for the withdrawn program.
- A closed reach that is restored at a new witness is served whole. But `basin export` of that witness with `--keys` goes on past the closing, and fails.
