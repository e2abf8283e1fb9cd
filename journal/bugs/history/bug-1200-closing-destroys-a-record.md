# Bug 1200: a closing destroys a station's record of an outage

**Found by** an independent test of the core.

**How it showed.** The stations saved a crest while the witnesses were away, and then lost power. The reach was closed. They came back just after its date, well within the day that the runbook allows.
They signed the last page and erased their identities, and the command returned 0. No server ever got a report of the crest. One station that is alone in being away loses its record in the same way.
That breaks P123 and P13: the stations were neither destroyed, emptied nor swapped out. With the station back before the reach comes to rest, the relay gets its crest.

**Cause.** `is_over` in `crates/protocol/src/node/closed.rs` does not ask whether the record is empty, and a witness at rest ignores `LateReports`.
By the code, a station that is in touch loses the rest of a long record too, since it sends twelve entries an epoch and rests 24 epochs after the date.

**Fix.** Witnesses at rest answer greetings and take late reports. A station erases its shares as before, but keeps its identity until three witnesses have saved its record, or for a day. It drops the entries from the closing on, so the closing bounds the record and no word on the time is needed.

**Test.** `test_a_station_that_is_back_after_a_closing_gives_its_record` in `interop/test_records_and_clocks.py`.

**Cost.** Such a station's identity lasts longer than its shares. The record is lost if the reach's witnesses have all been replaced.
