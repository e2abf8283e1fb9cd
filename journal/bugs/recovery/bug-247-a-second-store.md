# Bug 247: emptied data directories lost the key, and the spare copies failed in silence

**Found by** a review of the stated limits, and independent tests of keys and disks.

**How it showed.** The key was lost with the `data/` of 15 stations and two witnesses, or, after a `retire` without 14 absent stations, of one station and all witnesses. A witness that could not write its spare locks said nothing, and never synced them. One that could not write its mark voted on, so that a later loss of its data went unnoticed. A power cut in a station's first half minute left its mark as zeros.

**Cause.** Parts and dealings lay only in `data/`. The copies beside the identity were written as hints.

**Fix.** A witness keeps its parts, the dealings, and the head and entries that name those in `identity.r01.parts` too (`node/src/store/spares.rs`). It syncs and wipes that with the original, and a start fills each from the other. The spare locks are synced. A witness's reach stops if its mark or the spare parts cannot be written. A mark's file has its full length at once, and its first write is synced.

One file for all three would have saved a sync. But locks change in every epoch and vary in length, and a torn write of them must not take the mark. So the locks are synced on a second thread, beside the mark. Spare locks that cannot be written give a warning and no stop: a witness that has lost a lock abstains, so stopping would only lose its votes sooner.

Having the holders keep an absent station's pieces would also cover the loss of every witness's whole machine. It needs a new exchange of 16 dealings for each station, and was not built.

**Tests.** `test_the_key_outlives_the_data_of_every_witness_and_of_every_station_that_was_up`, in `interop/test_keeping.py`. In `node/src/store/tests.rs`, the tests named `c5_…` and `k5_an_emptied_store_…`. The simulator has no spare locks or parts, so its `limit_` tests show the loss of both copies.

**Cost.** A fourth sync in each epoch at a witness, and two for each record of the log. The identity's directory now holds secrets that must not be backed up. A witness whose identity lies on a read-only or full disk stops, which undoes [bug 123](../disks/bug-123-unwritable-mark.md) for witnesses.
