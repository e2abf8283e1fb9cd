# Bug 1441: a renamed dam passes over its damaged voucher

**Found by** an independent test of the dam's fixes.

**How it showed.** A dam's saved voucher was cut short, its configuration was renamed, and its reach changed datum. It took the new datum's level at quality 1. Without the renaming it shows quality 5, and so does version 0.3, whose file has one name.

**Cause.** The fix of [bug 1230](bug-1230-two-dams-share-one-datum.md). `VoucherFile::inherited` in `crates/dam/src/voucher.rs` keeps only genuine files, so a damaged one counts as none. By the code, so does one of another key.

**Fix.** Open. If none is genuine, inherit a damaged one, which shows that the dam has had a datum.

**Test.** `test_known_issue_a_renamed_dam_with_a_damaged_voucher_takes_no_new_datum`, in `interop/test_dam_datum_under_other_names.py`.
