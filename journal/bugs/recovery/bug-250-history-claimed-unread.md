# Bug 250: a witness vouched for history that it had lost

**Found by** independent tests of disks and of open leads.

**How it showed.** With old files cut to nothing, a witness signed that it held everything. Stations deleted their copies on that word, and two more lost disks took a saved reading.

**Cause.** A start trusted old files by name. The scrub began again from the newest at each start, and a start forgot the damage that it had found.

**Fix.** A start reads each file that is short, or newer than the list of full files. The scrub's place and its finds are saved. Before a station deletes a file, each witness of the quorum must read those epochs and their pages from its disk, at the new route `holds`.

**Tests.** `crates/archive/tests/keeping.rs`.

**Cost.** One `stat` for each file at a start, and one slow start after a copy that does not keep dates. A station asks each witness one more question for each file. A witness's removal still rests on the scrub for damage that changes neither length nor date.
