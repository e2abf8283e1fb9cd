# Bug 105: no share was given while a swap waited for its date

**Found by** a reader of the key's rules, and by a tester of the core on real processes. A tester of the keys broke the first fix.

**How it showed.** A swap was dated ten minutes ahead, and its newcomer was not running yet. A station that had never held the newest share got none in the minute that is promised.
With 2 of 5 stations then stopped, every epoch was `unknown`. An order may be dated a day ahead.

**Cause.** Under a new roster nobody pleaded, and no plea was heard, since that roster's own sharing was coming. But that one waits for the newcomer's key or for the date.

**The first fix** heard the plea, and dealt to the coming roster without its newcomer. The leaver then had only the old sharing, and the pleader only the new, so the reach stopped as before. Nor could the leaver plead.

**Fix** (K2, K3). While the date is over three epochs away, a plea or a failure causes a plan for the roster in force. Its leaver posts keys and pleads like any member, and waits as long between pleas.
Nearer to the date there is no such plan, so liars cannot hold up an ordinary `swap`. A dealer deals to the roster in force only under a record that names the newest, and not after the date.

Such a sharing is like any that was made just before the order. It is confirmed by the same 30, and the coming roster's first erasure covers it.

**Tests.** `k2_the_roster_in_force_bears_its_faults_while_a_swap_waits`, `k2_a_leaver_waits_between_its_pleas_like_any_member` and
`k2_a_plea_is_heard_while_a_swap_waits_for_its_date_and_its_newcomer`, in `adversary/tests/attacks/late_shares.rs`.

**Cost.** A leaver, even a stolen one, is dealt new shares until the date or its newcomer's start. All witnesses must be of one build, though no format changes.

## A newcomer that is started and then stopped (fixed)

**How it showed.** Once the newcomer had started, the coming roster had its sharing, and every later one was of that roster: the leaver was dealt no more.
If the newcomer was off again before the date, and a station that stays had no older share, the reach bore one fault less.

**Fix** (K2, `rosters_to_serve`). While its date is over three epochs away, a roster that drops a station is dealt to only once all 30 have confirmed the newest sharing.
That sharing then serves until the date, whoever loses a disk. Until then a plea is served under the roster in force.

**Not taken.** Dealing to the roster in force once more would put a sharing of an older roster after one of a newer. Its erasure would drop that one from the log, though its holders would keep their shares (K6).

**Cost.** While a station is away or withholds its confirmation, the newcomer's sharing begins three epochs before the date, as in an ordinary `swap`. A plan that liars have pleaded for just before must end first.

**Tests.** `k2_a_newcomer_that_is_off_again_before_its_date_costs_no_reading` was expected to fail. It waited up to a minute for the newcomer's share, and now lets the newcomer run for that minute.
`k2_a_station_that_stays_away_keeps_no_newcomer_from_its_share_by_the_date` guards the other side.
In both a station has not confirmed, so the newcomer waits. `k2_a_newcomer_that_is_dealt_a_share_and_then_switched_off_costs_no_reading` has one that is, since all have confirmed.
A station then loses its disk and three of seven stop, and the reach signs on, before the date and across it.
