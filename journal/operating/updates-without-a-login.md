# Updates without a login

## The problem
An upgrade was three commands at each site and two at the desk: 960 logins and 4,800 commands for the brief's basin. The documents said that nobody needs a way in to a station, and the runbook needed one.
A remote shell was ruled out, since one login to 16 stations is a reach's key.

## The options
| Option | Why not, or why |
|---|---|
| `unattended-upgrades` with apt's phasing | It restarts nothing and tests nothing. Phasing goes by a hash of the machine's id, so it bounds no reach's share |
| Carry the program over the witnesses' links, by an order | New messages, and a second way to check signatures, in the code that must stay small |
| Install, restart, and install the old package if the station is not heard | It needs the old package, which dpkg does not keep. A power cut between the two leaves the bad release installed, with its own script in charge |
| **Run the release on trial from `/run`, and install it afterwards** | Chosen. Going back is a restart, and a power cut does that by itself. The new unit is tried too |

The desk's controls are two fields of the signed index: which stations take the release, and when it was published. So nothing new listens, and apt does all the checking.
The source is kept out of the system's apt, or any `apt upgrade` would skip the trial.

The verdict comes from the witnesses' reports, read by the program that was running before. The new program must read them too at the end, because it will judge the next release.
A failure reaches the desk as a warning of the station. Without that, the first failed trial would have needed the login that this was to spare.

## The trial
`interop/packages/test_updates.py` ran in a booted Debian 12 container, with the packaged units, six stations and one witness, a period of 2 s and trials of 40 s. One station was offered a release under a stranger's key, a package that had been swapped, and a release while the reach had no margin. It took none of them.
It went back from, or refused, a program that fails its check, one that exits, one that hangs, and a unit whose sandbox has no network. It then installed a good release, and the earlier one again. All 119 epochs of that span were signed. After a reboot in the middle of a trial, it ran the installed release and said why.
A reach of 30, a real radio, `https` and a change of wire format were not tried.

Three first guesses were wrong:
- The update's unit was ordered after the station's. When it was stopped in a trial, the station's restart waited for that stop, for 90 s.
- The script went back in a trap on its exit. systemd signals every process of a unit, and in one run that killed the trap's own command, so the release stayed on trial. `ExecStopPost` now goes back, which also covers `SIGKILL`.
- A trial demanded that the reach sign. So a reach that a release had stopped could never go back: [the account](an-agency-tries-it.md).

## What it does not do
A trial shows ten minutes. A release that fails later, or that only withholds its signature shares, is bounded by nothing but the operator's steps. The script does not refuse `'*'`, since the last step of every rollout is that.
