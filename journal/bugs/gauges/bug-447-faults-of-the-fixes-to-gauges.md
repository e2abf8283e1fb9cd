# Bug 447: the fixes to gauges and files broke what had worked

**Found by** an independent test of those fixes.

**How it showed.** One row added by hand, or a `touch`, made a recording expire. An extra row made a slow logger count as stopped. A logger an hour ahead still gave an old level by default. A commented-out order was carried out. A command's children piled up. A prompt after each SDI-12 answer spoiled the next. Exact times such as `1.799022e+12` were refused. With `bindv6only=1` a node was deaf. On a hung disk a dam logged no alarm.

**Cause.** Each fix guessed from too little: one growth of a file, its last gap, a `#`, an exponent, or a system's default.

**Fix.** A logger must be seen to write twice, its interval is the second longest of 16, and age counts from its own clock. An unquoted `#` row with further cells is refused. Children that hold the output are killed. Text without digits or signs before the address is dropped. Only the spellings of spreadsheets and C count as rounded. The system is asked whether IPv6 sockets take IPv4. The alarm is logged before it is saved.

**Tests.** `sensor::replay::tests`, `table::tests`, `measurement::tests`, `a_prompt_after_each_answer_is_passed_over`, `a_child_that_keeps_the_output_open_costs_no_level_and_is_killed`. The last two fixes have only the finder's scripts.

**Cost.** A recording with `max_age_s` gives no level until near its end, since it looks just like a logger whose clock is ahead. A recording that is extended by hand again and again expires.
