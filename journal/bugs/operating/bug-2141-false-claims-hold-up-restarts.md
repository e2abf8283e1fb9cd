# Bug 2141: a stranger or one witness could hold up every restart

**Found by** an earlier test, and listed as a known issue.

**How it showed.** With a claim for `w2` posted 20 times a second, at any one witness, `may-restart w1` never said yes.

**Cause.** Claims need no signature, and one witness's list was believed.

**Fix.** A claim counts only if enough witnesses list it that one is honest. A node that is refused for claims that go on waits for its turn. [The design](../../operating/turns-beside-claims.md).

**Tests.** `interop/test_restart_claims.py`.

**Cost.** A refusal for claims takes two or three periods longer.
