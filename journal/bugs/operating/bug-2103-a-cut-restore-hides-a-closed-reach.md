# Bug 2103: after a restore that is cut short, a witness hides a closed reach until its next start

**Found by** an independent test of the fix for bug 1882, under systemd.

**How it showed.** A backup lacked its last 500 bytes, which were the closed reach's proof of its key. The restore failed, and the witness was started beside its four peers.
After 70 s it still left the reach out of `/v1/reaches`, and gave 503 for its `key.pem` and `latest`. `/healthz` was 200, and `fleet` showed no fault. It did serve the readings by epoch. That was seen in two runs of two, and breaks P25.
A restart cures it. After a whole restore, or with no backup at all, the witness serves the reach within ten seconds. The file `unproved-restore` outlasts the restart.

**Cause.** `has_fetched` in `node/closed.rs` asked only for the outcomes, the last page and the voucher, which the restore had brought. So the witness came to rest before it had the log's record that proves the key.

**Fix.** A node of a closed reach has fetched enough only once its log holds the founding too. Its patience is as before.
That alone failed: the record came, and the witness came to rest before the upkeep that publishes it. So it also publishes the key as it comes to rest.

**Test.** `test_a_witness_serves_a_closed_reach_after_a_restore_that_was_cut_short`.
