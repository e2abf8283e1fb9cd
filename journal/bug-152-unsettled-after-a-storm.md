# Bug 152: five epochs stayed `unknown` after a storm (open)

**Found by** the simulator, on one of 2,461 fresh seeds from 41000000, on 8ea08ce. Those had 179,533 epochs, and no other breach.

**How it showed.** Six stations and four witnesses ran on `field` links, through a storm. Two stations and one witness were silent liars.
30 s after the network had healed, no node had an outcome for epoch 360008831, and the witnesses were still asking each other for it and the next four. No answer was wrong.

**Cause.** It has not been traced, and no fix has been tried. It may be what is left of [bug 124](bug-124-lost-lock-beside-the-dead.md). `basin-sim replay 41001650` shows it.

**Test.** `every_epoch_is_settled_after_a_storm_beside_a_silent_witness` runs that seed, and is expected to fail. Any change of timing may make it pass without mending anything.
