# Bug 46: five small openings

**Found by** the reviews of the last release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A witness answered 8 KB from a forged address with 148 KB | QUIC answers each packet from a new address with 1,200 bytes | One such packet a second is taken, and a probe of a path ends the connection | `crates/transport/tests/reflection.rs` |
| Somebody on the path could hand r01's messages to r02's machine | The reach was only in the envelope, which nothing authenticates | TLS agrees on the reach, with the version | `crates/transport/tests/reaches_apart.rs` |
| A nonce's commitment could have torsion | [RFC 9591's test was skipped](../../keys/nonce-torsion.md) | Coordinators and signers make it | `nobody_lists_or_signs_beside_a_commitment_with_torsion`, which replaces the test that such a commitment convicts its owner |
| A relay could read the identity of a witness on its machine | All units ran as one user | Each role has its own user | `the_debian_package_holds_a_program_its_manual_and_sound_hardened_units` |

**Cost.** The wire changes. Each signer and the coordinator spend about 1 ms more on an attempt. A site that upgrades must give its node's directory to the new user.

**A removed witness kept its identity.** Three such identities can give a relay with old rosters a false `missed`. A witness now destroys its own once, in every reach that it is configured for,
its log has a record under the roster that removed it and a page of its last epoch. Nobody votes on those epochs or slots again. It must also hold those pages, and no outcome that one left undecided.
It then follows over HTTP, as a station that has left does.
An earlier moment is not safe. When `swap` releases it, the others' word is all that says that they hold every outcome, and a witness without its identity cannot be started again to settle one.

The tests are `r4_a_removed_witness_is_spent_once_a_page_…` and `r4_a_witness_that_no_reach_needs_destroys_its_identity_…`. The second replaces one that was expected to fail, and wanted it gone at the release.

**Cost.** The identity lasts up to 72 epochs after the swap. A removed witness cannot be added again, and after its page it leads no station to its successors (bug 38).
One that is dead, or is switched off before its page, or is configured for a reach that never listed it, keeps its identity until the operator destroys it, as a dead station does.

**A tester of the fixes broke that twice.**

| How it showed | Cause | Fix |
|---|---|---|
| A witness that had left r01 was started once without r02's charter. It destroyed the identity that r02 still seated | It looked only at the reaches that were configured just then | It keeps the identity, and logs why, if a pin or mark of any other reach lies beside it, or if it cannot look |
| Of several witnesses that left within one page, only the last destroyed its identity | The others stopped being peers at the page's record, before it was signed, and so never got it | Witnesses admit a leaver until the record of the page after that |

The test of both is `r4_every_leaver_of_a_page_destroys_its_identity_unless_another_reach_may_need_it`.

**Cost.** A leaver is admitted for 72 more epochs. Processes that share one identity file, each for its own reaches, never destroy it: the operator must.

**A leaver that is out for two pages.** A tester of the fixes paused three leavers for that long. When they woke they kept their identities, and gave no warning. Witnesses admit a leaver for one page more.
After that it was a stranger, and got neither the log nor the page.

Now a caller that was once a witness may fetch outcomes and pages, and is shown the newest record once a minute (`node/fetching.rs`). Both are public, prove themselves, and come out of the one ration that all callers share.
The test is `r4_a_removed_witness_that_is_paused_for_two_pages_is_spent_when_it_wakes`.

**Cost.** A witness that has left one reach and still serves another goes on following the first. One that wakes when all the witnesses that it knew have gone finds nobody ([bug 38](../orders/bug-38-lost-witnesses.md)).
