# Bug 393: a recovery moved a witness too soon, and had lost ones started

**Found by** an independent test of keys and membership.

**How it showed.** A refused `recover --move` had already restarted the witness at an unlisted address, and the reach stopped. With `--hosts`, the advised `basin up` started the lost witnesses. A later swap said that a lost witness was still needed.

**Cause.** The move came before the checks. A newcomer's pack did not name the lost. Open epochs were counted from the last page, though nobody votes on those before a recovery.

**Fix.** A witness that answers at its listed address moves only after the signing. The pack marks the lost witnesses, and `up` passes over them. Open epochs are counted from the first that can be voted on.

**Tests.** In `cli/recovering.rs`.

**Cost.** None.
