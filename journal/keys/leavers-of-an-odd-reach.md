# Leavers of a reach of odd size

**The problem.** A sharing bears `threshold - liars - 1` unwiped disks of leavers. That is one for an even number of stations, and none for an odd number, but O6 always allowed one.
So in a reach of five, a dead station was swapped with no word from the operator, and its disk with two liars was the key.

| Option | Result |
|---|---|
| The leaver wipes its share before it leaves | The honest stations that stay are then one short of the threshold, so the liars could lose the key for good |
| Every swap needs `guarded` | The operator would say it of running stations, where it is untrue, and it would then mean nothing |
| An unguarded leaver must be running | Chosen. It is an honest holder until the erasure, in which it wipes its own disk. It signs that it is ready, as the newcomer does |

**What is left.** A leaver that dies between its swap and the erasure keeps its share, and nothing can prevent that. Its disk must then be locked away or destroyed.
