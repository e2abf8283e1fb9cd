# Bug 2740: words beside a second column of levels void the rest of a logger's file

**Found by** an independent test of the rule for a logger's lines of words.

**How it shows.** Under `seconds,level_mm,max_mm` the rows go from `1000,1004` to `1010,1014`. Between them stands one harmless line: `Site visit, cleaned sensor, all well`, or `,Avg,Max` below a repeated header, or the bad row `1799579660,ERR,ERR,no echo`, or the sound row `1799579660,1000,1004,WARN,battery,door`. No later row counts until the next header. A ripple on a calm river does it too. traces.md says that a bad row costs that row alone. Before commit 999e4bdf and the one before it, all four files were read. Of 1,750 drawn files, 94 harmless ones are newly withheld, and none is newly read.

**Cause.** `have_changed` takes `Look::Undated` for a header if either number is nearer to the last value of the other, with no margin. Two sensors of one river do that whenever it rises by more than their difference. And `look` seeks the time only in the end of a line, so a dated row that is wider than the next counts as undated.

**Fix.** The earlier code is back in place of [the rewrite](../../gauges/a-short-rule-for-loggers.md#why-it-was-undone).

**Test.** `test_words_beside_a_second_level_cost_no_later_row`.
