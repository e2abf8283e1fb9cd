# Bug 1230: a dam took its neighbour's new datum for its own

**Found by** an independent test of the clients and connectors.

**How it showed.** Two dams had their configurations in one directory, each with its own `evidence_dir`. The reach changed its datum, and one dam was given the new `datum`. The other showed quality 5 until it restarted. Then it showed 251,200 mm at quality 1, for a river that its controller knew as 1,200 mm.

**Cause.** Both save `r01.voucher.json` beside the configuration (`Dam::new` in `crates/dam/src/dam.rs`), and that file is a dam's only memory of its datum. The manual does not ask for a directory for each dam, and nothing warns. The packaged service has one, and is safe.

**Fix.** Open. Name the file after the configuration, and read the old name only if the new one is absent. A lock alone would not do, since the two need not run at once.

**Tests.** `test_known_issue_a_dam_keeps_its_datum_when_its_neighbour_is_converted`, in `interop/test_two_dams_in_one_directory.py`.
