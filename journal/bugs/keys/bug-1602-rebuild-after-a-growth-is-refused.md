# Bug 1602: a rebuild just after a growth was refused for a false reason

**Found by** an independent test of the fix for bug 1012. The last release has it too.

**How it showed.** A reach grew from three stations to seven, and the newcomers were lost before the new sharing. The reach was dark. A list with a `rebuild` row for each lost station, as the runbook asks, was refused whole: `a share that r01-s14 is to inherit was made under a former key of the authority`. There was no former key.
Ordinary swaps with `--despite-old-shares` brought the reach back, but nothing says so.

**Cause.** An added seat is in no sharing yet, so its bequest comes out empty. `fill_in` in `authority/rebuilding.rs` takes that for a missing key.

**Fix.** The bequest of a seat that is in none of its sharings keeps blank keys. The step hands nothing over, and has a rebuild's waits. Drafting the row as an ordinary swap was the other option, but the log could not then go on without stations, and each such swap would wait for a sharing.
The warning about a former key now counts only the sharings that had the seat.

**Test.** `test_newcomers_that_are_lost_just_after_a_growth_are_rebuilt` in `interop/test_dropped_seats.py`. Also `k9_newcomers_that_are_lost_between_a_growth_and_its_sharing_are_rebuilt` and `a_seat_that_no_sharing_has_yet_is_rebuilt_without_a_share`.

**Cost.** As in any rebuild, a dark reach gets no level until the list's last heir is seated (K9, rule 6). If the old stations live, their shares could have signed sooner: six epochs sooner with four heirs. The simulator's judge does not know that rule, so the test allows unsigned epochs in exactly that span.
