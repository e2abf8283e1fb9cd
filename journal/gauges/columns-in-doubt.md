# A logger's columns are in doubt after any line that may be a header

## The problem

The reader sorted each line of a logger's file into header or remark by its words, with a list of exceptions. A header that passed for a remark made another column the level for the rest of the file. A remark that passed for a header voided the rest. Three patches of the list (bugs 1885, 1982 and 1983) were each followed by such a bug, last by 2081 and 2088.

The words cannot decide: `time,volts,stage_mm` and `battery changed, all well, visit two` have one shape.

## The options

| Option | Result |
|---|---|
| Add two more exceptions | Not built. A header that is a comment, or has a number for a name, would still be overlooked |
| Void the rows below every line of words | Not built. One remark would silence a station for a day, and a logger's bad row must cost that row alone |
| Count only rows that are exactly as wide as the header | Not built. Sound loggers leave out their last columns, and a new header may be as wide as the old |
| **Let the next row decide** | Chosen |

## The rule

Only a line that names both columns is ever taken for a header. Every other line that may be one leaves the columns in doubt. The next row with a level bears them out, unless the level has leapt fivefold or has turned up in another column. So a header that is overlooked or misread now costs reports, and the sorting need no longer be right. The exceptions for comments, quoted remarks, rows with names and headers with one name are gone.

One row settles the doubt for good. A doubt that stayed open would let a voltage bear itself out later, once the true level had moved away.

## Wrong guesses

The seeded files found these in the first draft:

- A torn name that had run into a row, as in `seconds,level_m1799579660`, passed for a renamed level.
- A remark that names both columns was taken for a header. A header must now not lose the Unix time that the one above finds.
- A level that a power cut had shortened served as the last level, so the next sound row looked like a leap.

An independent test then showed that one row must not outweigh a line that names the level's new place (bug 2360), and that a dated bad row or a torn copy is no header (bug 2361).
[A later design](a-short-rule-for-loggers.md) replaced the code of those patches, and was undone.

## What is left

- A header with other names whose new column holds nearly the last level, while no other column holds the level more nearly, is believed. So is one with neither name above a file's first level, where loggers write lines of units and of methods. Such files are byte for byte those of a sound logger with a remark.
- A remark as wide as a row voids the rows below if the river has changed fivefold across it. So may a second column that follows the level closely.
- A level that is cut short in a first row cannot be told from a whole row that leaves out its last columns: `34` and `3412` are both levels.
