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

**Left.** The outcomes of a long outage are still copied within the ration, at about 5 KB a second from each witness to a station. So "every outcome within 30 s" does not hold after hours without stations (`h1_stations_have_every_outcome_…`, expected to fail).
And if a liar keeps a reach locking without settling, the locks grow by 1.25 KB an epoch, in memory too, since none may be dropped.
