# Bug 2080: a mistyped stage lifts the warning on the residents' page

**Found by** an independent test of the web pages.

**How it showed.** The river stands at 6.50 m, under an extreme warning. The stages get a zero too many, and the relay reloads. The feed and `/alerts.html` say that the warning stands. The reach's page, open or new, has no warning and says "Below flood stages". residents.md says that a mistyped stage ends no real warning, and that the page and the feed go by one stage.

**Cause.** `Given::own_alert` keeps a graver warning by former settings (`outranks`). `Reach::stage` and `Reach::readings` in `page/mod.rs`, and `course.js`, know only the present stages.

**Fix.** `Reach::held` in `page/held.rs` gives the gravest warning that stands in the feed, if the feed's own readings and the present stages give a lesser one. Every page shows it with its own name and advice, as the relay's word, until it expires. To show the feed's warning always would have held back each all clear, since the page may be a step ahead of the feed.

**Test.** `test_a_mistyped_stage_lifts_no_warning_on_the_page`.
