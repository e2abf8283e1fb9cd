# Bug 2240: a closed reach goes with its witnesses, if no relay has it

**Found by** an independent test of the core, as a lead. It was then shown on running programs.

**How it shows.** The only relay is away while a reach signs its last readings and closes. All five witnesses are then replaced. None of the new ones has that reach's spare reports, or its readings.
The old ones still serve both, and a relay would copy them there. But `swap` ends well, and the runbook then has the old witnesses switched off. A backup of a witness has the readings and no reports. That breaks P13 and P122.

**Cause.** A removal waits for the copying of each reach that it is part of (R4). A closed reach takes no order, so it seats no newcomer and holds up no removal.

**An attempt that failed.** The closed reach's charter was added to a new witness, while the old ones ran. After 40 epochs it had neither the reading nor a report, and answered 503. The old witnesses have no link in a closed reach, and the copying of reports waits for the history.

**Fix.** `plan` and `swap` refuse to remove a witness of a closed reach until a relay's receipt covers that witness's reports up to the closing. Receipts used to stop a day before the newest outcome. For a closed reach they now go to its end, once the relay has every outcome.
A dead leaver needs no receipt, if another server has the reach. `despite-lacking-history` skips the check, so a basin without a relay is not stuck.

**Not chosen.**

- A new witness could follow the closed reach over HTTP. It would have to find sources that no roster of that reach names, and the removal in the open reaches would have to wait for it.
- The desk could compare the reports itself. A relay deletes a calm river's after a week while the witnesses keep their last day, so the comparison would fail for good.
- The check could begin only when under three witnesses would stay. That needs more code, and loses a report that only the first leavers hold.

**Cost.** Replacing a living witness of a closed reach needs a relay of this release, or the operator's word. After each start, a relay fetches a closed reach's last day again from the witnesses that remain.

**Not covered.** Offline orders, recoveries and moved witnesses were [bugs 2560 to 2562](../history/bug-2560-offline-orders-drop-a-closed-reach.md). The desk does not know the relays' keys, so it takes a receipt unverified.

**Tests.** `interop/test_closed_reach_and_new_witnesses.py`.
