# A pleader that stalls

**The fault is open.** The `plead` liars take turns from the lowest seat, and the lowest seats also cheat as dealers. The witnesses ignore a convicted dealer's plea, but only their next record says that it is barred.
So if the next pleader has just been convicted, it pleads in vain for ever, and the others wait for it. With seed 0 and the liars in the first seats, the gang forces one sharing in 16 epochs. Release 0.2.0 does the same.

It showed in a count of messages by kind, in which a pleading reach looked like a healthy one.

| Change to `liar/plead.rs` | Result |
|---|---|
| Skip convicted liars | None, since stations are not sent the complaints |
| Take turns from the highest seat | Seven sharings in the same run |

With the second change, `k2_pleading_liars_make_no_epoch_late_on_shared_processors` has 5 of 12 epochs late on a fortieth of a processor, and still none on a thirtieth. The other long tests of pleas were not run to their end.
So that test passes today against a weaker gang than it names, and the costs that were measured among `plead` liars may be too low.

The change is not in, because the test's limit should be met and not moved. A sharing is about 7,000 messages among five witnesses and 30 stations. Most are offers, requests and receipts for small posts, which could be sent at once.

**The test** is `known_issue_pleaders_go_on_forcing_sharings_after_one_is_convicted`. With seed 0, 30 stations and the liars in the first seats, the gang stalls on cellular links when no witness lies.
On local links, or beside a lying witness, it forced four or five sharings in 16 epochs.
