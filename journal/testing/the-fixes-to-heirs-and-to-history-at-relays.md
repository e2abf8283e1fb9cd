# An independent test of the fixes for bugs 1600 to 1603

It found bugs 1700 and 1701.

## What held, on real processes, in one run each

- A reach of three with a datum dropped one station and added four in one resize, and lost all seven before the sharing. One list rebuilt the dropped, the staying and the added seats, with tables. The key stayed, and every signed level was on the datum.
- A reach grew from three to seven beside a liar (`worst`), and lost the four newcomers. Only the named heirs were seated, nothing was signed before the last of them, and the levels went on from those before.
- History came back from a relay after outages of 5,000 and 200,000 epochs.

By the code, a blank bequest gives its heir no part, and its step still waits for its station's silence.

## The last two tests of `reseating.rs`, read and not run

They hide no breach of safety. Only `OnTime` is excused, and only between the dates of the first and the last heir. The known issue's test cannot pass by another assertion's panic. But they excuse more than the known issue says:

- `OnTime` also covers a witness that has not marked an epoch `missed`. Excuse only `never signed`.
- The span is taken from the run. Only the limit of `see_through`, a minute and 15 s for each heir, bounds it. Demand about two epochs for each heir.
- The span is excused with one or three old stations lost too, where no test shows what it holds.

## Leads

- A blank bequest is signed, the newcomers come back and get shares, and are lost again before the step is enacted.
- A growth under the last release, and its rebuild after the upgrade.
- `fetch_from` stops at the first page for which no relay answers, and begins at the newest again. A stretch that a relay always refuses would hide all older history.
- `copy_listed` passes over calm files, so step 6 may wait until the leaver has deleted them.
