# Bug 2540: a cut first row passes though the station knows the last level

**Found by** an independent test of the fix of bug 1306, and listed as a known issue.

**How it showed.** Under `seconds,level_mm,volts`, a power cut left `1799579005,34` and a line end as the first row of the day's file. The station reported 34 mm, five seconds after 3,410 mm. So it did below a new header.

**Cause.** A row was short only beside rows above it under the same header.

**Fix.** A first row is short if it is narrower than its header. It is compared with the last level above it, or with the old file's while that holds.

**Cost.** A logger that keeps only its newest row, and leaves out its last column, has the level before hold for up to `max_age_s` after a fivefold fall.

**Still open.** Each of these files has the same shape as one with the opposite demand, so no rule reads both:

| Expected failure | Its twin |
|---|---|
| `a_first_row_that_is_cut`: `34` alone, at a station that knows no earlier level | `test_whole_rows_without_the_last_column_count`: `3412` alone. To withhold both would silence for ever a logger that keeps only its newest row, which the release reads |
| `a_second_cut_row`: `3410,12`, `34`, `34` | `a_leap_in_a_row_of_a_new_width_costs_no_second_row`: `3400,a`, `340`, `341` |
| `a_whole_short_row`: `3410,12`, `341` | The same bytes, where 3,412 was cut |

**Test.** `a_first_row_that_is_cut_gives_no_level_after_an_earlier_file_or_header`.
