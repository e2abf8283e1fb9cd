# Bug 168: a slip in `--new-authority` lost the authority for good

**Found by** a tester of the operator's tools, by reading.

**How it showed.** `basin set` was given a public key whose secret was not the operator's, and signed the roster. Only that key can sign the next one.

**Cause.** The only check was that the 64 digits spell a point of the curve, as half of all mistyped keys do.

**Fix** (`node/src/config/text.rs`). Without `--name`, `keygen` prints the key, a dot, and the key's signature of a fixed line. `set` and `order set` take nothing less. So the secret need not leave the machine that made it.
A charter takes either form, and checks the proof if there is one.

**Test.** `no_roster_names_an_authority_whose_key_nobody_is_shown_to_hold`.

**Cost.** `keygen` prints 193 characters in place of 64. `--new-authority` refuses what an earlier release printed: make a new key. An earlier release cannot read a new charter that has the proof. No format of the wire or of `data/` changed.
