# Three faults of the feed that stay

Each was tried, and each attempt is a commit that the next one removes. CAP ends a message only by its name or its expiry, and all three come from that.

## A message that the second relay never hears of

A consumer holds one relay's own warning, and changes to a relay that does not know its name.

"End a peer's warning without a message of one's own" had a relay always ask its peers, and give an all clear for any unexpired warning of theirs while its own river is calm. That ends the warning if the second relay has seen no flood, but has reached the first.
It also lets one lying peer make an honest relay publish a real all clear on any calm reach, and post it to the agency: `a_peers_word_alone_makes_a_relay_publish_nothing` fails. And it costs a request a second for each reach and peer.
It gains little, since a relay that reaches its peer copies the flood's readings, and then has a message of its own and asks.

If the first relay was never reached, the name holds a hash of a time and of references that only that relay knew. `known_issue_a_warning_ends_though_no_other_relay_has_ever_heard_of_it` still failed.

## One identifier with two signatures

"Hash the reading's signature into an alert's identifier" gives each text its own identifier. But a relay then cannot name the warning of a relay that holds another signature, and that warning outlasts its flood: `a_relay_ends_the_warning_of_one_that_holds_another_signature_of_its_reading` fails, which is bug 337 again.

A message can have only two of these: it carries the signature, its identifier fixes its text, and a relay that has not seen it can name it. To drop the signature would leave a consumer nothing to check. Two valid signatures of one reading mislead nobody, so the second is given up.
The test is `known_issue_two_signatures_of_a_reading_give_no_identifier_two_texts`.

## A message from a fast clock

"Let an alert expire by the counted time alone" keeps every message to 90 minutes. But the clock may be right, after a long stop in which the reach fell silent. Every renewal has then expired before it is sent, and a flood has no warning: `an_unconfirmed_clock_dates_no_renewal_ahead_and_lets_no_warning_expire` fails.

Until somebody tells the time, the relay has received the same in both cases. What could be mended is the time after that, which is [bug 2522](../bugs/alerts/bug-2522-a-fast-clocks-warning-was-kept.md).
The test of the rest is `known_issue_a_fast_clock_makes_no_message_last_over_90_minutes`.
