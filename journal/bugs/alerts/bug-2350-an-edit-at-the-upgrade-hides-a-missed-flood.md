# Bug 2350: an edit at the upgrade hides a missed public flood

**Found by** an independent test of the notices.

**How it shows.** A relay of 0.3.0 is stopped, and a flood comes and goes. The relay is started with the new program, and with `hysteresis_mm` changed from 100 to 90. The agency hears of the `notify_only` crest, but gets no alert of the public flood. Without the edit it gets both. That breaks P131. The runbook's new rule names no such exception.

**Cause.** Data format 10 has no edition, so `unknown_until_ms` hides every public change before the start, whatever was edited.

**Fix.** None yet. To try: post those changes by the new settings, as is done for the `notify_only` stages. Or have the upgrade's runbook keep edits apart from it.

**Test.** None yet. It needs the program of 0.3.0.
