# Bug 46: five small openings

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A witness answered 8 KB from a forged address with 148 KB | QUIC answers each packet from a new address with 1,200 bytes | One such packet a second is taken, and a probe of a path ends the connection | `crates/transport/tests/reflection.rs` |
| Somebody on the path could hand r01's messages to r02's machine | The reach was only in the envelope, which nothing authenticates | TLS agrees on the reach, with the version | `crates/transport/tests/reaches_apart.rs` |
| A nonce's commitment could have torsion | [RFC 9591's test was skipped](nonce-torsion.md) | Coordinators and signers make it | `nobody_lists_or_signs_beside_a_commitment_with_torsion`, which replaces the test that such a commitment convicts its owner |
| A relay could read the identity of a witness on its machine | All units ran as one user | Each role has its own user | `the_debian_package_holds_a_program_its_manual_and_sound_hardened_units` |

**Cost.** The wire changes. Each signer and the coordinator spend about 1 ms more on an attempt. A site that upgrades must give its node's directory to the new user.

**Still open.** A removed witness keeps its identity. Three such identities can give a relay with old rosters a false `missed`. One identity serves all of a witness's reaches, and a
released witness may still be the only one that can settle an epoch, so no rule for destroying it has been tried yet. The test is `a_witness_that_is_no_longer_needed_destroys_its_identity`.
