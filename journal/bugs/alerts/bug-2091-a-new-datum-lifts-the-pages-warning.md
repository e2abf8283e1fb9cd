# Bug 2091: a change of datum lifts the page's warning while the river is within the hysteresis

**Found by** an independent test of the web pages.

**How it showed.** A warning stands, and the river has fallen to 50 mm below its stage. The datum changes, and the relay has stages for it. The feed's warning carries on, as residents.md says. The page, open or new, says "Below flood stages". At a higher stage it shows the stage below.

**Cause.** `Given::own_alert` carries the stage over by its name (`is_converted`). The page goes by `Course::within` the new datum's epochs, none of which has raised the stage.

**Fix.** As for [bug 2080](bug-2080-a-mistyped-stage-lifts-the-pages-warning.md): the page shows the feed's standing warning as the relay's word.

**Test.** `test_a_new_datum_lifts_no_warning_in_the_hysteresis`.
