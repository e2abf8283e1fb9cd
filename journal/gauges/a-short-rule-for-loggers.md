# No short rule tells a logger's headers from its remarks

The rewrite that is described here [was undone](#why-it-was-undone).

## The problem

Each patch of [the doubt about a logger's columns](columns-in-doubt.md) bred a bug, last 2464, 2465 and 2466. The aim was one rule of three sentences. Its demands, in order: no wrong level, a bad row costs that row alone, and no flood is held back.

## The measure

`sensor/logger/crossed_tests.rs` puts 33 harmless lines and 72 new headers into the files of nine loggers, beside eight rivers, with and without a level in the first row below. That makes 15,120 files. Many are ambiguous on purpose, so the counts compare rules and are no rates in the field. A header that drops the level has no right answer, and "withheld" is its best.

Each cell has the wrong, withheld and right levels.

| The line | Before | Words alone | One test | **Three tests** |
|---|---|---|---|---|
| Bad rows | 0, 100, 2060 | 0, 528, 1632 | 0, 38, 2122 | 0, 52, 2108 |
| Copies of the header | 0, 118, 1034 | 0, 336, 816 | 0, 92, 1060 | 0, 92, 1060 |
| Remarks | 0, 132, 876 | 0, 416, 592 | 0, 95, 913 | 0, 95, 913 |
| Alarms that name the level | 0, 385, 47 | 0, 416, 16 | 0, 65, 367 | 0, 140, 292 |
| A header with both names | 0, 24, 552 | 0, 0, 576 | 0, 0, 576 | 0, 0, 576 |
| A damaged header that moves `level_mm` | 53, 2179, 1224 | 16, 2352, 1088 | 656, 1500, 1300 | 16, 2228, 1212 |
| A header that moves and renames it | 667, 953, 108 | 184, 1544, 0 | 584, 1036, 108 | 521, 1099, 108 |
| A header with a new unit or quantity | 1662, 2946, 0 | 392, 4216, 0 | 1306, 3302, 0 | 1298, 3310, 0 |
| All | 2382, 6837, 5901 | 592, 9808, 4720 | 2546, 6128, 6446 | 1835, 7016, 6269 |
| Earlier unit tests that fail | 0 | 8 | 1 | 0 |

- **Words alone:** every line of words that fits the next row voids the rows. It is the safest, but a remark silences a calm river for the day.
- **One test:** a line without a time that is as wide as the next row is a remark if the level has not changed fivefold, and no other column is nearer to it. This is the rule of three sentences (commit "Try one test for every line of words in a logger's file"). It believes a header that names the level's new place whenever the new column is within fivefold, and leaves bug 2465 open.
- To put every line with a word to that test fails five unit tests, since a bad row then holds back a flood.
- **Three tests,** chosen at first: one comparison of two rows, which is stricter the more the line looks like a header.

So the aim was missed. The widths and flags that the patches had left are gone, and a line is now judged when its next row is known. But `doubt.rs` has grown from 193 lines to 229, and the manual needs a table of four rows beside its three sentences. Each of three deletions from `headers.rs` failed a test or withheld more, and a fourth would have let a torn header widen the rows that count.

## A second measure

A throwaway program drew 30,000 files with up to twelve columns, among them text, rows that leave out their last columns, and a separator at each row's end. It ran the old and the new code on each.

| The file | Files | Withheld before | Now | Wrong before | Now |
|---|---|---|---|---|---|
| Clean | 3,678 | 13 | 7 | 0 | 0 |
| A remark or a bad row | 3,718 | 653 | 403 | 0 | 0 |
| A torn row | 3,849 | 282 | 27 | 0 | 0 |
| A torn copy of the header | 3,795 | 258 | 153 | 0 | 0 |
| A sound new header | 3,786 | 153 | 91 | 0 | 0 |
| A header in other terms, or after a tear | 7,437 | 5,580 | 5,681 | 136 | 111 |
| A new header that is torn and never written again | 3,737 | 2,505 | 2,200 | 151 | 156 |

The gain is not for every file: 25 that were withheld are now wrong, and 45 the other way. Those that were looked at had a torn header that was never written again, a time that had moved in a file without Unix times, or a separator at each row's end.

## Wrong guesses

- To test every row with a word for two numbers that change places looked harmless. But a radar's distance and its level cross in any flood, so a clean file went dark. Only a line with different words over two numbers is tested now.
- A separator at the end of a row looked like no cell. Then a header whose last column is an empty note was wider than its rows, and in doubt.

## Files that cannot be told apart

| The lines below `seconds,level_mm,volts` and a row of `1000,12` | One meaning | The other | The station |
|---|---|---|---|
| Three words, then `5200,12` | A remark in a flash flood | A new unit | Withholds, and names the line |
| Three words, then `1013,12` | A remark | Air pressure in the level's place | Reports 1,013 mm |
| A time and two words, then `5200,12` | A bad row in a flash flood | A dated header with a new unit | Reports 5,200 mm |

The last two are nearly all the wrong levels that are left. To withhold them is the rule of words alone. It would let a remark or a fault silence a station, which is far commoner than a header without its two names, and which earlier tests forbid.

## Why it was undone

An independent test drew files as real loggers write them, and found the rewrite worse in plain use. One harmless line beside a second column of levels silenced a station (bug 2740), and a dated header gave a wrong level (2744). The totals above had hidden both, since a gain in one file offset a loss in another.

So the code of the column "Before" is back, and a fix was kept only if it made no single file worse. That was measured on the 15,120 crossed files and the test's 4,220, with both versions in one program.

| Before, then now | Crossed files | The test's files |
|---|---|---|
| Wrong, then withheld | 104 | 0 |
| Wrong in both | 2,278 | 207 |
| Withheld in both | 6,837 | 1,710 |
| Right in both | 5,901 | 2,303 |
| Worse in any way | 0 | 0 |

Narrow fixes of 2464 and 2465 stay. That of 2466 (commit "Go back to the earlier doubt about a logger's columns, and try three narrow fixes") made none of these files worse, and read 62 more. But it gave a wrong level in an older unit test, so that bug is open again.

The rewrite's gains are given up too: 443 more crossed files are wrong than with it, and 368 fewer are right. Among those are 24 with a sound new header. The crossed test's limits are the figures of the present code.
