# Bugs in gauges, calibration and scorecards

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [23](bug-23-false-verdicts.md) | One lying witness could bend the scorecard | A [limit](../../../docs/known-issues.md) |
| [78](bug-78-paused-station-frozen-gauge.md) | A paused station reported a frozen gauge's old level | Fixed |
| [130](bug-130-leavers-scores.md) | A swap that was still to come dropped its leaver's scores | Fixed |
| [171](bug-171-lost-reports.md) | A gauge that lost one report in six was never judged | [Fixed](../../gauges/scoring-by-medians.md) |
| [172](bug-172-flipping-gauge.md) | A gauge that flipped between two wrong levels was sound | [Fixed](../../gauges/scoring-by-medians.md) |
| [175](bug-175-sound-gauge-flagged.md) | A sound gauge is flagged after a jump of the river, or after two glitches | [Fixed](../../gauges/scoring-by-medians.md) |
| [189](bug-189-held-glitch.md) | One glitch of a gauge that measures seldom got it flagged | [Fixed](../../gauges/scoring-by-medians.md) |
| [191](bug-191-rows-that-vanished.md) | Rows of a CSV file vanished | See the entry |
| [192](bug-192-several-readers-of-numbers.md) | Ordinary numbers were refused, and rounded ones taken | See the entry |
| [193](bug-193-a-parity-error-dropped-a-digit.md) | A parity error dropped a digit | See the entry |
| [194](bug-194-sdi12-one-answer-behind.md) | SDI-12 answers were one behind | See the entry |
| [195](bug-195-a-sensor-that-wakes-slowly.md) | A sensor that wakes slowly was never read | See the entry |
| [196](bug-196-a-loggers-trace.md) | A logger's trace was misread. The guess at a logger [went](../../gauges/gauges-show-life.md) | See the entry |
| [197](bug-197-gauge-commands.md) | Commands outlived their station, or gave no level | See the entry |
| [198](bug-198-rtu-stray-and-late.md) | RTU: a stray byte hid the answer, and a late one was taken | See the entry |
| [199](bug-199-levels-invented-in-an-outage.md) | Others' outages got sound gauges flagged | See the entry |
| [200](bug-200-old-scale-signed.md) | Stations that missed a calibration got the old scale signed | See the entry |
| [201](bug-201-calibration-settled-late.md) | A calibration that was settled after its date had readings on the old scale | See the entry |
| [202](bug-202-tables-of-the-old-datum.md) | A new datum left old tables in force | See the entry |
| [203](bug-203-fit-without-witnesses.md) | A fit that reached no witness took levels for stages | See the entry |
| [204](bug-204-fit-takes-rounded-times.md) | The fit took times that a spreadsheet had rounded | See the entry |
| [205](bug-205-remounted-gauge.md) | A remounted gauge's table was bent in the wrong place | See the entry |
| [206](bug-206-zero-taken-for-granted.md) | A reference without a table moved the reach to its own zero | See the entry |
| [211](bug-211-recovery-undoes-a-calibration.md) | A recovery undid a calibration in silence | See the entry |
| [212](bug-212-lapsed-calibration.md) | A calibration that lapsed stopped the reach until the next page | See the entry |
| [447](bug-447-faults-of-the-fixes-to-gauges.md) | The fixes to gauges and files broke what had worked | See the entry |
| [537](bug-537-waiting-table-outlived-its-datum.md) | A waiting newcomer's table outlived its datum. A table is now [part of its swap](../../gauges/a-table-is-part-of-its-swap.md) | See the entry |
| [683](bug-683-a-slow-copy-passed-for-a-logger.md) | A recording that was copied slowly passed for a logger's file. The guess at a logger [went](../../gauges/gauges-show-life.md) | See the entry |
| [684](bug-684-sdi12-noise-between-answers.md) | SDI-12 gave no level beside a prompt with digits or a clipped echo | See the entry |
| [685](bug-685-numbers-from-printf.md) | Two of C's spellings were misjudged | See the entry |
| [860](bug-860-a-stalled-copy-passed-for-a-logger.md) | A slow copy that stalled passed for a logger's file. The guess at a logger [went](../../gauges/gauges-show-life.md) | See the entry |
| [861](bug-861-sdi12-answers-outlived-a-measurement.md) | SDI-12 answers outlived the measurement that asked for them | See the entry |
| [1237](bug-1237-late-answers-to-sdi12-r-commands.md) | A late answer to an SDI-12 `R` command passed for a fresh one | See the entry |
| [1238](bug-1238-a-decimal-comma-before-an-exponent.md) | A logger's `3,4E3` was read as 34,000 mm | See the entry |
| [1261](bug-1261-fit-takes-noise-for-a-lag.md) | `calibrate fit` takes noise for a lag, and writes a wrong table | See the entry |
| [1262](bug-1262-interrupted-join-skips-the-byte-order.md) | A `join` that was interrupted never checks the byte order | See the entry |
| [1300](bug-1300-a-loggers-code-for-no-data.md) | A logger's code for no data was signed | See the entry |
| [1301](bug-1301-a-quoted-decimal-comma-in-a-command.md) | The manual's command read `"3,412"` as 3,000 mm | See the entry |
| [1302](bug-1302-an-unchecked-byte-order.md) | A station with a wrong byte order reported false levels | See the entry |
| [1303](bug-1303-a-logger-called-a-trace-at-a-site.md) | A site reported a dead logger's last row for ever | See the entry |
| [1304](bug-1304-a-torn-row-stops-a-station.md) | One torn row kept a station from starting | See the entry |
| [1305](bug-1305-the-days-new-file.md) | A reach went dark when its loggers began a new file | See the entry |
| [1306](bug-1306-a-short-or-split-row.md) | A logger's short or split row gave a false level | See the entry |
| [1307](bug-1307-a-datum-with-a-broken-letter.md) | A datum from a spreadsheet was enacted with a broken letter | See the entry |
| [1308](bug-1308-an-empty-record-of-a-gauge.md) | The runbook's record of a newcomer's gauge stayed empty | See the entry |
| [1309](bug-1309-a-byte-order-mark-in-a-password.md) | A dam sent a byte order mark as part of its password | See the entry |
| [1420](bug-1420-a-second-header.md) | A logger's rows below a new header are read by the old one | See the entry |
| [1421](bug-1421-a-time-taken-for-a-level.md) | A row that is torn before its level gives the next row's time as a level | See the entry |
| [1422](bug-1422-a-fault-code-proves-a-wrong-order.md) | A fault code proves a wrong byte order | See the entry |
| [1423](bug-1423-whole-rows-called-short.md) | Whole rows without the last column never count | See the entry |
| [1425](bug-1425-an-upgrade-on-an-emptied-disk.md) | An upgraded station with an emptied data directory withholds its levels | See the entry |
| [1426](bug-1426-fit-ignores-the-lag-of-a-rise.md) | `calibrate fit` writes a wrong table from a flood's rise | See the entry |
| [1640](bug-1640-rows-of-two-widths.md) | A logger whose rows alternate in width falls silent after a sudden rise | See the entry |
| [1641](bug-1641-a-row-taken-for-a-header.md) | A row with a column's name in it voids all rows below | See the entry |
| [1642](bug-1642-a-missing-level-in-a-short-row.md) | A dead sensor's short row leaves the old level standing | See the entry |
| [1643](bug-1643-a-false-lag-straightens-a-bent-table.md) | `calibrate fit` straightens a table that is truly bent | See the entry |
| [1885](bug-1885-a-new-header-that-is-overlooked.md) | A logger's new header is overlooked, and another column is reported as the level | See the entry |
| [1887](bug-1887-no-warning-if-only-the-reference-turns.md) | `calibrate fit` gives no warning if only the reference's record has a turn | See the entry |
| [1857](bug-1857-a-wild-gauge-is-sound.md) | A gauge that was never right was signed as `sound` | See the entry |
| [1982](bug-1982-one-bad-line-voids-a-loggers-file.md) | One bad line that names a column voids the rest of a logger's file | See the entry |
| [1983](bug-1983-a-new-header-after-a-copy-of-the-old.md) | A new header after a copy of the old one makes another column the level | See the entry |
| [1985](bug-1985-a-turn-within-a-gap.md) | `calibrate fit` counts a turn that lies in a gap of the station's record | See the entry |
| [2081](bug-2081-a-header-after-its-own-torn-copy.md) | A header that follows its own torn copy makes another column the level | See the entry |
| [2088](bug-2088-a-header-with-neither-name.md) | A new header with neither name makes another column the level | See the entry |
| [2140](bug-2140-a-command-reads-the-share.md) | A gauge's command could read the key share | See the entry |
| [2280](bug-2280-an-upgrade-silences-commands.md) | The upgrade silences every command that makes a file where it runs | See the entry |
| [2281](bug-2281-a-command-cannot-read-a-replaced-file.md) | A slow command can never read a file that its logger often replaces | See the entry |
| [2360](bug-2360-a-row-outweighs-a-header-that-moves-the-level.md) | One row outweighs a header that moves the level | See the entry |
| [2361](bug-2361-a-bad-row-with-two-words-voids-the-file.md) | A bad row with two words voids the rest of a logger's file | See the entry |
| [2464](bug-2464-a-column-named-level-passes-for-a-torn-copy.md) | A header that renames the column to `level` passes for a torn copy | See the entry |
| [2465](bug-2465-a-dated-header-passes-for-a-bad-row.md) | A header that begins with the time passes for a bad row | See the entry |
| [2466](bug-2466-an-alarm-that-names-the-level-voids-the-file.md) | An alarm that names the level voids the rest of a logger's file | See the entry |
| [2540](bug-2540-a-cut-first-row-after-a-known-level.md) | A cut first row passes though the station knows the last level | See the entry |
| [2740](bug-2740-words-beside-a-second-level-void-the-file.md) | Words beside a second column of levels void the rest of a logger's file | See the entry |
| [2744](bug-2744-a-dated-header-that-names-the-level-passes.md) | A dated header that moves `level_mm` passes for a bad row | See the entry |
| [2746](bug-2746-a-cut-first-row-counts-when-it-is-read-again.md) | A cut first row counts when its file is read again | See the entry |
| [2820](bug-2820-a-bad-row-in-a-radars-flood-voids-the-file.md) | A bad row in a radar's flash flood voids the rest of the file | See the entry |
| [2821](bug-2821-one-glitch-holds-for-the-whole-of-max-age.md) | One glitch holds for the whole of `max_age_s` | See the entry |
