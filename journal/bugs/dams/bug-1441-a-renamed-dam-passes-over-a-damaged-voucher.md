# Bug 1441: a renamed dam passes over its damaged voucher

**Found by** an independent test of the dam's fixes.

**How it showed.** A dam's saved voucher was cut short, its configuration was renamed, and its reach changed datum. It took the new datum's level at quality 1. Without the renaming it shows quality 5, and so does version 0.3, whose file has one name.

**Cause.** The fix of [bug 1230](bug-1230-two-dams-share-one-datum.md). `VoucherFile::inherited` in `crates/dam/src/voucher.rs` keeps only genuine files, so a damaged one counts as none. By the code, so does one of another key.

**Fix.** A file that is not genuine counts as the oldest, and is inherited. To take it only where none is genuine would not do: the dam would then take a converted neighbour's datum.

**Test.** `test_a_renamed_dam_with_a_damaged_voucher_takes_no_new_datum`, in `interop/test_dam_datum_under_other_names.py`.

**Cost.** A new dam beside another dam's damaged file shows quality 5 until it is given `datum`.
