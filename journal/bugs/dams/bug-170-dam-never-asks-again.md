# Bug 170: a dam never got a reading that its source had called `unknown`

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A relay got each reading 6 s after its tick, so its stream said `unknown` first. The relay's `latest` was still good, but the dam's level was 51 s old, with quality 2.

**Cause.** The dam asked for `latest` only when it opened a stream.

**Fix.** After an `unknown` it asks twice a second, until it has that epoch or the next event comes (`dam/src/source.rs`). The answer is checked like any other reading.

**Broken, and mended.** At first it took no answer older than that epoch. A tester of the fix set the source's clock 13 s ahead, so that every answer was. It now takes each that is newer than the last.

**Test.** `test_a_reading_that_its_source_gets_after_saying_unknown_is_taken`. Both testers' cases pass.

**Cost.** Those requests, for each reach and source, while a source says `unknown`.
