# Bug 37: after a long outage nodes stayed out for minutes

**Found by** the reviews of the last release.

**How it showed.** After a power cut of six hours, stations were out for 29 epochs. And a witness that could not settle anything remembered every vote that it had cast.

**Cause.** No page is signed in an outage, and a greeting walked every epoch since the last page before the node took part. Votes were forgotten only when their slots closed.

**Fix.**

- A station asks only about the last 72 epochs.
- A witness votes on new epochs after the first part of a quorum's answers. Only older epochs wait for the rest.
- It skips what it holds, and the peer skips what it knows nothing of. The greeter stops a window past its own present.
- A vote is forgotten eight periods after its round, when no round that it could bar is still running.

**Tests.** In `adversary/tests/long_outages.rs`, `h2_stations_sign_again_…` (the review saw it fail on 6cf2866) and `c5_h2_every_node_is_back_within_two_epochs_of_a_blackout_of_days`.
In `protocol`, `c5_a_long_answer_about_the_past_holds_up_no_vote_on_the_present` and `c5_a_witness_remembers_no_more_votes_as_an_outage_goes_on`.

**Cost.** None in format or protocol.

**The pages came late,** as the promise check found in `long-outage`: 66 of 120 after 32 s. And a station got the outcomes of hours without stations one proof at a time, within its ration.

The log settles one record in a round of 8Δ, and a record held one page. Now it also settles the blank pages that follow, up to 255 (K7). Each follows from the one before, so the record holds only their number.
Stations take those misses from the record, as they did for one page. They still check each page against their archives, and sign in turn. Attacks on the fix changed three things.

- Pages would have used up the shares that a station gives a coordinator in an epoch, and left none for the reading. They have an allowance of their own. A coordinator takes up 32 in a period, and waits for the open epoch.
- A node that was behind chased the page that was being signed, and fetched nothing older. That page has a search of its own.
- A signed page displaces the proof of its misses, so a node that came a minute late had hundreds of pages to copy. It asks for eight blank ones at a time, and paces them by their true size.

**Tests.** `h1_stations_have_every_outcome_…` was expected to fail, and passes. New are `k7_the_pages_of_a_blackout_of_twelve_hours_…` and `k7_blank_pages_go_on_…`, and `k7_a_page_is_blank_only_…` and `k7_a_blank_page_is_settled_only_…` in `protocol`.

P49 now holds in `long-outage`. In the simulator, at the defaults, 30 stations sign about 25 pages an epoch and miss no reading, with no liars or with 14 of the worst.

**Cost.** A new kind of record, within version 6 of the messages. Older records and all pages keep their bytes. A lying coordinator can have about 2.5 times as many shares of a station in an epoch.

**Left.** The contract asks for a page for every 72 epochs, and each needs its own signature. So no pace is enough for every outage: a day's pages take about a minute (`k7_the_pages_of_a_blackout_of_a_day_…`, expected to fail).
The next record waits for them, so a station that was down for over 255 pages, while the witnesses ran, gets the later outcomes as late.
And if a liar keeps a reach locking without settling, the locks grow by 1.25 KB an epoch, in memory too, since none may be dropped.
