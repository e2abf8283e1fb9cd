# Bug 1941: after a day's outage, witnesses with room parked reaches (partly mended)

**Found by** running the scene of [bug 1780](bug-1780-backlog-crowds-out-readings.md) again under the new rule for the places. Five witnesses on one core parked 19 of 32 reaches, and 191 of 448 readings were late from the sixth epoch on.

**The wrong guess** was that the rule only counted badly. The log of its reviews showed that the threads really were behind, with little of their time in bulk turns.
The reaches came back two in an epoch, in the order of their ranks. The profile was flat, with a third of the core in answers to the relays.

**Causes and fixes.**

1. Each relay asked each witness for the outage's reports 40 epochs at a time, without a pause: 27,000 questions for a witness. It now passes over the hours that the witness has no file for.
2. Only the signing of a blank page was bulk work. Every witness then checked and recorded it in an epoch's turn. Reaches now rest between two steps, by the room that is left (`parking/backlog.rs`).
3. The time of bulk answers counted as the reaches' cost, and as supply in use. It is now left out.

| With | Late or lost, of 448 | Most parked |
|---|--:|--:|
| Fixes 2 and 3, and that of [bug 1940](../serving/bug-1940-a-dead-witness-was-dialled-by-every-reach.md) | 176 | 11 |
| And fix 1, in three runs | 28, 14 and 57 | 0, 0 and 14 |

The scene allows 22, so it still fails more often than not. Builds ran on the relays' and stations' cores meanwhile. Fix 1 was not measured alone.

**What is left.** Greeting the peers and closing the outage are urgent work, which fills the core for the first five epochs or so. If that outlasts the rule's patience, the witnesses park.

**The niceness of bulk answers stays,** since they still took a fifth of the full core before fix 1. It was not measured after that.
On that core a witness answered `/healthz` within 0.3 s, `latest` and a request for reports within 0.5 s, and `status` within 1.5 s. The first `status` after the start took up to 5.3 s.

**Tests.** `it_asks_for_no_reports_of_the_hours_that_a_witness_has_no_file_for`, `l1_the_time_of_a_witnesss_bulk_answers_is_told_apart` and those of `parking/backlog.rs`. None shows what is left.
