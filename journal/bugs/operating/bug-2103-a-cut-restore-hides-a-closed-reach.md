# Bug 2103: after a restore that is cut short, a witness hides a closed reach until its next start

**Found by** an independent test of the fix for bug 1882, under systemd.

**How it showed.** A backup lacked its last 500 bytes, which were the closed reach's proof of its key. The restore failed, and the witness was started beside its four peers.
After 70 s it still left the reach out of `/v1/reaches`, and gave 503 for its `key.pem` and `latest`. `/healthz` was 200, and `fleet` showed no fault. It did serve the readings by epoch. That was seen in two runs of two, and breaks P25.
A restart cures it. After a whole restore, or with no backup at all, the witness serves the reach within ten seconds. The file `unproved-restore` outlasts the restart.

**Cause.** Not traced. The witness logs `the reach has closed` 50 ms after it has opened the reach. So it seems to come to rest because it has every outcome and the last page, before it has published the key.

**A fix to try.** Let a witness come to rest only once it has published the key.

**Test.** None.
