# Bug 2413: a station serves a reading, crashes, and calls it `unknown`

**Found by** an independent test of the fix for bug 1850.

**How it showed.** A station restarted after two epochs away, and was killed as soon as it first served a reading that it had fetched. In 4 of 54 tries `unproved-from` was still on its disk. It then restarted beside two paused witnesses, and called that reading `unknown`.
A station that was killed 0.3 s later gave the reading in all nine tries, beside the same two witnesses.

**Cause.** `prove_through` opens the gate at once, and leaves the file to a thread. A slow disk or a power cut would widen that window.

**A fix to try.** Open the gate only once the file's change is durable.

**Test.** None, since the window is too short for a steady one on real processes.

**Fix.** The gate that caused it [was removed](../../relays/proofs-of-a-datum.md#why-it-was-removed).
