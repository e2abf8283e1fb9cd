# An independent test of the fixes to warnings and gauges

It found bugs 1420 to 1426. All 22 scripts that first showed the mended bugs now pass.

**What held,** on real processes:

- A relay was upgraded in mid-flood: with the flood standing, with notices waiting, and with the river falling while it was down. No notice was lost or repeated, and the all clear came.
- A new relay posted a crest that passed between the old one's end and its own start.
- Through the shipped cache, beside an old and a new relay that died in turn, open and new pages kept the warning and then gave the all clear. A new page explained an all clear that only brackets proved.
- Modbus stations with a doubtful value went on after an upgrade.
- Loggers' files with zero bytes, a repeated header, or a torn row under a header of two columns gave no false level.

**Set-ups that the fixes stop on purpose.** A command that prints its whole line in quotes, as `jq` does without `-r`, gave a level under the release and gives none now.
By the code, a joined site's dated recording ends a minute after its last row, and a new `i16` gauge that is valid up to 16,384 or more is never checked without the staff gauge.

**Leads.**

- A page that was opened before the upgrade keeps its old script, and so does not explain an all clear by brackets.
- A station whose sensor is changed in the same stop as its upgrade counts as checked, whatever its byte order.
- With `seconds,level_mm,volts`, a row `T,890,12.1` is left out if most rows have no volts.
- Not tried: the trend among ripples, closings and calibrations in mid-flood, SDI-12, and absences of over 90 minutes.
