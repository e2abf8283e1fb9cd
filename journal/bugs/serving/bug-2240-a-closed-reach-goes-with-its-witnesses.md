# Bug 2240: a closed reach goes with its witnesses, if no relay has it

**Found by** an independent test of the core, as a lead. It was then shown on running programs.

**How it shows.** The only relay is away while a reach signs its last readings and closes. All five witnesses are then replaced. None of the new ones has that reach's spare reports, or its readings.
The old ones still serve both, and a relay would copy them there. But `swap` ends well, and the runbook then has the old witnesses switched off. A backup of a witness has the readings and no reports. That breaks P13 and P122.

**Cause.** A removal waits for the copying of each reach that it is part of (R4). A closed reach takes no order, so it seats no newcomer and holds up no removal.

**An attempt that failed.** The closed reach's charter was added to a new witness, while the old ones ran. After 40 epochs it had neither the reading nor a report, and answered 503. The old witnesses have no link in a closed reach, and the copying of reports waits for the history.

**Left to try.** A new witness could follow a closed reach over HTTP, as a node that has left does. It would have to find sources that no roster of that reach names, and the removal in the open reaches would have to wait for it.
Or the desk could refuse to remove the last witness of a closed reach until a relay has signed for all its reports. Receipts now cover only those that are a day older than the newest outcome, which a closed reach's last day never is.

**Until then** the runbook has a step that checks a relay before a closed reach's last witness goes.

**Test.** `interop/test_closed_reach_and_new_witnesses.py` is expected to fail.
