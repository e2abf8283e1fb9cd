# Bug 535: a restarted dam forgot its datum

**Found by** an independent test of the connectors.

**How it showed.** A dam without `datum` had taken 3 m. After a new datum and a restart, it called 103 m good. Its voucher's file was damaged, could not be written, or was of the last release.

**Cause.** That file had become the only memory of the datum, and a bad one still counted as none.

**Fix.** A file that names no datum shows that the dam has had one. The dam then takes the reach's datum only if no calibration has come since. A file of another key keeps its datum. If the configuration's directory takes no file, it goes into `evidence_dir`, which must be writable. To refuse the start would have stopped the dam's other reaches too.

**Tests.** `interop/test_dam_datum.py`, `a_dam_that_lacks_its_datums_name_…`.

**Cost.** After such damage, a dam of a calibrated reach shows quality 5 until its keeper sets `datum`.
