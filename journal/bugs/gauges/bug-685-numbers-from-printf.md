# Bug 685: two of C's spellings were misjudged

**Found by** an independent test of the connectors.

**How it showed.** A trace written with `%.3f` worked until the river fell under 1 m. Seconds written with `%e` were rounded to 1,000 s and taken, which gave 5,000 mm for 1,000.

**Cause.** Each level was judged alone. Seven digits were always taken for R's exact spelling.

**Fix.** A level such as `1010.000` settles the meaning for its whole trace. A spelling that is no shorter than plain digits is not R's.
`1.79904e+12` is still refused, though R means it exactly, since C writes the same for a rounded time.

**Tests.** `a_level_of_four_digits_shows_that_the_others_have_decimals`, `a_time_that_was_rounded_is_refused`.
