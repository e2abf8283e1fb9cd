# Nonces on a machine that has been copied

**The problem.** Bug 62 knew that a copy of a station's memory holds its stored nonces. But a snapshot restores the kernel's random
source too, and a nonce hashed only entropy and the share. So a copy of any age could draw its original's *new* nonces, for other
epochs and for honest coordinators. `s3_a_copy_with_the_same_random_source` shows that: without the change, all six commitments are one.

| Option | Result |
|---|---|
| **Hash the purpose into each nonce** | Chosen. One SHA-256 and one ChaCha20 block for each nonce, and no byte on the wire. It does nothing for a stored nonce |
| **Check for a copy between the request and the share** | Chosen. One `getpid`, and one read where there is a VMClock device, for each event |
| Witnesses countersign each request | Not built. It adds a round trip to every attempt |
| Deterministic nonces with proofs | Not built. Each radio would have to answer a third time |

The check was first in the daemon's random source, since a share is always followed by the draw of the next nonce. That held only for as
long as no change to the signing left that draw out, and no test would have noticed. It is now in the driver, between every event and
its actions, so it guards shares, dealings and votes alike. A copy of a witness whose hypervisor says nothing still counts as put back.

It was tested with a file in place of the device, since no machine at hand has one. The offset is from the kernel's `vmclock-abi.h`.

**What stays.** A hypervisor without the counter, or a checkpoint that keeps the process id, tells the copy nothing. If its clock also
shows under two periods, a lying coordinator gets two shares under one stored nonce. That test is still expected to fail.
