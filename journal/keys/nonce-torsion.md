# Not testing nonce commitments for torsion

**Undone:** the tests are made again. See [bug 46](../bugs/keys/bug-46-small-openings.md).

**The problem.** `frost-ed25519` tests every point that it decodes for a component of small order,
with a whole scalar multiplication. A list of 16 signers has 32 points, and every signer decodes it.

**Measured** by `cargo run --release -p basin-threshold --example costs`, best of 200:

| | µs |
|---|---|
| Draw a nonce, decode the list without the tests, and sign | 595 |
| Decode it without the tests, and aggregate | 615 |
| The 32 tests | 1,076 |
| Deal to 30 | 2,106 |
| Check a dealing, with its tests, and open a piece | 1,087 |

**Chosen:** skip them for nonce commitments, which leaves RFC 9591, and keep them everywhere else.
No secret is multiplied by another's commitment, and the binding factors hash the whole points, so
torsion buys no second challenge for a nonce. It only spoils the sum, and the liar's own share then
fails its check. `a_commitment_with_torsion_convicts_only_its_owner` tries all 63 ways to add it, with a
share that is otherwise sound: the liar alone is named, unless its two parts cancel, and then the
signature passes a strict check. (The test's first version also spoiled the share, and so passed without
any torsion. This one fails without it, with a cofactor of 8, and with points compared up to torsion.) This is an argument,
not a published proof. In a ceremony the tests stay, because there a secret *is* multiplied by a
peer's point, and a disclosed point would leak the key modulo 8.
