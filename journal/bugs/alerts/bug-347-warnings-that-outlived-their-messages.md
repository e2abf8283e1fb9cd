# Bug 347: three more alerts were false

**Found by** a second independent test of the clients.

**How it showed.** A reach that lost its stages got an all clear at 6.50 m. A warning outlasted its flood after 16 changes of stage between two polls. A lowered stage was raised by a crest from before the change.

**Cause.** "No stages" was taken for "below the stages". Only one message named each warning, and it left the feed. Turns from before a change of settings fed the hysteresis.

**Fix.** Without stages, a warning is renewed while the river is at its stage, and then expires. An all clear names every unexpired warning that no other message in the feed names. Earlier turns count only if a warning stands.

**Tests.** `a_reach_that_has_lost_its_stages_…`, `the_all_clear_ends_a_warning_whose_successor_has_left_the_feed`, `a_stage_that_is_lowered_to_just_above_the_river_…`.

**Cost.** Some messages have more references.
