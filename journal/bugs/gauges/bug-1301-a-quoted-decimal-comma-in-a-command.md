# Bug 1301: the manual's command read `"3,412"` as 3,000 mm

**Found by** an independent test of use in the field.

**How it showed.** A logger wrote sound CSV with decimal commas.

**Cause.** `awk -F,` cuts inside quotes, and the station dropped every quote that the program printed.

**Fix.** A field's quotes must be a pair. The manual's command also prints nothing for a row of another width than the first line, which covers an unquoted comma and a torn row.

**Tests.** `a_part_of_a_quoted_cell_is_no_value`, `test_the_documented_command_takes_no_part_of_a_level`.

**Cost.** A program that puts its whole line in one pair of quotes is refused.
