# Bug 338: new settings repeated the old stage of a silent reach

**Found by** an independent test of the relay and its clients.

**How it showed.** An exercise became an `Actual` "Major flood" at low water. Lowered stages did not raise "Flood" to "Major flood". After a calibration, a message said that the river had fallen below the stage that it was at.

**Cause.** Stages of different settings were compared by their levels, whatever the status or datum of the old warning.

**Fix.** They are compared by severity. An exercise's stage binds no real message. A message says that the river has fallen only below a stage of the present settings.

**Tests.** `an_exercise_in_a_silent_reach_does_not_become_a_real_warning`, `lower_stages_raise_the_warning_of_a_silent_reach`.

**Cost.** None.
