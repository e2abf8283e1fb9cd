# Bug 1130: the page passed over what brackets proved

**Found by** an independent test of the web pages.

**How it showed.** It gave the all clear of an earlier flood, drew a flooding river narrow and without a direction, and lost the level when the relay died. It kept a warning that the feed had ended, with no word of why.

**Cause.** Only the stage went by the relay's course. The rest went by signed readings.

**Fix.** The relay's word also has the all clear's time, the bracket and its direction. A bracket still lifts no warning that the browser has checked, since one lying relay could then lift it, so the page explains the difference.

**Tests.** `interop/test_page_brackets.py`.

**Cost.** Up to four more reads of reports for each answer, while no level is signed.
