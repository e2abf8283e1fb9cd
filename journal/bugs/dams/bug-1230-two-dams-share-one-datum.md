# Bug 1230: a dam took its neighbour's new datum for its own

**Found by** an independent test of the clients and connectors.

**How it showed.** Two dams had their configurations in one directory, each with its own `evidence_dir`. The reach changed its datum, and one dam was given the new `datum`. The other showed quality 5 until it restarted. Then it showed 251,200 mm at quality 1, for a river that its controller knew as 1,200 mm.

**Cause.** Both save `r01.voucher.json` beside the configuration (`Dam::new` in `crates/dam/src/dam.rs`), and that file is a dam's only memory of its datum. The manual does not ask for a directory for each dam, and nothing warns. The packaged service has one, and is safe.

**Fix.** The file is named after the configuration: `r01.dam.toml.voucher.json`. A dam without one copies the `r01.voucher.json` of version 0.3, and leaves that for its neighbour and for a rollback. The new name alone would have made a dam forget its datum when its configuration is renamed. So if the old file is absent too, the dam copies the oldest genuine voucher of the reach in its directories. A lock would not do, since the two dams need not run at once.

**Tests.** `test_a_dam_keeps_its_datum_when_its_neighbour_is_converted`, in `interop/test_two_dams_in_one_directory.py`. `test_an_upgraded_or_renamed_dam_keeps_its_datum_beside_a_converted_one`, in `interop/test_dam_datum.py`.

**Cost.** A new dam beside an old file of an earlier datum shows quality 5 until it is given `datum`. Two dams that shared a file through a change of datum before the upgrade cannot be told apart afterwards.
