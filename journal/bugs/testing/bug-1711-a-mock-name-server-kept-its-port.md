# Bug 1711: a mock name server kept its port from the next test

**Found by** a run of the whole CI.

**How it showed.** A test of `interop/test_name_servers.py` failed at its setup with "Address already in use". It takes two tests of that file on one worker.

**Cause.** The mock's thread still waited in `recvfrom` when its socket was closed, and Linux keeps such a socket bound.

**Fix.** The fixture wakes the thread with an empty datagram, and joins it. No test's demand changed.

**Tests.** The file on one worker: `scripts/python -m pytest interop/test_name_servers.py -n 1`.
