# Bug 1440: a dam that is rolled back forgets its datum

**Found by** an independent test of the dam's fixes.

**How it showed.** A dam without `datum` in its configuration had first been run by this program. Its reach changed datum, and it showed quality 5. Version 0.3 was then started in its place, and showed the new datum's level at quality 1. A dam that had begun under version 0.3 stayed at 5.

**Cause.** The fix of [bug 1230](bug-1230-two-dams-share-one-datum.md). `VoucherFile::save` in `crates/dam/src/voucher.rs` writes only `r01.dam.toml.voucher.json`, and version 0.3 reads only `r01.voucher.json`.

**Fix.** A dam also writes `r01.voucher.json` if there is no such file, and never replaces it. `inherited` takes the oldest of that file and the others.
One file with a datum for each configuration was the other choice. But two dams would have to lock it, and version 0.3 would write it back without those datums.

**Test.** `test_a_dam_that_is_rolled_back_takes_no_new_datum`, in `interop/test_dam_datum_under_other_names.py`. There this program stands in for version 0.3, with only the files that 0.3 reads.

**Cost.** One more file. A dam that was converted, and has had `datum` taken out of its configuration since, shows quality 5 after a rollback or a renaming until it is given `datum` again.
