# Two fixes for gauges that were built and removed

Each mended its expected failure, and stopped a station that works today. In both, the faulty station and the sound one see the same input.

## An odd fault code proves a wrong byte order

With the wrong order, the code 0x8A01 reads as 394 mm, and as nonsense in the other order. The station saves that as a check ([bug 1422](../bugs/gauges/bug-1422-a-fault-code-proves-a-wrong-order.md)).

**The attempt** (commit "Let no single value prove a Modbus gauge's byte order"). Such a clear value counted only once the next different level was clear too, or within 100 mm of it. The waiting value outlasted a restart. `test_known_issue_an_odd_fault_code_proves_no_wrong_order` then passed, and so did all tests of gauges.

**Why it failed.** A right gauge that stands at 1,000 mm and then steps to 4,500 and 5,700 mm was never checked, and 5,700 mm is another level when swapped. So the whole reach withheld the flood, and `test_a_missed_crest_is_told_though_its_stage_is_raised` failed. One clear value and then a leap is also all that the wrong station sees: 394, then 3,076 mm. A gauge that measures rarely can leap so, and that is likelier than a wrong order, no check and an odd code together.

An order that was wrong before the upgrade has no fix either. The release saved no check, so to demand one would silence the right stations with it.

## A logger that is called a trace

**The attempt** (commit "Try to withhold a trace that grows ahead of the clock"). A recording gave no level while rows were added at the clock's pace, over a minute ahead. The pace spares a slow copy. `known_issue_a_logger_that_is_configured_as_a_trace_gives_no_old_level` then passed, and so did the other tests of replays.

**Why it failed.** A program may write a recording two minutes ahead of its time, and the release's manual says that the station replays it. That station fell silent from the third row: `a_recording_may_be_written_ahead_of_its_time`. It sees the same writes at the same times as one whose logger's clock is two minutes fast.

A logger that is dead at the station's start leaves the bytes of a recording, whose last row must hold. So only the configuration or the mark of `basin join` can tell the two kinds apart.
